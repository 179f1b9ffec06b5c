# N231: N41's window is longer if the peers lose power too

**Found by.** A model that acted as a tester, reviewing the fixes for old disks on the real executables.

**Symptom.** All hosts lost power 2.2 s after five allocations, and an image without them was confirmed. The documents stated a window of 0.3 s.

**Cause.** Peers synced a count up to 3 s after they received it.

**Fix.** They now do within 0.7 s, so the window is 1 s from the allocation. No window of zero is possible, by [N41's proof](n41-snapshot-forgets-allocations.md): an allocation waits for no peer. A sync for every report would gain another 0.6 s, for a few dozen syncs a second on a busy host's neighbors.

**Test.** `TestImageIsStaleIfThePeersLosePowerASecondAfterItsLastAllocation`. `TestImageIsStaleIfThePeersLosePowerSoonAfterItsLastAllocation` is the expected failure for the rest.

**Cost.** Up to two syncs a second on each neighbor of a busy host, instead of one in 2 s. An allocation that arrives during one waits for it. The effect on latency was not measured.
