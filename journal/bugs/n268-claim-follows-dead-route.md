# N268: a static request was refused because an unrelated host was paused

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has it too.

**Symptom.** A request for a free static address got `no_space` after 1.45 s, although the address's owner was running and reachable.

**Cause.** For 5 s after a message from the owner, a host sends along that message's reverse path. A paused relay on it took the claim and both of its repetitions.

**Fix.** A repetition follows the path once more, expires it, and dials the owner too. Queries repeat through a multicast, and quorum writes through another voter.

**Regression.** The first fix only dialed. A second tester showed refusals where just the direct link was cut, and the first request was lost.

**Tests.** `TestClaimReachesItsOwnerAlthoughARelayIsPaused` and `TestRepeatedClaimStillFollowsTheOnlyRoute`.

**Cost.** One dial for a claim that is unanswered after 0.6 s.
