# N97: a claim was refused before its grant could arrive

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** With 150 ms between sites, a claim was refused after 0.85 s and granted after 0.92 s.

**Cause.** A request during which no peer had been heard from was refused early. An idle fleet is silent, and the first answer to a claim is the grant itself.

**Fix.** A claim is refused early only on a host without any link.

**Alternatives.** The first attempt applied this to every request, and failed `TestIsolatedHostRefusesWithinOneSecond`. An ordinary request does not need it, because a matchmaker answers within one round trip.

**Test.** `TestClaimWaitsForADistantOwner`.

**Cost.** A claim whose owner is unreachable is refused after 1.45 s, not 0.85 s.
