# N465: a depot's burst for every free address misses the last one (partly fixed)

**Found by.** A model, in the simulator, when a [change of timing](../mass-join.md#rejected) made `TestDepotTakesAddressesFromOtherDepots` fail.

**Symptom.** One host on a link of 512 kbit/s gets 2,044 starts at once, which need every free address of 13 hosts in 7 sites. In 2 of 150 seeds, the last start was refused after 1.45 s, and a retry succeeded within 60 ms. Commit 9bce0b70 fails on the same seeds.

**Cause.** The last addresses arrive one or two at a time, about 50 to 130 ms apart, and a typical run already needs 1.1 s. Our guess is that each donor withholds a part of what it has left, so that each further part costs another export.

**Since [the changes to orders](../order-to-grant.md),** the burst takes 1.01 s instead of 1.10 s at the median, and none of 1,000 seeds refuses at a round trip of 50 ms. That is only a margin: at 80 ms the fifth seed does, so the test now uses that.

**Fix.** The guess was right, and the many small results and records also filled the depot's link.

- An order is *exhaustive* if its requests need half of the reachable free addresses, or have waited for 350 ms. A donor in another site then withholds only what its own burst needs, and a matchmaker orders that much more from it.
- While it splits one order, a matchmaker debits all roots of a site together. It had ordered the same addresses from two of them, so the other depots were asked a round later. The others' debit ends with that call, because no result would end it.

| Simulated, 60 seeds (20 before) | Seeds with a refusal at a round trip of 80 ms; mean duration | At 100 ms |
|---|---|---|
| Before | 5%; 1.24 s | 85% |
| Exhaustive orders | 2%; 1.01 s | 15% |
| Also one debit for a site, in the final code | none; 0.98 s | 18% |

**Rejected.** Debiting the other roots until their next report had 2% at 100 ms, but after a lost order no report need come. A last resort for the requests that no pending export covers changed nothing beyond the noise.

**Tests.** `TestBurstOnADepotGetsEveryFreeAddress` runs 32 seeds at 80 ms, and fails without the fix. `TestBurstOnADistantDepotGetsEveryFreeAddress` is an expected failure at 120 ms.

**What remains.** At 80 ms, 2 of 1,000 seeds still miss two addresses; we did not trace those. An export from one depot to another crosses thin links for the order, the quorum write and the grant, and a first export is only a trial batch. At 100 ms one such burst in six still misses its last addresses, and at 120 ms one in three.

Seed 940041337 of the campaign is such a burst at cluster version 4, and a model traced it. The last address was pinned on another small site, whose voters are in three sites, so each of its exports took 320 ms. Three of those in a row ended at 1.2 s, and the last resort needed a fourth. Starting it earlier would take pins beside other addresses, which is N588. Waiting longer while grants arrive would make the refusal late in a burst that exceeds the block. Neither was built. Seed 930000065 no longer fails.

**Cost.** An idle donor can lose its last four addresses to one order instead of three.
