# N13: `adopt-state` preferred an empty state

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** The first start on another disk was killed before it saved the serial. `adopt-state` then adopted the new, empty state and gave up the real one.

**Cause.** The empty state was installed before the serial, so it looked moved too. The serial's temporary file also had a fixed name, which made the next `adopt-state` fail.

**Fix.** The serial precedes a state file that replaces none. It still follows one that replaces a file, because it would make a copy usable. `adopt-state` prefers the archive to a state without entries, which repairs directories that are already in this condition. Temporary names are random.

**Test.** `TestKillDuringTheFirstStartOnAnotherDiskLeavesTheStateAdoptable`, with a kill before every operation.

**Cost.** None.
