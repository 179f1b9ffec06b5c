# N215: a host's change count never left its site

**Found by.** A model that acted as a tester, reviewing the fixes for old disks on the real executables. The model that wrote the fix had found it by reading too.

**Symptom.** A site lost power, one of its hosts was restored, and another site confirmed it. 10 of 10 addresses were given out again.

**Cause.** Only the host's neighbors had its count, and they had failed with it.

**Fix.** A host also sends its count to the fleet, 0.1 s per member after a change. [N41](n41-snapshot-forgets-allocations.md) has what remains.

**Alternatives.** With this change, one seed of `TestBurstOnSlowDisksWaitsForOneForcedSync` failed. The guess was that the syncs of other hosts' counts delay grants, so they now wait 1 s for a sync that would happen anyway. That seed passes since, but the guess was wrong: of 150 seeds, 18 failed before, 19 after, and 14 at cluster version 3.

**Test.** `TestOtherSitesKnowTheCountsOfASiteThatIsRestored`, and the model's rule `send_count_to_fleet`.

**Cost.** N41's figures include it.
