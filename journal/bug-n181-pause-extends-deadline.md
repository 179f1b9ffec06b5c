# N181: a pause delayed a refusal beyond 2 s

**Found by.** A model that acted as a tester of the fix of N92, on real daemons.

**Symptom.** A request that had been read before a pause of 1.5 s was refused after 2.4 s.

**Cause.** The first fix of N92 discounted a gap for all requests, and changed the sums of the test that guarded against this.

**Fix.** The clock and that test are as before. Only the estimate of an unread request's arrival is limited.

**Test.** `TestTheClockOmitsAPauseButNotStarvation`.

**Cost.** None.
