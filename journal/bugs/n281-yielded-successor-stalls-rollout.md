# N281: `offline` during an upgrade stalled the rollout

**Found by.** A model that acted as a tester, on the unchanged chart.

**Symptom.** `ringlet-kubernetes offline` ran after a new pod had taken over, and before it was ready. On 3 of 4 nodes the old pod then served, and the new one stayed unready.

**Cause.** Both agents raced for the lock when the command ended. The loser waited for as long as a daemon answered, but the old pod ends only once the new one is ready.

**Fix.** A pod that was never ready treats another pod's takeover as a failed attempt, and retries with the usual delay.

**Test.** `TestUnreadyPodRequestsTheLockAgainAfterYieldingIt`.

**Cost.** The retry comes after 30 s, and the pod logs a failed upgrade.
