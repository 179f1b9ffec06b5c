# N316: a complete disk was refused after an undone replacement

**Found by.** A model that acted as a tester. The fix of N289 had caused it.

**Symptom.** An operator copied the state to another disk, adopted it, and returned to the first disk before the daemon had run. The daemon and `adopt-state` refused that disk, and advised `reset`.

**Cause.** The mount record outdated the other copies as soon as a new one was in place.

**Fix.** The record names the new copy at once, but outdates the others only before the first entry that peers cannot supply again. If a boot returns to the earlier copy before that, its sequence number is raised far above the other's, which may have more replicated entries.

**Not a bug.** The tester also returned to the first disk after the daemon had restored its state on the second and run there. A trace showed that it saves a membership entry within 20 ms, so the first disk is an older copy, and is still refused. The error now also says how to keep it if the second is lost.

**Tests.** `TestReplacementCanBeUndoneUntilTheNewDiskHasAnEntry`, `TestBootWithATemporaryDiskThatHasALongerLogWaitsForTheDiskInUse`, and the tester's script.

**Cost.** One more synced write of the record for each replacement.

**After a rollback.** Another model found that an older release's changes on the new disk outdated nothing. Its cut-off host reissued 5 addresses from the first disk. The record now also holds the sequence of the adoption. The daemon refuses a copy that ends no later, but `adopt-state` accepts it, so undoing the replacement costs that one command. `TestDiskThatAnAdoptionHasReplacedNeedsItsOwnAdoption` covers both.

**Why the rest stays.** The daemon can also move its state to a new disk by itself, from the mirror. If an older release makes the first change there, the first disk and the record equal those after a temporary mount. That host must boot without an operator ([N195](n195-temporary-mount.md)). The same holds if an older release has adopted the copy. That case had an expected failure. Its test is now `TestReplacedDiskNeedsAConfirmationAfterAnOlderReleaseHasUsedTheNewOne`.

**Since then.** [The location record](../location-record.md) has the same two steps, and the same remainder after a rollback.

**Closed without a change of the code.** The remainder needs a rollback to a release that does not update the location record. The rollback target is now 6a547762, which updates it, so `TestBootWithTheReplacedDiskWaitsForTheNewOne` covers the case, and the expected failure is gone. For 4c224661 no fix exists: the first disk and the record are then the same bytes as after a temporary mount. Outdating the first disk at a clean shutdown was considered, but a temporary mount also ends with one.

**That was too early.** 6a547762 updates no record on a full root disk. That remainder was [N602](n602-rollback-on-full-root-disk.md).
