# N623: rounds repeated without end beside a distant site

**Found by.** The simulator, in 100,000 random schedules from seed 820000000 on commit adff3f96. A model read the trace.

**Symptom.** In seed 820038708, three hosts in two sites remained after `recover`, at a round trip of 2 s. One requested a round in both domains every 22 s, for 20 minutes. Every member stayed active.

**Cause.** That host could not dial one of the others, and reported it as unreachable. A dial gets the long timeout only after an earlier one has timed out, which `recordDialTimeout` concluded from a duration of at least 1 s. That is exactly the transport's timeout. The host's clock ran at 0.9 times the rate of the simulated transport, so no dial ever counted.

The daemon's transport uses the same monotonic clock as its protocol, so we expect real hosts to miss at most single dials. The presence checks, which we suspected, had no part in it.

**Fix.** A dial counts from 0.75 s. An accepted one that took as long also gives the next dial the long timeout.

**Cost.** Behind a round trip of 0.75 to 1 s, the first dial after a cut fails after 2.5 s instead of 1 s.

**Test.** `TestDistantHostWithASlowClockJoins` fails without the fix. The seed passes.
