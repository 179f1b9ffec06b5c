# N684: returns of fragments cross between two slow sites for minutes (open)

**Found by.** The campaign, in 1 of 100,000 schedules (seed 920038912). It was not run on real daemons.

**Symptom.** Two sites of one host each have a round trip of 2 s, and one has a slow disk. An export is still in flight at each of the operator's 12 visits. With ten times as many visits, the returns end after about 195 s.

Seed 940022183 shows the same with only a slow disk.

**Cause.** Each export takes about 10 s, which is longer than a round of returns. So the two hosts' returns of adjacent single addresses cross, and swap them. `mayReturn` limits the repetitions of each, which is why they end.

**Next.** Let only the higher node return a fragment to another site while the other could return the adjacent one. No fix has been tried.

**Test.** `TestReturnsBetweenTwoSlowSitesEndWithinTwoMinutes` replays the seed as an expected failure.
