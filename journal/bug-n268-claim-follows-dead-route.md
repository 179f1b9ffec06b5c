# N268: a static request was refused because an unrelated host was paused

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has it too.

**Symptom.** A request for a free static address got `no_space` after 1.45 s, although the address's owner was running and reachable.

**Cause.** For 5 s after a message from the owner, a host sends along that message's reverse path. A paused relay on it took the claim and both of its repetitions.

**Fix.** A repetition expires the path, and so dials the owner. A search for space already did that. Queries repeat through a multicast, and quorum writes through another voter.

**Test.** `TestClaimReachesItsOwnerAlthoughARelayIsPaused`.

**Cost.** One dial for a claim that is unanswered after 0.6 s.
