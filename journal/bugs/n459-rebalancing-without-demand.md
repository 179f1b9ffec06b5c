# N459: sites keep rebalancing without demand

**Found by.** A model, in the simulator, when an unrelated [change of timing](../cost-of-a-move.md#changes) made `TestHubsCollectTheSurplusOfDepotsAheadOfDemand` fail.

**Symptom.** 50 depots of one host join three hubs of three, and allocate half of a /20. In 1 of 24 seeds, the idle fleet sent 13,000 to 41,000 frames in each of 10 minutes. The simulator's invariants held.

It needs no luck if the hubs have no allocations and the depots equally many. Simulated grants in 20 s, after an idle minute, on 5 seeds:

| Block | Depots | Allocations in each | Grants |
|---|---|---|---|
| /22 | 10 | 50 | 217 to 263 |
| /22 | 10 | 80 | 273 to 463 |
| /21 | 10 | 100 | 0 |
| /21 | 10 | 160 | 447 to 474 |
| /21 | 20 | 60 | 378 to 661 |
| /21 | 20 | 85 | 1,338 to 1,667 |

**Cause.** The depots take from each other, through the hubs. Our first guess, that hubs and spokes order from each other in turn, was wrong: no hub sent a rebalancing order.

1. The totals' [entry for all spokes](../spoke-shares-and-late-claims.md#depots-drained-their-hubs) extrapolates their allocations from the hubs'. Beside idle hubs, each busy depot takes itself for the only site with demand. One with 23 free addresses had a target of 191.
2. The hubs have only their reserves, 6 addresses per host. A depot takes those for spare, and for more than the hubs' target of 5, so it orders.
3. The hub has no spare address, and forwards the order to another depot. `selectSite` compares that depot with the hub, not with the recipient or with its own target. That depot then orders too.

**Fix.** A rebalancing order is marked as such, and the site that would give judges it by its own totals: it gives only what it has above 90% of its target, which is also where it stops ordering. A hub forwards the rest only to sites above their targets. So each move reduces the sum of the sites' deficits, even while their totals differ. A hub may go down to two thirds of its target for a spoke, so that it then collects from the spokes of other roots; the sum therefore counts a spoke's deficit twice.

The roots also report the spokes' allocations instead of extrapolating them. A spoke no longer limits the other spokes' free count to the hubs' mean, and no longer counts itself twice.

Simulated grants in 20 s, after 30 idle seconds, in 12 fleets that include the six above: none on 46 of 60 seeds, and at most 11 on the others.

**Tests.** `TestRebalancingEndsWithoutDemand`. As an expected failure it compared the ring's digest, which also changes when a host rewrites an export's record without a move. It now counts grants until the fleet is silent. `simulator.IdlePeriod` bounds the rebalanced addresses and the returned fragments of every random schedule, and gives a healthy cluster 5 minutes to fall silent instead of 30.

**Cost.** One optional field each in orders and reports. A daemon of commit 6a547762 ignores both, so the loop can last until the hubs and depots are upgraded. Named pools keep their own rule, which has a margin instead.
