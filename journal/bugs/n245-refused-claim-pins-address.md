# N245: a refused static request pinned its address later

**Found by.** A model that acted as a tester, on real daemons. The fix of N36 had caused it.

**Symptom.** A host that had been refused static addresses got them in a later refill. In a nearly full block, each ordinary start then waited 0.85 to 1.45 s beside 20 free addresses.

**Cause.** The registration for a pin outlived the refusal.

**Fix.** The owner's refusal cancels it. Both steps run on the event loop, so a later request registers again. A request that times out stays registered, because its grant can still arrive.

**Test.** `TestRefusedClaimPinsNothingAtALaterRefill`.

**Cost.** None.
