# N52: a lookup reported a release that was not saved

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** On a frozen disk, DELETE got 503 and GET got 404. After a restart GET gave 200.

**Cause.** A lookup waited for the allocations that it found, but for nothing if it found none.

**Fix.** A lookup that finds nothing, or omits an allocation, first waits for the allocator's last entry.

**Test.** `TestLookupDoesNotReportAnUnsavedRelease`. `TestLookupOmitsAnAllocationThatWasReplaced` and `TestLookupOmitsARolledBackAllocation` expected the reply before the rollback was durable, which is this bug; they now require the wait as well.

**Cost.** While the disk has failed and a change is pending, a lookup of an unknown ID gets `storage_failed` instead of 404.
