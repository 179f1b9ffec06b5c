# N318: an upgrade after a rollback revived inherited allocations

**Found by.** A model, as a lead. Another model reproduced it on real daemons, with a prepared `inherited-allocations`.

**Symptom.** A host was rolled back to a80d4a5 before its new identity had joined. An inherited allocation that it released there returned at the next upgrade.

**Cause.** That release leaves the file in place, and its snapshots omit the log's record that the file was applied ([N278](bug-n278-inherited-release-undone.md)).

**Fix.** The first start now always writes that record. An admitted state without it has therefore served under an earlier release, and deletes the file without applying it.

**Test.** `TestReleaseOfAnInheritedAllocationDuringARollbackSurvivesTheNextUpgrade`.

**Cost.** An allocation that the log lacked at the rollback, as one of an added block can, is not recovered by the next upgrade. The earlier release does not have it either. Its `reset` also leaves the file, so an upgrade before the next admission applies it.

**Expected to fail.** `TestInheritedAllocationOfAnAddedBlockSurvivesARollback` and `TestResetDuringARollbackDiscardsInheritedAllocations`.
