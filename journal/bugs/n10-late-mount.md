# N10: a late mount lost the disk's only state

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** The daemon started before its data disk was mounted, and took a new identity. After the mount it overwrote the disk's state, with 10 allocations.

**Cause.** `repairDataDirectory` did not look at what it replaced.

**Fix.** Every repair first inspects the directory. Another state is one with another ID, or with the same ID if it was continued in another directory. It is never overwritten. If it is usable and the running state holds no allocation, the daemon changes to it and archives the running one from the mirror. Otherwise the running state stays, because its containers run now, and the disk's is archived as `moved`. An idle daemon checks its path every 2 s, since inotify reports no mount.

This rule caused regressions, and [has been replaced](n193-older-copy-after-late-mount.md).

**Rejected.** Merging the states would need a host with two identities. Refusing to start seemed impossible, because an empty mount point equals a new installation. That was wrong: [a record beside the mount point](n235-identity-under-mount-point.md) now distinguishes them, and the rest of this file applies only without one.

**Test.** `TestLateMountDisplacesAnUnneededState`, `TestLateMountKeepsAForkOfTheRunningState`, `TestDaemonWithoutAllocationsChangesToTheStateOfALateDisk`, and the mutation `overwrite-other-state`.

**Cost.** A request that coincides with the change of state gets `storage_failed`. If both states hold allocations, the disk's are not served until `adopt-state`; its identity keeps their addresses, so none is reissued. `TestLateMountKeepsTheAllocationsOfBothStates` is the expected failure for that remainder.

**Inheriting the allocations.** A host can now keep allocations whose addresses it does not own, as after a clone. That does not help here. The disk's identity still owns the addresses, so a repeated request for such an ID is refused, whereas today its container starts with a new address.

**Ended by [the location record](../location-record.md).** It also covers a bind mount within one filesystem, a top-level mount and a pod's symbolic link. If a second state appears nevertheless, the daemon suspends changes and sets neither aside. The choice between two states, and the tests of that choice, are gone. Tests: `TestBootWaitsForABindMountOfTheDataDirectory`, `TestLateMountKeepsTheAllocationsOfBothStates`, `TestSecondStateSuspendsChanges`, and the mutation `missing-disk-takes-new-identity`.

**A host without a durable record.** It used to serve with a notice. Now the daemon creates no state and acknowledges no change until the record is written ([N486](n486-record-refused-by-full-disk.md)), and exits if `location-dir` is on a tmpfs while the data directory is not. Tests: `TestNoStateIsCreatedWithoutALocationRecord` and `TestDaemonRefusesALocationRecordThatIsLessDurableThanItsState`. They replace two tests that required such a host to serve. The cost is that such a host must set `location-dir`.

**Why the rest has no fix.** If the filesystem of `location-dir` is itself missing at a boot, every file that the daemon can read equals that of a host which never had a record. Demanding the root filesystem would exclude a separate `/var` and every pod, whose directory is always a mount. The systemd unit waits for the mounts of `/var/lib/ringlet`, and so for those above the default `location-dir`.

The expected failure is `TestBootWaitsForTheDiskWhileTheFilesystemOfTheRecordIsMissingToo`.
