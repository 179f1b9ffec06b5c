# N510: `drain` dropped the pin of a released static address

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A drained host gave a released static address to a peer. An ordinary start got it while over 240 others were free, and the static container could start nowhere. `leave`, `reclaim` and `recover` did the same in the simulator.

**Cause.** The pin was only in its owner's log, and ended with the ownership.

**Fix.** The ring's record carries the pin, through grants, exports, refused grants and takeovers. [Pins travel in the ring](../pins.md) has the options and the cost.

**Tests.** `TestPinFollowsItsAddressToTheNextOwner` covers the five ways, and drops every grant message. The mutations `transfer-drops-pin` and `takeover-drops-pin` each fail it. `TestRingDropsAPinThatHasEndedOrExpired` and `TestNoRecordIsPinnedBeforeTheRaiseToVersion6` check when there is no mark.

**Expected failure.** Below cluster version 6 no record carries a pin, which `TestPinFollowsItsAddressBelowVersion6` shows.
