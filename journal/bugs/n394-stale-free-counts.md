# N394: a host without a matchmaker kept the free counts from before a split

**Found by.** CI, where `TestStatusFailsWithoutSpaceOnTheSmallSideOfASplit` failed once. It then failed in 3 of 60 runs. A model traced it.

**Symptom.** For the whole split, `ringlet status` and `ringlet_site_free_addresses` showed the earlier counts as current. CNI STATUS decides by those counts, so [N169](n169-status-in-split.md) remained for such a host.

**Cause.** A host kept only the last totals that it had received, from any matchmaker. Nothing replaced them if the split separated it from every matchmaker, or if a lost matchmaker had been the last to send.

**Fix.** A host keeps each matchmaker's totals, and reports those of the first one that it still has a link to. Without one, the counts are unknown. The size of its orders still follows the last totals, so no message or schedule changes.

**Failed attempt.** Reporting the last totals while any matchmaker has a link left the second case, which 3 of 200 seeds showed.

**Test.** `TestFreeCountsAreMissingOnTheSmallSideOfEverySplit` isolates every pair of five hosts. It failed on each of three seeds without the fix, and passed on 400 with it. The test that found the bug is unchanged, and passed 240 runs.

**Cost.** One small table for each matchmaker that a host has reported to.
