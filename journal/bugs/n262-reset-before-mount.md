# N262: `reset` reported success while the data disk was not mounted

**Found by.** A model that acted as a tester of [the mount record](n235-identity-under-mount-point.md), on real daemons.

**Symptom.** A restored machine ran `reset` before its disk was mounted. The command exited with 0, and the snapshot on the disk then gave 79 duplicates, as in [K2](k2-recent-snapshot.md).

**Cause.** `reset` was the way to give up a lost disk, so it removed the record. It cannot tell that from a late mount.

**Fix.** `reset` is refused while a recorded disk is missing. Deleting the record, which the error names, states that the disk is gone.

**Test.** `TestResetIsRefusedWhileTheRecordedDiskIsNotMounted`.

**Cost.** One more step after the loss of a disk that is not replaced.
