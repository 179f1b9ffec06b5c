# N686: two hosts of a small site passed a pool's addresses back and forth

**Found by.** The campaign's bound on idle moves, in 1 of 20,000 schedules (seed 930014131). It was not run on real daemons.

**Symptom.** In an idle cluster, the two hosts of a depot granted each other the same few addresses about twice a second.

**Cause.** The depot was below its share of the pool, so its matchmakers ordered from their parent. The parent selected the spoke with the most spare addresses per host, which was that depot. The default pool's rebalancing already excludes the recipient's site.

**Fix.** An order that is not urgent never selects the recipient's own domain as another site.

**Test.** `TestParentFillsNoBackgroundOrderFromTheRecipientsOwnSite` replays the seed, and fails without the fix. A change of timing can make it pass without reaching the case.

**Cost.** None measured.
