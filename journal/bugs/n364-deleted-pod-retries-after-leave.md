# N364: a deleted pod ran its own wrong values after a leave and a reset

**Found by.** A model that acted as a tester, on the unchanged chart of 6a0398d2. It is a regression from the fix of N331.

**Symptom.** A wrong `site` had halted a rollout, and its deleted pod ran the fallback. After `leave`, a correct upgrade and `reset`, the node joined the wrong site in 5 of 9 runs.

**Cause.** A deleted pod omitted its attempts only while it provided the fallback, which a leave ends.

**Fix.** A deleted pod that was never ready makes no further attempt.

**Test.** `TestDeletedPodDoesNotRetryItsUpgradeAfterALeave`.

**Cost.** None.
