# N655: a deadline counted the time in which the host waited for a processor

**Found by.** A model that traced the refusals of `mass-failure`, which were filed under [K17](k17-refusals-under-overload.md).

**Symptom.** Resumed hosts refused hundreds of queued starts beside thousands of free addresses. Most errors said that the event loop was late.

**Cause.** The daemon got about 4% of a core. Its order had been accepted within 0.4 s, and its grants often lay unread in its socket, when 1.5 s had passed.

**Fix.** Such a request waits on, unless the host knows that it lacks a donor. [The design](../starved-deadline.md) has the traces, the failed attempts and the costs.

**Tests.** `TestOnlyAStarvedHostWaitsForAGrantBeyondItsDeadline`, `TestStarvedHostWithoutADonorRefusesOnTime`, `TestRequestThatOutlastsItsDeadlineKeepsTimeForItsSync`, `TestRequestThatTheEventLoopHasNotSeenOutlastsItsDeadline`, `TestStarvedHostAsksACallerWithASendTimeToRepeatItsRequest`, `TestAddRepeatsARequestWhoseGrantIsPending` and `TestAllocationIsRepeatedOnlyWhileItsGrantIsPending`.

**A data race in the fix.** After a timeout, the caller read the queued request while the event loop wrote its callback. The race detector found it in `TestARequestOutlastsAPauseOfItsHost`. The loop now writes a copy.
