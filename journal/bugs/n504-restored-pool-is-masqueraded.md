# N504: restoring a draining pool masqueraded its containers

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** After a failed `pool remove`, `pool add` made every host masquerade the pool's running containers until the range was active again. Removing a range that was still pending had the opposite effect on ordinary containers.

**Cause.** The state decided the masquerading, but a pending range may have been active before, and a draining one may never have been.

**Fix.** From cluster version 6, `PoolRange.IsReversed` records those two cases, and a range is exempt from masquerading once it has been active. The field is absent otherwise, so stored plans keep their meaning.

**Rejected.** Making a draining range active at once is unsafe if its addition was never confirmed.

**Test.** `TestReversedTransitionOfARangeKeepsItsMasquerading`.

**Cost.** One field in the plan and one in its change. The bug remains until the cluster version is raised.

**Open below version 6.** The plan has no such field there. `TestRestoredPoolIsNotMasqueradedBelowVersion6` is the expected failure.
