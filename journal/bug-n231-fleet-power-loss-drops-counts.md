# N231: N41's window is longer if the peers lose power too

**Found by.** A model that acted as a tester, reviewing the fixes for old disks on the real executables.

**Symptom.** All hosts lost power 2.2 s after five allocations, and an image without them was confirmed. The documents stated a window of 0.3 s.

**Cause.** Peers sync a count up to 3 s after they receive it.

**Fix.** None: only the documents were corrected. No window of zero is possible, by [N41's proof](bug-n41-snapshot-forgets-allocations.md). A shorter one is, with more syncs on every neighbor of a busy host, and was not tried.

**Test.** The expected failure `TestImageIsStaleIfThePeersLosePowerSoonAfterItsLastAllocation`.

**Cost.** None.
