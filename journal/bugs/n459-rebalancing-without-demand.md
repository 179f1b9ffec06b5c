# N459: sites keep rebalancing without demand

**Found by.** A model, in the simulator, when an unrelated [change of timing](../cost-of-a-move.md#changes) made `TestHubsCollectTheSurplusOfDepotsAheadOfDemand` fail.

**Symptom.** 50 depots of one host join three hubs of three, and allocate half of a /20. Most seeds then stop sending within 5 minutes. In 1 of 24 seeds, the idle fleet sent 13,000 to 41,000 frames in each of 10 minutes. It had 569 rebalancing orders in the third minute, and 286 exports in the tenth. The simulator's invariants held.

**Cause.** Not traced. Our guess is that hubs and spokes order from each other in turn: [their targets differ](../spoke-shares-and-late-claims.md#depots-drained-their-hubs), and both use totals that lag behind the exports.

**Next.** Trace the orders of that seed with each site's mean and target.

**Test.** `TestRebalancingEndsWithoutDemand`, an expected failure that replays that seed.
