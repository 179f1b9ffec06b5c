# N92: a short pause failed starts at once

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** After a pause of 1.6 s, queued starts got `no_space` within 1 ms, beside peers with free addresses.

**Cause.** A Unix socket does not record when a request arrived. The daemon assumed the start of the pause, and only a pause of 1.8 s stopped its clock.

**Fix.** A request that is read after a gap counts as at most 0.6 s old, so it has about 0.85 s left for a grant.

**Alternatives.** The first fix stopped the clock for every request: see [N181](n181-pause-extends-deadline.md).

**Test.** `TestRequestAtTheEndOfAPauseHasTimeForAGrant`.

**Cost.** If no donor exists, a request that arrives early in a pause of 1.1 to 1.8 s is refused after up to 2.7 s. Requests from the start and the end of a pause look the same, so one must be late or the other wrong.
