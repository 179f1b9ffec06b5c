# N92: a short pause failed starts at once

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** After a pause of 1.6 s, queued starts got `no_space` within 1 ms, beside peers with free addresses.

**Cause.** A Unix socket does not record when a request arrived. The daemon assumed the start of the pause, and only a pause of 1.8 s stopped its clock.

**Fix.** At most 0.6 s of any gap counts toward a deadline, so a request has about 0.85 s left for a grant.

**Test.** `TestRequestAtTheEndOfAPauseHasTimeForAGrant`. `TestTheClockOmitsAPauseButNotStarvation` required that a gap of 1.7 s counts in full, which was this bug; it now has the new sums.

**Cost.** If no donor exists, a pause of 1.1 to 1.8 s can delay the refusal beyond 2 s, up to 2.7 s, as a longer pause always did. Requests from the start and the end of a pause look the same, so one must be late or the other wrong.
