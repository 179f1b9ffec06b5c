# N602: the replaced disk boots after a rollback on a full root disk

**Found by.** A model that acted as a tester of the fixes for N481 to N486, on the executables.

**Symptom.** The daemon moved its state to a new disk, and was killed before its first local entry. The host was rolled back to 6a547762 with a full root disk, and allocated. A cut-off boot with the first disk then lost 3 allocations and reissued their addresses.

**Cause.** The record stayed pending, because 6a547762 acknowledges changes although it cannot write the record (N486). It is the remainder of N316.

**Why it stays open.** That release writes nothing to the first disk or to the root disk. So the boot sees the same bytes as after a temporary mount and a crash, after which the host must start without an operator ([N195](n195-temporary-mount.md)). Completing the record at the move would refuse that boot. The bug ends when 6a547762 is no longer a rollback target.

**Test.** `TestBootWithTheReplacedDiskWaitsAfterAnOlderReleaseHasUsedTheNewOne` is expected to fail.
