# N599: a reboot within 2 s of `btrfs replace` set the state aside

**Found by.** A model that acted as a tester of the fixes for N481 to N486, on the executables.

**Symptom.** The host joined as a new one, without its allocations. The fix of N485 had caused it.

**Cause.** Only a poll every 2 s recorded the new member disk.

**Fix.** The store also compares the members when it closes.

**Still open.** A power loss in those 2 s. The boot then finds the state on a disk that no daemon has seen, which equals a restored snapshot (N485). Reading sysfs in every commit would slow each start, and would not help an idle daemon. `adopt-state` brings the state back.

**Test.** `TestCloseRecordsAReplacedMemberDisk`, and the mutation `close-ignores-member-disks`. `TestStateSurvivesAPowerLossBeforeThePollOfAReplacedMemberDisk` is expected to fail.

**Cost.** A few reads of sysfs at each stop.
