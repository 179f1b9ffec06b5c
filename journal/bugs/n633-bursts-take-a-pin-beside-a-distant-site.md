# N633: two bursts take a pinned address although a distant site has others

**Found by.** A model, in the simulator, when a [change of timing](../order-to-grant.md) made one seed of `TestBurstLeavesPinnedAddressesWhileADistantSiteHasOthers` fail.

**Symptom.** Two hosts of a site need all of its free addresses at once, and half of those of a site behind a round trip of 0.4 to 1 s. A start then gets a pinned address, so its former holder cannot restart with it. That took 1 of 64 seeds before the change, and 2 of 64 after it. One burst alone never did.

**Cause.** A matchmaker spares the pins while it awaits another site's answer, but any message ended that wait. In all four traces the other site had answered "accepted" or "partly settled", and its export was still on its way to the first host. No count had those addresses, so the second host's last resort found only pins.

**Failed attempt.** Waiting until each order was settled passed 300 seeds, which was luck: after another change of timing, 10 of 1,000 failed. Those showed three more ways to the same wrong conclusion.

**Fix.** A matchmaker now knows of the unpinned addresses that its counts lack:

- The wait lasts until each order to another site is settled and its recipient has had 150 ms to report, or for 3 s.
- A root tells the site's other roots that it waits, so their last resorts spare the pins too.
- Reports count the pinned addresses separately, and a last resort takes all others first. It had drawn among all, so a pin could precede the surplus that another host had just received.
- A last resort that another site refuses late says that the pins were spared. Its recipient had otherwise taken its own pin at the deadline: the last 5 of the 1,000 seeds.

**Test.** `TestTwoBurstsLeavePinnedAddressesOnEverySeed`, on 100 seeds, which fail without the fix. None of 1,000 fails.

**Cost.** While an export is on its way to the site, a start that only a pin could serve is refused instead. Two optional fields in reports.
