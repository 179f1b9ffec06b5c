# N449: two unused addresses could not be allocated after faults

**Fixed.**

**Found by.** One of 100,000 campaign seeds, 74072122, on commit 3e89f67f. After all faults had ended, `a-0` allocated only 1 of the 3 unused addresses.

**Cause.** It was not [N448](n448-stale-source.md), as we had guessed, and no message was lost. The recipient and the donor were in two spokes at cluster version 4, where spokes exchange no sums, so only a flood could find the addresses. They had been released 0.1 s before the requests. A donor answered a flood only after it had had space for 800 ms, because matchmaking would have moved it sooner. So the third flood got the first answer, and the two exports ended after the deadline.

**Fix.** That wait applies only if the donor's totals name the searching host's site. Otherwise no matchmaker connects the two, and the donor answers the first flood.

**Test.** `TestAddressesJustReleasedInAnotherSpokeAreFoundByTheFirstFlood` replaces the replay of the seed, and fails without the fix.
