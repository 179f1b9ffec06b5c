# N395: two daemons on one disk shared a mount record

**Found by.** A model, as a lead. It was reproduced with two stores on a loop device.

**Symptom.** Two daemons had their data directories on one disk. After a boot without that disk, only one waited for it. The other took a new identity, as in [N235](n235-identity-under-mount-point.md).

**Cause.** A record's name depended only on the mount point, so each daemon overwrote the other's.

**Fix.** If the record names another state whose directory exists, a daemon writes its own, with a hash of its path in the name. A state that moves within the disk removes the record of its former directory, so that no leftover record blocks that path.

**Rejected.** Finding a record by listing the directory would have added that listing to every snapshot.

**Tests.** Those in `shareddisk_test.go`.

**Cost.** One more file for each further daemon. The choice of the name takes no lock. If two daemons write their first records at once, the one that loses chooses again before its first local entry. Only a write that stalls across both of those leaves it without a record, until its next start.
