# N600: a disk replacement during a rollback made the next upgrade set the state aside

**Found by.** A model that acted as a tester of the fixes for N481 to N486, on the executables.

**Symptom.** After an upgrade, a rollback, `btrfs replace` and an upgrade with a reboot, the host joined as a new one. The fix of N485 had caused it.

**Cause.** Commit 6a547762 reads no member serials, and left the old ones in `disk-serial`.

**Fix.** Member serials have their own file, with a name that 6a547762 takes for a temporary file and deletes at its start. The record's outdated disk hash then makes the state a new copy, so the replaced disk cannot run later.

**Rejected.** Binding the file to the marker or the state file: 6a547762 changes neither during `btrfs replace`. A rollback step that deletes the file: forgetting it would lose the allocations.

**Test.** `TestMemberDiskCanBeReplacedDuringARollback` and `TestMemberSerialsSurviveARestart`.

**Cost.** The first boot after a rollback has no member serials to compare, as under 6a547762.
