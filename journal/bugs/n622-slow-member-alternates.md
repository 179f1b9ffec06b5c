# N622: a slow member of a distant site alternates between active and suspended (open)

**Found by.** The simulator, in 100,000 random schedules from seed 820000000 on commit adff3f96. They had 7 violations of liveness, and none of safety. A model read the traces.

**Symptom.** The seeds 820019923, 820037869, 820072620 and 820092408 end with a running host that is suspended. In the two that were read closely, it is its site's only member, and the voters that coordinate belong to a site at a round trip of 0.5 to 2 s. It is admitted again every 7 to 8 s, and the follow-up round suspends it. Commit 6a547762 keeps such a host suspended (N527, N528).

**Cause, partly traced.** The admission makes it a voter, so it starts the follow-up round too. The other coordinator's poll ends after about 2 s, before its answer has arrived. Why the [presence check](../presence-checks.md) does not keep that poll open was not traced. No fix was tried.

**Test.** `TestSlowMemberOfADistantSiteStaysActive` is an expected failure.
