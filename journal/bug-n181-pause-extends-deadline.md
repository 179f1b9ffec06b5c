# N181: a pause delayed a refusal beyond 2 s

**Found by.** A model that acted as a tester of the fix of N92, on real daemons.

**Symptom.** A request that had been read before a pause of 1.5 s was refused after 2.4 s.

**Cause.** The first fix of N92 discounted a gap for all requests, and changed the sums of the test that guarded against this.

**Fix.** The clock and that test are as before. Only the estimate of an unread request's arrival is limited.

**Test.** `TestTheClockOmitsAPauseButNotStarvation`.

**Cost.** None.

**What remains.** A request that arrives early in a pause of 1.1 to 1.8 s, and is read after it, is refused after up to 2.7 s. The daemon sees exactly the same for one that arrives at the end of the pause, so it must give both the same deadline. To refuse the first within 2 s, it would have to refuse the second after as little as 0.2 s, before its search has asked the fleet. We prefer the late refusal to that needless one. Only a timestamp from the client could separate them. `TestRequestAtTheStartOfAPauseIsRefusedWithinTwoSeconds` is the expected failure.
