# N9: the daemon resumed under the mount point of a failed disk

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** A data disk failed and was unmounted lazily. The daemon recreated its directory on the root filesystem and acknowledged 10 allocations. The next boot mounted the old state over them. After a boot in a split, the host gave out 39 addresses that it had granted to a peer.

**Cause.** The repair wrote to whatever the path led to, and could not tell a deleted directory from an unmounted one.

**Fix.** The store records the directory's location (path, resolved path, mount point, file ID) beside the mirror, for the boot. If the same path now has a shorter mount point, every write fails with `storage_failed` until a disk is mounted again. A restart serves the mirror's allocations and waits too. `adopt-state` declares that the disk is gone for good.

**Rejected.** Refusing every change of device would forbid the runbook's remedy, a new disk at the same path. Comparing device numbers to find the mount point misses bind mounts, and takes a Btrfs subvolume for a mount.

**Test.** `TestNothingIsSavedUnderTheMountPointOfAFailedDisk` on a loop device, `TestRestartWithoutTheDiskWaitsForTheMount`, and the mutation `write-under-mount-point`.

**Cost.** A host without its disk refuses changes. One new dependency, `moby/sys/mountinfo`.
