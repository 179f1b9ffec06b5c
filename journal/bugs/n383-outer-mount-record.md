# N383: an outer disk's mount record prevented an adoption

**Found by.** A model that acted as a tester. Recording higher mount points for N235 had widened it.

**Symptom.** A state moved from a data disk to another disk that was mounted inside it, and later back. After a reboot, `adopt-state` refused it, and the host stayed down.

**Cause.** The command compared the state with the record of every ancestor. That of the outer disk, which was still mounted, named the first copy.

**Fix.** Only the record of a missing disk counts.

**Test.** `TestStateMovesBackFromANestedDiskToTheOuterOne`.

**Cost.** None.
