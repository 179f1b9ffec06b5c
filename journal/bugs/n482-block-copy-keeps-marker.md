# N482: the source of a block-level copy counted as the copy in use

**Found by.** A model that acted as a tester, on the executables of commit 6a547762.

**Symptom.** After `dd` to a new disk and `adopt-state`, a boot with the old disk lost 3 allocations and reissued their addresses.

**Cause.** The location record identifies a copy by its marker's birth time, which `dd` keeps, and the adoption reused that marker. The sequence was compared only for other copies.

**Fix.** A state that comes into use in another directory or on other disks [gets a new marker](../location-record.md#block-level-copies). The named copy is refused too if it ends before the sequence at which it got its first local entry. That was meant to cover the copies that 6a547762 has adopted, but [did not](n597-block-copy-before-upgrade.md). The record also holds a hash of the disk serials, so that the old disk does not pass as the recorded directory after the host has joined anew on the copy.

**Test.** `TestBootWithTheSourceOfABlockLevelCopyWaitsForTheCopy`, `TestPowerLossDuringTheChangeOfTheMarkerKeepsTheState`, and the mutations `block-copy-keeps-marker` and `block-copy-counts-as-recorded-directory`.

**Cost.** A start after such a change rewrites the state file. A snapshot from before the first local entry of a move needs `reset --disk-lost`, where peers used to prove it stale.
