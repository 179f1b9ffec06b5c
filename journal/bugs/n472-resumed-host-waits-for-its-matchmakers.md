# N472: a resumed host waits for matchmakers that failed with it (open)

**Found by.** A model that traced the refusals of [`mass-failure`](../overload-at-1800.md#resumed-hosts).

**Symptom.** Simulated: a host resumes from a pause of 10 s with 400 more starts than free addresses. If both of its matchmakers are paused, all 400 are refused. If one is resuming too, they take 1.3 s instead of under 0.76 s.

**Cause.** The host dials no other matchmaker in time. A resuming matchmaker drops its order, which still limits the next ones to 32 addresses.

**Why it is open.** Commit 0dbf0739 fixed both in the simulator, but [real daemons then refused more](../overload-at-1800.md#the-changes-for-resumed-hosts-lost), so we removed it.

**Next.** Measure its two parts separately. We suspect the second, because an order that counts as lost can be filled after all.

**Tests.** Both tests of `refill/resume_test.go` are expected to fail. The second drops the first order itself, because whether that order reaches a matchmaker that is still resuming depends on the seed.
