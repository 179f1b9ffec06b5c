# N284: a static request is refused if only a relay reaches the owner (open)

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has it too.

**Symptom.** Only the link between a host and the owner of a static address is cut. The request gets `no_space`, unless that host has had a message from the owner in the last 5 s.

**Cause.** Without a reverse path, a claim only dials.

**Attempt.** Flooding each repetition, within the fleet's budget, passed the test. It was not kept: the static containers of many dead or cut-off hosts would repeat their claims for as long as the fault lasts, use up that budget, and so delay ordinary searches for space. That effect was not measured. A separate budget for claims is left to try.

**Test.** `TestClaimWithoutARouteReachesItsOwnerThroughARelay` is the expected failure.

**Cost.** None.
