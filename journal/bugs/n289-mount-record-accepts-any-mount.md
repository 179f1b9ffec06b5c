# N289: any mount satisfied the mount record

**Found by.** A model that read the code. Another reproduced both cases on the executables.

**Symptom.** A disk was replaced while the daemon was stopped, and a later boot mounted the former one. The host, which was cut off, served that old copy, without an acknowledged allocation. In the second case a bind mount of the bare mount point, as a service's sandbox makes before the disk is mounted, gave the host a new identity.

**Cause.** The record of [N235](n235-identity-under-mount-point.md) held only a path.

**Fix.** The bare mount point counts as unmounted, also under a bind mount of itself. The record also holds the state's ID, its marker's birth time, and the sequence number at which the daemon began to use that copy. `Open`, `adopt-state` and `reset` refuse another copy of that state that ends no later.

**Rejected.** Accepting only the recorded disk would forbid a new, empty one. It would also refuse the right disk after a replacement that an older release has followed. The directory's birth time cannot identify a disk, because `mkfs.ext4` sets it in whole seconds.

**Regression.** The first version also refused a bind mount of another directory of the parent's filesystem, which is a valid replacement (`TestBindMountOfAnotherDirectoryReplacesTheRecordedDisk`).

**Tests.** `TestBootWithTheReplacedDiskWaitsForTheNewOne`, `TestBindMountOfTheBareMountPointIsNotTheRecordedDisk`, and the mutations `replaced-disk-is-opened` and `bind-mount-counts-as-disk`. `TestEitherDiskOfAnIdleReplacementBoots` and `TestDiskThatAnOlderReleaseHasReplacedBoots` guard against wrong refusals.

**Cost.** None. An empty disk still gives a new identity, since it equals the runbook's replacement.
