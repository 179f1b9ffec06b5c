# N465: a depot's burst for every free address misses the last one

**Found by.** A model, in the simulator, when a [change of timing](../mass-join.md#rejected) made `TestDepotTakesAddressesFromOtherDepots` fail.

**Symptom.** One host on a link of 512 kbit/s gets 2,044 starts at once, which need every free address of 13 hosts in 7 sites. In 2 of 150 seeds, the last start was refused after 1.45 s, and a retry succeeded within 60 ms. Commit 9bce0b70 fails on the same seeds.

**Cause.** The last addresses arrive one or two at a time, about 50 to 130 ms apart, and a typical run already needs 1.1 s. Our guess is that each donor withholds a part of what it has left, so that each further part costs another export.

**Since [the changes to orders](../order-to-grant.md),** the burst takes 1.01 s instead of 1.10 s at the median, and none of 1,000 seeds refuses at a round trip of 50 ms. That is only a margin: at 80 ms the fifth seed does, so the test now uses that.

**Next.** Let a donor withhold nothing from an order whose requests have waited for over half of their deadline.

**Test.** `TestBurstOnADepotGetsEveryFreeAddress`, an expected failure that searches for a failing seed.
