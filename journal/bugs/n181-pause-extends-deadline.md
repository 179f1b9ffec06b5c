# N181: a pause delayed a refusal beyond 2 s (partly open)

**Found by.** A model that acted as a tester of the fix of N92, on real daemons.

**Symptom.** A request that had been read before a pause of 1.5 s was refused after 2.4 s.

**Cause.** The first fix of N92 discounted a gap for all requests, and changed the sums of the test that guarded against this.

**Fix.** The clock and that test are as before. Only the estimate of an unread request's arrival is limited.

**An idle daemon.** A model that fixed bugs found a second cause by reading the code. The clock noticed a gap only while requests ran, so an idle daemon refused after 2.25 s if it had been paused for 0.8 s. An idle server now reads its clock every 400 ms, and takes a late reading for a late probe.

**Test.** `TestTheClockOmitsAPauseButNotStarvation`, `TestIdleServerCountsAShortPauseTowardTheDeadline` and `TestRefusalAfterAShortPauseOfAnIdleDaemonArrivesWithinTwoSeconds`.

**Cost.** Each listener of an idle daemon wakes 2.5 times a second. After a pause of an idle daemon, a request has as little as 0.85 s for a grant, as on a busy one.

**Failed attempt.** The limit on an unread request's age was raised until each refusal came within 1.85 s of the pause's start. Nine real daemons then got 219 starts on one host, 50 ms before the end of its pause. Of those, 50 needed another site. Each cell has the refusals of three runs; without the change, there were none.

| One-way delay between sites | Pause of 1.3 s | 1.5 s | 1.7 s |
|---|---|---|---|
| 30 ms | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 100 ms | 0, 0, 0 | 0, 0, 4 | 50, 50, 50 |

Those starts were refused after 0.2 to 0.4 s, beside free addresses. That is [N92](n92-short-pause.md) again.

**With the client's send time.** Ringlet's own clients now state it. A shorter deadline alone would repeat the failed attempt, so the request keeps its deadline, and gains a second one, 1.9 s after it was sent. That one needs an explicit reason: the host reaches no peer, or a matchmaker that covers every active host has found no address for a last resort. The last resort starts earlier by the same amount. `TestRequestWithItsSendTimeIsRefusedWithinTwoSecondsDespiteAPause` runs both reasons on real daemons, and `TestRequestIsRefusedBeforeItsDeadlineOnlyIfTheWholeFleetIsFull` shows that a slow export is still awaited.

**What remains.** The refusal is still late if an active host is missing, if the request is a claim whose owner is silent, or if the client states no send time. Such a request that arrives early in a pause of 1.1 to 1.8 s, and is read after it, is refused after up to 2.7 s. A longer pause does not count toward the deadline at all. Without a send time, the daemon sees exactly the same for one that arrives at the end of the pause, so it must give both the same deadline. To refuse the first within 2 s, it would have to refuse the second after as little as 0.2 s, before its search has asked the fleet. We prefer the late refusal to that needless one. `TestRequestAtTheStartOfAPauseIsRefusedWithinTwoSeconds` is the expected failure.
