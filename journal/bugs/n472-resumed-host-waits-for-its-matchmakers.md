# N472: a resumed host waits for matchmakers that failed with it (partly fixed)

**Found by.** A model that traced the refusals of [`mass-failure`](../overload-at-1800.md#resumed-hosts).

**Symptom.** Simulated: a host resumes from a pause of 10 s with 400 more starts than free addresses. If both of its matchmakers are paused, all 400 are refused. If one is resuming too, they take 1.3 s instead of under 0.76 s.

**Cause.** The host dials no other matchmaker in time. A resuming matchmaker drops its order, which still limits the next ones to 32 addresses.

**Failed attempt.** Commit 0dbf0739 fixed both in the simulator, but [real daemons then refused more](../overload-at-1800.md#the-changes-for-resumed-hosts-lost). It repeated the whole order after a timeout.

**Fix.** The host probes four matchmakers, and orders once, from the first that answers. One that is resuming, suspended or unverified does not answer. [The design](../first-grant-after-a-pause.md) has the measurements and the costs.

**What remains.** Nothing is refused, but the probe adds a round trip. With 190 ms per hop the second case takes 0.83 s. The fix also caused [N693](n693-dropped-order-limits-the-next.md).

**Tests.** `TestResumedHostIsServedAlthoughBothOfItsMatchmakersArePaused` and `TestResumedHostOrdersOnceOnASaturatedFleet`. `TestOrderThatAResumingMatchmakerDropsDoesNotReduceTheNext` is still expected to fail.
