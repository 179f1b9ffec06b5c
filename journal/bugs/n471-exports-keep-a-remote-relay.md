# N471: a voter keeps relaying its exports through another site

**Found by.** One of 500,000 campaign seeds, 90119650, on commit 40fa8bac. Both tests also fail on commit 9bce0b70.

**Symptom.** After all faults had ended, at cluster version 4 and with 40 ms between sites, `c-2` allocated only 25 of the 26 unused addresses in one burst.

**Cause.** The donor `b-2` was alone in its site, and its three voters were in three sites. At 25 s one of its exports had timed out, which advanced `exporter.relayIndex`. Only another timeout changes that index. So at 357 s its exports still went through `a-0`, and even its own vote took two round trips: 175 ms per export instead of 90 ms.

The burst had no slack for that. At version 4 only a flood finds another spoke, so the first order left after 530 ms. The donor withholds a part of its addresses and writes one batch at a time, which made four exports in a row. Those postponed the last resort to 1.25 s ([N179](n179-peer-static-addresses.md)), too late for a fifth.

To confirm this, we reset the index only at 357 s, which left the earlier trace identical. All 26 starts were then served, but the last export arrived only 10 ms before the refusal was due.

**Rejected fix.** Reset `relayIndex` in `startExport` if the host votes and has had no export for 5 s. Both tests then showed the correct behaviour. In a sweep of 480 simulated bursts, those with a refusal fell from 9, all at version 4, to 0.

But `TestHostOfAHubOrADepotAllocatesTheWholeBlockWithoutAFlood` failed: its depot's scenario flooded in 4 of 120 seeds, and in none without the change. The seed of [N459](n459-rebalancing-without-demand.md) also stopped showing that bug. Resetting only a relay in another site gave the same results. We did not trace those floods, and the release's campaign had already run, so the code is unchanged.

**Fix.** A voter is its own relay again 5 s after its last timeout. The floods of the rejected attempt did not recur in the test that had shown them, and were not traced. The burst also needed [the fix of N465](n465-depot-burst-misses-the-last-address.md): with the relay alone, the search still found a seed with a refusal.

**Tests.** `TestVoterRelaysItsOwnExportsAgainAfterLostRequests` shows the latency. `TestBurstDrainsAnotherSpokeWhoseExportOnceTimedOut` runs 32 seeds, of which seed 10 failed before; 100 passed once.

**Cost.** A voter that reaches its site's quorum only through another host loses 150 ms on one export every 5 s.
