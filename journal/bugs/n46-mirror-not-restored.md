# N46: a briefly full runtime directory made a restart count as a reboot

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** After a long stop in a split, the host refused allocations although it had not rebooted.

**Cause.** A failed write removed the mirror until the next compaction. Without a mirror, a start cannot rule out a restored disk.

**Fix.** The store requests a snapshot, which writes the mirror again, 1 s after a failure. The delay doubles up to 30 s. A start that finds no mirror is still verified, as safety requires.

**Test.** `TestFailedMirrorIsWrittenAgain`.

**Cost.** One snapshot every 30 s while the runtime directory stays full.
