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

**Next.** Report the spokes' allocations in the totals, and fill an order that is not urgent only from a site above its target.

**Test.** `TestRebalancingEndsWithoutDemand`, an expected failure with the second row.
