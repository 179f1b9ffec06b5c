# N688: an outdated offer of a pool's addresses never ended, and blocked a last resort

**Found by.** The campaign, in 1 of 300,000 schedules (seed 950107402). A model read the trace. It was not run on real daemons.

**Symptom.** In a healed cluster, a host got only 15 of a pool's 16 unused addresses. The last one was pinned on another host of its site.

**Cause.** A delayed report reached a matchmaker of another site after its sender had given up those addresses, and closed its market of the pool. A host corrects such a source when it gets totals from that matchmaker, but one without a market dropped all of the pool's messages. So the offer stayed for minutes. The order for it got no answer either. The requester therefore awaited an export until its deadline, and [took no pinned address](n588-last-resort-overtakes-export.md).

**Fix.** A host without a market withdraws its report when it gets totals, and refuses an order to it as a donor.

**Test.** `TestOutdatedReportOfAHostWithoutAMarketBlocksNoLastResort` has one case for each of the two. Without the fix, one counts 7 free addresses instead of 1, and the other's start is refused.

**Cost.** One message for each of those. A host on commit 6a547762 still answers neither.
