# N499: nodes ignored a new annotation for 90 s after an outage of the API server

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** Three of four pods that were created 5 s after the annotation ran with default addresses.

**Cause.** The informers back off for up to a minute, twice, and nothing marked their cache as outdated meanwhile.

**Fix.** As for [N498](n498-stale-pool-policy-after-boot.md). A cluster without pools trusts its view only while the watch is open, and TCP keep-alive ends a silently dead watch after 25 s instead of minutes.

**Test.** `TestStartFollowsTheAPIServerInsteadOfAStaleWatch` and `TestFirstPoolAppliesBeforeTheWatchReturns`. The tester's script waited for the annotation to appear in the network configuration, so it was rerun without that wait, and without its 5 s of delay.

**Cost.** See [the policy's source](../kubernetes-pool-policy.md).
