# N357: a node had no daemon after a reboot beside an unschedulable pod

**Found by.** A model that acted as a tester, on the unchanged chart of 6a0398d2.

**Symptom.** An upgrade with a CPU request of `500` instead of `500m` halted. A node that then rebooted started no pod.

**Cause.** The kubelet does not restart the deleted pod, and the new one stays `Pending`, so nothing runs the fallback.

**Fix.** The pre-upgrade hook of N74 also runs if `resources` has changed, and then has the new requests. If the kubelet cannot admit it, the upgrade fails and changes nothing.

**Test.** `TestChartWithItsDefaultValuesSurvivesFaults`. Its step with an unschedulable successor now needs `--no-hooks` to reach that state.

**Cost.** Like a pod of the rollout, the hook can preempt another on a full node. A request that fits only some nodes belongs to [N74](n74-halted-rollout-deletes-daemons.md).
