# N317: the mount record missed three kinds of replacement

**Found by.** A model that acted as a tester.

| Symptom after a reboot onto the earlier storage | Cause | Fix |
|---|---|---|
| A bind mount had replaced a disk, or the reverse. A cut-off host reissued 5 of 5 addresses. | The record was neither read nor updated on a bind mount. | An existing record applies to every mount except a tmpfs. |
| `adopt-state` had accepted a tmpfs that covered the disk, with the same result. | The declaration skipped every check of the mount. | It skips only those for a missing disk. |
| The daemon had returned from a temporary disk, which then served without the later allocations. | The record kept its old sequence number. | It is updated after every change of the copy ([N316](n316-undone-disk-replacement.md)). |

**Tests.** `TestReplacementByOrOfABindMountIsRecorded`, `TestAdoptionRefusesACoveringTmpfs`, `TestReplacementCanBeUndoneUntilTheNewDiskHasAnEntry`. `TestBootWithATemporaryDiskThatHasALongerLogWaitsForTheDiskInUse` is the one that fails without the update of the third row. In the tester's script, the daemon now exits on the earlier storage.

**Cost.** None. A host that has only ever used bind mounts of its root filesystem has no record, as in N235.
