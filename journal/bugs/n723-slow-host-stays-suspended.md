# N723: a site's only host can stay suspended behind a round trip of 2 s (open)

**Found by.** The campaign, in 1 of 100,000 schedules (seed 971072258). It was not run on real daemons.

**Symptom.** The round trip to a site of one host rose to 2 s, the supported limit. Its three voters were all in another site. Two minutes later the host was still suspended.

**Cause.** Not traced. A round ran about every 12 s, and none counted the host's answer. The host stored each epoch 6 to 8 s after the voters, and its links to one of them kept failing.

**Why it is open.** No fix was tried.

**Test.** `TestOnlyHostOfASiteIsActiveBehindARoundTripOfTwoSeconds` replays the seed as an expected failure.
