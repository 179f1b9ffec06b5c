# N235: an identity from a boot without the disk wins at a later late mount

**Found by.** A model acting as a tester of the storage fixes. Commit a80d4a5 has it too, without an archive.

**How it showed.** A host booted once without its disk and made one allocation. It rebooted with the disk and made 20. At a later boot the disk was mounted late, with no request in between, and all 20 were set aside as `moved`.

**Cause.** Beside another identity, `checkDisplacement` keeps the running state if it holds any allocation, also one of an earlier boot.

Every late-mount bug (N10, N108, N193, N196, N234 and this one) has the same deeper cause: a daemon serves from the directory under the mount point. Two states then hold acknowledged entries, and no choice between them is right.

**Fix.** Before the store acknowledges a local entry on a mounted disk, it writes a *mount record* beside the mount point, on the parent filesystem. `Open` fails with `ErrUnmounted` while a record names the data directory and nothing is mounted there. systemd and the Kubernetes agent repeat the start. `adopt-state` removes the record; for `reset`, see [N262](n262-reset-before-mount.md).

**Proof.** A fork needs a local entry on the disk, and a later one under the mount point. The record is durable before the first. Every start checks it before the second, and a running daemon refuses an unmount (N9). So the second entry needs an operator's command.

**Alternatives.**

| Option | Why not |
|---|---|
| Merge the states | A host would need two identities, and two copies may have given out the same address. |
| Ignore the allocations of earlier boots | Any other usable state could displace a host's real one after a reboot. |
| Write the record under the mount point | It needs `CAP_SYS_ADMIN`, and some mounts require an empty directory. |
| Read `/etc/fstab` | It omits mount units and scripts, and a pod does not see it. |
| Record every ancestor | Each host with a separate `/var` would get a file in `/`, although the packaged unit already waits for `/var`. |

**Test.** `TestBootWithoutTheDiskTakesNoNewIdentity`, `TestBootWithoutTheDiskNeverOpensTheCoveredCopy`, `TestHostContinuesWithoutItsRecordedDisk`, `TestRepeatedLateMountsKeepEveryAllocation`, and the mutations `start-records-no-mount` and `covering-disk-is-not-recorded`. The testers' late-mount scripts need a daemon that serves without its disk, so their set-up now fails.

**Regression.** The first version, commit f743c82, also recorded a tmpfs. The Kubernetes agent's dry run covers the data directory with a private one, so upgrades of the chart stopped the node. A tmpfs is no longer recorded, since its state cannot return (`TestTmpfsIsNotRecorded`).

**Cost.** A host whose disk is gone for good needs another disk or `ringlet reset`; it used to join as a new host by itself. The daemon writes one file outside its directories.

**Narrowed.** At first only the data directory and its parent could have a record. Now every ancestor below the top level can, such as `/mnt/fast` for `/mnt/fast/services/ringlet` (`TestBootWaitsForADiskThatIsMountedAboveTheParentDirectory`).

**Still open.** There is no record before this release has run on the disk, if the parent directory is unwritable or does not survive a reboot, for a bind mount within one filesystem or a top-level mount, such as `/var`, above the data directory's parent, or in a pod whose data directory is a symbolic link. Without a record, the files that a boot can read equal those of a host that has never had the disk, and must serve. The choice between two states therefore stays in the code. `TestLateMountKeepsTheAllocationsOfBothStates` and `TestLateMountDisplacesTheIdentityOfAnEarlierBootWithoutTheDisk` are the expected failures.

**Ended by [the location record](../location-record.md).** It replaces the mount record, and refuses another identity in another directory whether or not a mount is visible. Tests: `TestIdentityOfAnEarlierBootWithoutTheDiskNeverRunsAgain`, and the mutation `covered-identity-is-opened`. It remains open on a host that cannot write the record.
