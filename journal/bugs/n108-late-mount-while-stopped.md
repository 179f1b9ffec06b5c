# N108: a start on a late disk discarded the mirror

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** A daemon ran without its disk and made 10 allocations. After stop, mount and start, they were gone, with no archive or warning.

**Cause.** A usable state with another ID counted as proof that the mirror was outdated.

**Fix.** `Open` applies [the rule of the running daemon](n10-late-mount.md), and archives a valid mirror that it does not use, unless the data directory contains it.

**Test.** `TestLateMountKeepsTheRunningStateIfItIsNeeded`.

**Cost.** That of N10.
