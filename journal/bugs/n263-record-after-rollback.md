# N263: a mount record outlived a rollback

**Found by.** A model that acted as a tester of [the mount record](n235-identity-under-mount-point.md), on real daemons.

**Symptom.** After a rollback to a80d4a5, that release moved the state off its disk. After the next upgrade the daemon did not start. `adopt-state` claimed that the disk had the current state, and both remedies that it advised lose allocations.

**Cause.** Older releases leave the record. Their adopted state then equals an old copy under the mount point, which must not run, so only the operator can tell them apart.

**Fix.** The daemon and `adopt-state` name this case and its remedy, which is to delete the record.

**Test.** `TestStateThatAnOlderReleaseHasMovedOffItsDiskOpensWithoutTheRecord`.

**Cost.** None.

**Ended by [the location record](../location-record.md).** A copy that contains the recorded local entry opens without an operator. `TestStateThatAnOlderReleaseHasMovedOffItsDiskOpens` replaces the test above.
