# N599: a reboot within 2 s of `btrfs replace` set the state aside

**Found by.** A model that acted as a tester of the fixes for N481 to N486, on the executables.

**Symptom.** The host joined as a new one, without its allocations. The fix of N485 had caused it.

**Cause.** Only a poll every 2 s recorded the new member disk.

**Fix.** The store also compares the members when it closes.

**A power loss in those 2 s.** The boot then finds the state on a disk that no daemon has seen. We had judged that equal to a restored snapshot (N485), but Btrfs stores when its last `replace` has finished, and a block-level copy keeps that time. The daemon now records it with the serials. If it has changed, the state continues on the new disk, as after a long downtime: a snapshot may still have been taken in between. That also covers a `replace` while no daemon runs. With a SIGKILL in the tester's script, on a real Btrfs filesystem, the host lost 4 allocations before this change and none after it. The script of N485 still passes.

**`btrfs device add` and `remove`.** A new disk raises the highest device ID, also on a restored snapshot, but only a removal raises the lowest. The daemon records that one too, and treats a rise like a `replace`. With both commands, which took 0.1 s, and a SIGKILL on a real filesystem, the host lost 4 allocations before this change and none after it.

**Still open.** The same for LVM and MD, if the whole change falls between two polls: a longer one shows both disks to a poll. `adopt-state` brings the state back.

| Option for those | Why not |
|---|---|
| Read sysfs in every commit | It slows each start, and does not help an idle daemon. |
| Continue on any unseen member, after a confirmation | Built, and discarded. It passed the expected failure, but `TestMemberSerialsSurviveARestart` and the cases of a copy then accepted a block-level copy. A snapshot on a new disk would run whenever its peers know nothing later. That turns a loss that one command repairs into a duplicate. |
| Compare the member's own UUID, which `pvmove` changes and a copy keeps | It may work. It needs udev's database or the raw disk, and the test machine has no device mapper, so it was not built. |

**Test.** `TestCloseRecordsAReplacedMemberDisk`, `TestStateOnAnUnseenDiskContinuesOnlyAfterABtrfsReplace`, `TestLowestDeviceOmitsTheTargetOfAReplacement`, and the mutation `close-ignores-member-disks`. `TestStateSurvivesAPowerLossBeforeThePollOfAReplacedMemberDisk` is expected to fail.

**Cost.** A few reads of sysfs at each stop, and on Btrfs one more ioctl and one listing with each poll.
