# N633: two bursts take a pinned address although a distant site has others

**Found by.** A model, in the simulator, when a [change of timing](../order-to-grant.md) made one seed of `TestBurstLeavesPinnedAddressesWhileADistantSiteHasOthers` fail.

**Symptom.** Two hosts of a site need all of its free addresses at once, and half of those of a site behind a round trip of 0.4 to 1 s. A start then gets a pinned address, so its former holder cannot restart with it. That took 1 of 64 seeds before the change, and 2 of 64 after it. One burst alone never did.

**Cause.** A matchmaker spares the pins while it awaits another site's answer, but any message ended that wait. In all four traces the other site had answered "accepted" or "partly settled", and its export was still on its way to the first host. No count had those addresses, so the second host's last resort found only pins.

**Fix.** The wait lasts until each order to another site is settled, or for 3 s.

**Test.** `TestTwoBurstsLeavePinnedAddressesOnEverySeed`, on 100 seeds. Of 300 seeds, 4 failed before and none after.

**Cost.** While an export is on its way to the site, a start that only a pin could serve is refused instead.
