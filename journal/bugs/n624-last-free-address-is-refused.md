# N624: a burst misses the fleet's last free address (open)

**Found by.** The simulator, in 100,000 random schedules from seed 820000000 on commit adff3f96. They had 7 violations of liveness, and none of safety. A model read the traces.

**Symptom.** In seed 820071257, a host of a small site allocates only 22 of the 23 unused addresses after the faults have ended. No host is slow.

**Cause.** Not traced. N465 and N619 have the same symptom. No fix was tried.

**Test.** `TestBurstGetsTheLastFreeAddressAfterFaults` is an expected failure.
