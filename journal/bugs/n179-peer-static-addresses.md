# N179: a burst took peers' static addresses during slow exports

**Found by.** A model that acted as a tester of the fix of N35, on real daemons.

**Symptom.** With 150 ms between sites and fsyncs of 60 ms, a burst took 10 to 20 static addresses while others were on their way.

**Cause.** A request accepted a peer's pinned address after 600 ms, whatever was in flight.

**Fix.** While a matchmaker has announced an export that has not arrived, the delay is 1.25 s.

**Test.** `TestBurstWaitsForASlowExportInsteadOfTakingAPeersPinnedAddress`.

**Cost.** If that export never arrives, a pinned address must come within 0.2 s, so in practice from the own site.
