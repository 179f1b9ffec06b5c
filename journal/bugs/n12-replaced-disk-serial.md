# N12: a live disk replacement kept the old serial

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** A copy on a new disk was mounted over the data directory. The daemon repaired it and went on, and the next boot set the healthy state aside.

**Cause.** The serial was read once for each process, and saved only by `Open`.

**Fix.** The store reads the serial at each use, and saves it with every new state file that replaces the whole state.

**Test.** `TestLiveDiskReplacementRecordsTheNewDiskSerial`.

**Cost.** None.
