# N318: an upgrade after a rollback revived inherited allocations

**Found by.** A model, as a lead. Another model reproduced it on real daemons, with a prepared `inherited-allocations`.

**Symptom.** A host was rolled back to a80d4a5 before its new identity had joined. An inherited allocation that it released there returned at the next upgrade.

**Cause.** That release leaves the file in place, and its snapshots omit the log's record that the file was applied ([N278](n278-inherited-release-undone.md)).

**Fix.** The first start now always writes that record. An admitted state without it has therefore served under an earlier release, and deletes the file without applying it.

**Test.** `TestReleaseOfAnInheritedAllocationDuringARollbackSurvivesTheNextUpgrade`.

**Cost.** An allocation that the log lacked at the rollback, as one of an added block can, is not recovered by the next upgrade. The earlier release does not have it either. It logs nothing for a release of that ID, so the next upgrade finds the same files whether the container runs or has been released. The scan still gates the address of one that runs.

The earlier release's `reset` also leaves the file. So the file has the number of the latest reset's archive, and a start that finds a later one deletes it: `TestResetDuringARollbackDiscardsInheritedAllocations`.

**Expected to fail.** `TestInheritedAllocationOfAnAddedBlockSurvivesARollback`.

**Ended.** The oldest release to which a host can roll back is now 4c224661, which knows the record. `TestInheritedAllocationOfAnAddedBlockSurvivesARollback` asserts that the allocation survives.
