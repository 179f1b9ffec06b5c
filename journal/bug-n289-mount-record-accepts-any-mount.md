# N289: any mount satisfied the mount record

**Found by.** A model that read the code. Another reproduced both cases on the executables.

**Symptom.** A disk was replaced while the daemon was stopped, and a later boot mounted the former one. The host, which was cut off, served that old copy, without an acknowledged allocation. In the second case a bind mount of the bare mount point, as `docker run -v` makes before the disk is mounted, gave the host a new identity.

**Cause.** The record of [N235](bug-n235-identity-under-mount-point.md) held only a path.

**Fix.** A directory on the parent's filesystem counts as unmounted, also under a bind mount. The record also holds the state's ID, its marker's birth time, and the sequence number at which the daemon began to use that copy. `Open`, `adopt-state` and `reset` refuse another copy of that state that ends no later.

**Rejected.** Accepting only the recorded disk would forbid a new, empty one. It would also refuse the right disk after a replacement that an older release has followed. The directory's birth time cannot identify a disk, because `mkfs.ext4` sets it in whole seconds.

**Tests.** `TestBootWithTheReplacedDiskWaitsForTheNewOne`, `TestBindMountOfTheBareMountPointIsNotTheRecordedDisk`, and the mutations `replaced-disk-is-opened` and `bind-mount-counts-as-disk`. `TestEitherDiskOfAnIdleReplacementBoots` and `TestDiskThatAnOlderReleaseHasReplacedBoots` guard against wrong refusals.

**Cost.** To replace a recorded disk with a bind mount from the parent's filesystem takes `adopt-state`. An empty disk still gives a new identity, since it equals the runbook's replacement.
