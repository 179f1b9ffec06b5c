# N699: static requests were refused while the owner's site left (partly open)

**Found by.** A model that acted as a tester, on real daemons. 6a547762 has the bug too.

**Symptom.** All six hosts of a site 40 ms away ran `leave` at once. 2 to 23 of 200 requests for their free addresses got `not_ready`, in each of 3 runs. A retry succeeded.

**Cause.** `leave` closes the allocator at once, and a closed host granted nothing until its drain. That waits until rounds have replaced it as a voter, which took 2.2 s in a simulated trace.

**Fix.** A leaving host grants a claim from the start. It still fills no order before its drain.

**What remains.** The tester's script then had one refusal in 3 runs. The table has the simulated refusals of 120 requests, by one-way delay, in 6 to 8 seeds. The two that we read named an owner in the claimant's site, so the drain had just exported that address. We did not trace them further.

| Build | 10 ms | 40 ms | 60 ms | 100 ms | 150 ms |
|---|---|---|---|---|---|
| Before | 0 to 18 | 18 to 26 | 15 to 33 | | |
| The fix | 0 | 0 to 2 | 0 to 1 | 0 to 1 | 0 to 10 |
| Failed attempt: a claim also ignores a stalled export | | 0 to 2 | 0 to 1 | 0 to 1 | |
| Failed attempt: a claim is repeated after 0.2 s instead of 0.6 s | | 0 | 0 to 4 | 0 to 7 | |

**Tests.** `TestStaticRequestsAreServedWhileTheOwnersSiteLeaves`. `TestStaticRequestsAreServedWhileADistantSiteLeaves` is the expected failure.

**Cost.** A leave also waits for the exports of such claims, and a refused leave does not get those addresses back.
