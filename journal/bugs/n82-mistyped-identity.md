# N82: reclaim of a mistyped identity reported success

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** With one wrong digit, the command said that the space had been reclaimed.

**Cause.** Every identity that a member table lacks counts as retired.

**Fix.** An identity whose node ID is within four digits of a member's is refused, and that member is named. For any other unknown identity, the reply says that it was retired earlier or never existed. That still exits with 0, because the command must be safe to repeat.

**Test.** `TestMistypedIdentityIsRefused`.

**Cost.** None.
