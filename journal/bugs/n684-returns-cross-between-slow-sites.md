# N684: beside a slow disk, two sites returned fragments to each other for minutes

**Found by.** The campaign, in 1 of 100,000 schedules (seeds 920038912 and 940022183). A model read the traces. It was not run on real daemons.

**Symptom.** Two sites have one host each, and one of those has a slow disk. In the idle cluster, an export was still in flight at each of the operator's 12 visits. The returns ended after about 195 s.

**Cause.** We first blamed only returns that cross. The traces showed mostly truncated ones. An export that takes over 2.5 s always counts as stalled, so only its trial batch of one or two addresses was written. A range of 8 addresses thus needed 8 rounds of 11 s. Each remainder was a new fragment, which `mayReturn` allowed. Some trial batches also cut a range in two, which the other host then returned, and those returns crossed.

**Fix.** After a return to another site has taken over 1 s, the host makes no more of those until its containers change. That is the spread of the hosts' rounds, beyond which returns can cross.

**Not built.** Letting only the higher node return would have left the truncation. Returning only fragments that fit a trial batch would have ended all large returns of an idle site.

**Test.** `TestIdleHostMakesNoFurtherReturnAfterASlowExport` counts 1 return, and 23 without the fix. Both seeds pass, and `TestReturnsBetweenSlowSitesEnd` replays the first.

**Cost.** An idle host whose return has met a split or a slow disk keeps its other fragments of other sites' ranges until one of its containers starts or ends. They stay usable.
