# N298: `adopt-state` discarded the identity that had served during this boot

**Found by.** A model that acted as a tester. Commit a80d4a5 has it too.

**Symptom.** A host rebooted between `mv` and the edit of `data-dir`, and joined as a new one. Finishing the move lost its 10 allocations without a warning.

**Cause.** Only a state in the same directory was checked for allocations and votes. A mirror of another state was deleted.

**Fix.** Every adoption applies that check to the mirror too, and then sets it aside. A start at the new path despite the refusal sets both states aside, as after any change of `data-dir`. A further reboot removes the mirror. That was first thought to leave no trace of the other directory, but the moved state has a hash of its previous path. If that is the default data directory, an adoption now checks the state there.

**Test.** `TestAdoptStateChecksTheStateThatHasServedAtAnotherPath`, `TestAdoptStateChecksTheStateThatServedAtTheDefaultPathBeforeAReboot`, and the mutation `adoption-drops-served-state`.

**Cost.** The operator must first release that identity's allocations, and run `leave` if it is a voter.

**Still open.** The hash does not reveal any other previous path. Storing the path would change a format, and was not built. `TestAdoptStateChecksTheStateThatServedAtAnotherPathBeforeAReboot` shows the adoption after a further reboot, and is expected to fail.

**Ended by [the location record](../location-record.md).** It holds the path of the state that has served, so `adopt-state` checks that state at any path and after any reboot. The check of the default path is gone. Tests: `TestAdoptStateChecksTheStateThatServedAtAnotherPathBeforeAReboot`, and the mutation `adoption-drops-recorded-state`.
