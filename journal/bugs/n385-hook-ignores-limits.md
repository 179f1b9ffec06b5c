# N385: the pre-upgrade hook ignored a limit that becomes the request

**Found by.** A model that acted as a tester. The fix of N369 had caused it.

**Symptom.** An upgrade with an excessive CPU limit and no request passed, and a node that rebooted had no daemon.

**Cause.** Kubernetes defaults an absent request to its limit, but the chart compared only requests.

**Fix.** It applies that default to both sides.

**Test.** `TestChartWithItsDefaultValuesSurvivesFaults`.

**Cost.** None. A limit that is too small for the pod to start is not checked, which belongs to [N74](n74-halted-rollout-deletes-daemons.md).
