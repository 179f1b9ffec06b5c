# N51: a refused allocation survived a kill

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** A sync took 3 s, so the caller got `storage_failed`. The daemon was killed while it saved the rollback, and listed the allocation after its restart.

**Cause.** The late sync made the allocation durable, and its rollback needed the same slow disk.

**Fix.** Before a failed sync is reported, the store writes all releases that are not durable to a file in the runtime directory. A start in the same boot appends those that its log lacks. That is safe after any prefix of the log, since whichever ID holds the offset there was released later. The file's checksum ties it to the mirror.

**Rejected.** Withholding a late frame from the mirror until the next one is synced starves every commit on a disk that stays slow, and does not help if the marker's rename hangs.

**Test.** `TestRefusedAllocationDoesNotSurviveAKill` and `TestRollbackOfAFailedSyncSurvivesAKill`.

**Cost.** One small write to tmpfs for each refusal, which waits at most 50 ms for it.

**Later fix.** A model saw the test fail once with eight race-detector runs of its package on three cores. The wait for the file in the runtime directory ended after 50 ms of wall time, which a pause or CPU starvation also consumes. It now has ten steps, and one period without CPU time consumes one (`TestPauseDoesNotEndTheWaitForAPreservedRollback`). If only the writing thread is starved, the refusal can still precede the file, because the request has a deadline.

**Why the rest stays.** If neither the disk nor the runtime directory completes a write by the deadline, nothing that outlasts the process records the refusal, as in [K16](k16-refused-allocation-after-reboot.md). `TestRollbackSurvivesAKillWhileTheWriteOfItsFileStalls` is the expected failure.
