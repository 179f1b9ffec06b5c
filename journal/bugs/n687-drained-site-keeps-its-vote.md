# N687: a drained site of one host keeps its vote (open)

**Found by.** The campaign, in 1 of 100,000 schedules (seed 940039273). It was not run on real daemons.

**Symptom.** Of three hosts, one of site a and the only one of site b are drained. After 30 s, the latter is still its domain's only voter, although an undrained host of site a is active. `drain` reports that, so nothing unsafe follows unless the operator ignores it.

**Cause.** Not traced. No fix has been tried.

**Test.** `TestDrainedSiteBorrowsTheLastUndrainedHost` replays the seed as an expected failure.
