# N278: a restart undid the release of an inherited allocation

**Found by.** A model that acted as a tester of the fix of [N217](n217-clone-displaces-original.md), on real daemons.

**Symptom.** An allocation that was released while the new identity was `joining` returned at the next start. `reset` also left the inherited allocations to the next identity.

**Cause.** The file `inherited-allocations` stays until the admission, and each start applied all of it.

**Fix.** The log records the offset below which it has the file's allocations, and a start skips those. `reset` deletes the file.

An allocation of an added block is recorded only once the new state has learned that block from a peer. A release before then found nothing and succeeded, and a lookup omitted it. Until the plan arrives, releases and lookups now fail with `not_ready`, and a CNI DEL stays pending.

**Tests.** `TestReleaseOfAnInheritedAllocationSurvivesARestartBeforeAdmission`, `TestInheritedAllocationOfAnUnknownBlockIsNeitherReleasedNorOmitted`, `TestResetDiscardsInheritedAllocations`.

**Cost.** One optional field in a log entry, which earlier releases ignore.
