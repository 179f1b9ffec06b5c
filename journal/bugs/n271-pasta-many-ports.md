# N271: pasta with many published ports was reported as a duplicate

**Found by.** A model that acted as a tester, with pasta. The fix of [N225](n225-tap-duplicate.md) had caused it.

**Symptom.** `check` reported a duplicate while a container ran pasta with 400 ports.

**Cause.** The scan looked for the tap among a process's first 256 descriptors, but pasta first opens one socket per port.

**Fix.** The scan reads the size of the descriptor table, and inspects all of it. A process with a table of over 4,096 counts as having a tap open.

**Test.** `TestScanFindsATapReaderAtAHighDescriptor`.

**Cost.** N225 remains for a container with such a process.
