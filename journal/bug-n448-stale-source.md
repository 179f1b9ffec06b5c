# N448: a stale source prevents the repair of a lost report (open)

**Found by.** The test that a model wrote for the repair of lost reports ([matchmakers-know-all-space.md](matchmakers-know-all-space.md)). It failed in 3 of 96 simulated runs, with a site of five hosts.

**Symptom.** A start is refused although another site has a free address, whose report was lost.

**Cause.** In the traced run, the host reported to a third matchmaker while its links were being opened, and never withdrew that report. We infer that `reporter.updateRecipients` skipped the withdrawal because the host had no lasting link just then, while the matchmaker kept one. A later result left that source with a `LastResortCount` of 1. The host's own last-resort orders then go to that group, which excludes the recipient and refuses. So the host's matchmaker always has a source, and never floods. Any other host's order would correct the stale count.

**Options, not tried.** Withdraw on the next link to a former recipient. Or exclude a group for the rest of a request once it has answered "exhausted". Clearing the recipient's count at the matchmaker would hide its pinned addresses.

**Test.** `TestStaleSourceDoesNotPreventTheRepairOfALostReport` is the expected failure.
