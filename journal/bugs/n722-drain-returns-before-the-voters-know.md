# N722: `drain` can succeed before the remaining voters have its epoch (open)

**Found by.** The campaign, in 1 of 100,000 schedules (seed 971011016). It was not run on real daemons.

**Symptom.** Both hosts of a site, and two hosts of the site that lends it voters, were drained at once. The small site's hosts were destroyed the instant that their drains succeeded, and that site lost its quorum.

**Cause.** From the trace: the two hosts had stored the epoch that left only one of them a vote, 24 ms earlier. The borrowed voters still had the previous epoch, in which the destroyed hosts were the majority. So a drain seems to need only its own host's copy of the epoch.

**Why it is open.** No fix was tried.

**Test.** `TestTerminationRightAfterTheDrainsOfASiteKeepsItsQuorum` replays the seed as an expected failure.
