# N623: rounds repeat without end beside a distant site (open)

**Found by.** The simulator, in 100,000 random schedules from seed 820000000 on commit adff3f96. They had 7 violations of liveness, and none of safety. A model read the traces.

**Symptom.** In seed 820038708, three hosts in two sites remain after `recover`, at a round trip of 2 s. One requests a round in both domains every 22 s, for 20 minutes. Every member stays active, and the epochs differ whenever the checker compares them.

**Cause.** Not traced, so it may also be the checker's timing. No fix was tried.

**Test.** `TestRoundsEndBesideADistantSite` is an expected failure.
