# N178: forced syncs refused starts on slow disks

**Found by.** A model that acted as a tester of the fix of N89, on real daemons.

**Symptom.** With fsyncs of 200 to 300 ms, 15 to 64 of 80 starts failed beside 180 free addresses.

**Cause.** To show that its disk works, a host raised the log's barrier before a large order. Each retry did so again. A barrier also costs up to three fsyncs: the running one, its own, and that of the marker. It held every other frame too, and the resulting silence caused the early refusal of an isolated host.

**Fix.** `syncLimit` holds only the orders, and only until the running fsync ends. It starts one if none runs. One fsync covers the orders of 1.5 s, and a burst is not refused early meanwhile. A host whose grants already take over 0.5 s does not wait. The limit is an eighth of the free space of all reachable sites. The store now lets a caller join any running flush that covers its entries; it had made some wait for the next.

| The tester's script, six runs each | Runs with refusals | Slowest start, s |
|---|---|---|
| 300 ms, a80d4a5, which has N89 | 0 | 1.55 |
| 300 ms, one barrier per 1.5 s (the first fix) | 5 | refused at 1.45 |
| 300 ms, a barrier at the running fsync (failed) | 6 | refused at 1.91 |
| **300 ms, no barrier** | 0 | 1.53 |
| 250 ms, the first fix | 1 | 1.79 |
| **250 ms, no barrier** | 0 | 1.28 |

| Simulated seeds with refusals, of 60 | 300 ms | 350 ms | 400 ms | 440 ms | 550 ms |
|---|---|---|---|---|---|
| The first fix | 6 | 8 | 60 | 60 | 60 |
| **No barrier** | 0 | 0 | 1 | 2 | 60 |

**Other failed attempts.** With a limit from the own site's space only, hosts of a small site forced syncs in a fleet with plenty of space. Remembering a slow grant for a minute did not help there. Never refusing early after a forced sync failed `TestIsolatedHostRefusesWithinOneSecond`.

**What remains.** Such a start needs up to five fsyncs in a row within 1.8 s. Uniqueness and durability need all but the first. That one stays because a disk that has just hung and one that has just become slow look the same until a write returns. Without it, every peer refuses until a hung disk recovers, whereas these refusals succeed on a retry.

A [starved host](../starved-deadline.md) waits beyond its deadline, but one with a slow disk, or with slow donors, does not. Five fsyncs of 550 ms take 2.75 s. A reply that late would break the limit of 2 s whenever the slow disk or donor then hangs, and the simulator checks that limit with fsyncs of up to 2.5 s.

Replying `grant_pending` on time does not help either: a client that repeats its request gets the final refusal as late as one that waits, as [N658's second attempt](n658-starved-host-refuses-late.md) showed.

**Tests.** `TestBurstOnSlowDisksWaitsForOneForcedSync`, `TestBurstOnSlowDisksWaitsOnlyForTheRunningSync` and `TestSyncJoinsTheRunningFlush`. `TestFirstBurstAfterDisksBecomeVerySlowIsServed` is the expected failure at 550 ms.

**Cost.** A disk that hangs within 1.5 s of such a sync, or after slow grants, can strand the orders of 1.5 s.
