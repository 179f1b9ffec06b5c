# N633: two bursts take a pinned address although a distant site has others

**Found by.** A model, in the simulator, when a [change of timing](../order-to-grant.md) made one seed of `TestBurstLeavesPinnedAddressesWhileADistantSiteHasOthers` fail.

**Symptom.** Two hosts of a site need all of its free addresses at once, and half of those of a site behind a round trip of 0.4 to 1 s. A start then gets a pinned address, so its former holder cannot restart with it. That took 1 of 64 seeds before the change, and 2 of 64 after it. One burst alone never did.

**Cause.** Not traced. A guess: the other site's count is debited by the first host's order, so the second host's last resort finds no source, and no export of its own is pending.

**Test.** `TestTwoBurstsLeavePinnedAddressesOnEverySeed`, an expected failure that searches for a failing seed.
