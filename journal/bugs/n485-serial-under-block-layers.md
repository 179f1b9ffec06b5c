# N485: no disk serial was read under Btrfs, LVM, LUKS or MD

**Found by.** A model that acted as a tester, on the executables of commit 6a547762.

**Symptom.** A Btrfs snapshot that was restored to a new disk ran while cut off, and reissued 3 addresses.

**Cause.** Btrfs has an anonymous device number, and a stacked device has no serial of its own.

**Fix.** The daemon finds the devices of a Btrfs filesystem by its UUID, and follows `slaves/` in sysfs. Members can change legitimately, so one disk in common suffices, and a running daemon follows a change. Every change makes the state a [new copy](../location-record.md#block-level-copies).

**A trap.** Commit 6a547762 leaves the serial of a previous disk beside a state that has moved to a logical volume. Comparing that with the members would have set the state aside at the upgrade, so their serials have the prefix `member/`.

**Test.** `TestDiskSerialFollowsEveryBlockLayer` on a constructed sysfs, and `TestMemberDiskCanBeReplacedUnderARunningStore`. The tester's script passes on a real Btrfs filesystem. LVM, LUKS and MD were not run, for lack of a device mapper.

**Cost.** On these layers the daemon reads a few sysfs files every 2 s, outside the writer's lock. If all members are replaced while no daemon runs, and the host then reboots, the state needs `adopt-state`.
