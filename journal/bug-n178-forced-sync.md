# N178: forced syncs refused starts on slow disks (partly open)

**Found by.** A model that acted as a tester of the fix of N89, on real daemons.

**Symptom.** With fsyncs of 200 to 300 ms, 15 to 64 of 80 starts failed beside 180 free addresses.

**Cause.** Each retry of an order forced another sync, which held all later frames. The resulting silence also caused the early refusal of an isolated host.

**Fix.** One forced sync covers the orders of 1.5 s. It holds those orders too, so a disk that has hung still takes nothing. A burst is not refused early meanwhile. A host whose grants already take over 0.5 s forces no sync. The limit is an eighth of the free space of all reachable sites. With only the own site's, hosts of a small site forced syncs in a fleet with plenty of space, and seed 4 of `TestSlowDisksCauseNoRefusal` refused two starts. Remembering a slow grant for a minute did not help that seed.

**Alternatives.** **Open:** the tester's script passes at 200 ms, and still fails at 300 ms, as do 19 of 150 simulated seeds. Without any forced sync its slowest start took 1.22, 1.23, 1.51 and 1.78 s, so there is no room for even one. When a burst begins, a disk that has just hung and one that has just become slow look the same until a write returns. We kept the fix of N89, because its bug made every peer refuse until the disk recovered, and these refusals succeed on a retry. Never refusing early after a forced sync failed `TestIsolatedHostRefusesWithinOneSecond`.

**Test.** `TestBurstOnSlowDisksWaitsForOneForcedSync`. `TestFirstBurstAfterDisksBecomeVerySlowIsServed` is the expected failure for the rest.

**Cost.** A disk that hangs within 1.5 s of such a sync, or after slow grants, can strand the orders of 1.5 s.
