# N609: a location record on a ramfs was accepted

**Found by.** A model that acted as a tester of the fixes for N481 to N486, on the executables.

**Symptom.** The daemon served with a record that a reboot erases, so an earlier copy of the state could run afterwards.

**Cause.** Only the filesystem type of tmpfs was recognized as volatile.

**Fix.** A ramfs counts as a tmpfs, for the data directory too.

**Test.** `TestRamfsCountsAsTmpfs`.

**Cost.** None.
