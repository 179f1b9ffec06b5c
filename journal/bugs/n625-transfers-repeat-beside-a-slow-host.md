# N625: an address keeps moving beside a slow host (open)

**Found by.** The simulator, in 100,000 random schedules from seed 820000000 on commit adff3f96. They had 7 violations of liveness, and none of safety. A model read the traces.

**Symptom.** In seed 820093615, one host's syncs take 2.5 s, and the round trip to its site 0.5 s. At the end another host of that site owns an address that it has not adopted. The records around it have been rewritten almost 40 times, by that host and for one of another site.

**Cause.** Not traced. The versions suggest an endless exchange, as in N459. No fix was tried.

**Test.** `TestTransfersEndBesideASlowHost` is an expected failure.
