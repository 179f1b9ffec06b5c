# N335: an unused tap gated every release through the API

**Found by.** A model that acted as a tester. The fix of [N320](n320-guest-runs-between-pauses.md) had caused it.

**Symptom.** One unrelated tap was open and had never been up. Every later release stayed gated, until starts got `no_space`.

**Cause.** The guest of a tap that is down may have any address that no scan has found.

**Fix.** A tap that is down is ignored if it has never carried a frame to its guest, and no scan has seen it up. [N310](n310-tap-down.md) describes what that leaves open.

**Test.** `TestTapThatIsDownGatesAddressesOnlyIfItHasCarriedAFrame`.

**Cost.** None. A tap that had been used did the same, which is [N338](n338-down-tap-gates-releases.md).
