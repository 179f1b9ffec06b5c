# N448: a stale source prevented the repair of a lost report

**Fixed.**

**Found by.** The test that a model wrote for the repair of lost reports ([matchmakers-know-all-space.md](../matchmakers-know-all-space.md)). It failed in 3 of 96 simulated runs, with a site of five hosts.

**Symptom.** A start was refused although another site had a free address, whose report was lost.

**Cause.** A matchmaker searched only if it had no source for an order. Here another group counted one address of the recipient itself, from a report whose withdrawal had not been sent. That group refused each order, because it excludes the recipient, and its count stayed. A correct count does the same: the recipient's own pinned address was enough.

**Fix.** Two rules were missing.

- An order whose last source has refused it is as exhausted as one without a source, and starts the same search. The refusal is an explicit answer, so no timeout adds a flood.
- A host that gets totals from a matchmaker to which it does not report withdraws its report again. A stale source also counts as covered, which could hide a missing host.

**Not built.** Clearing the recipient's count at the matchmaker would hide its pinned addresses from other hosts. Starting the search from a request's age would flood under overload.

**Tests.** `TestStaleSourceDoesNotPreventTheRepairOfALostReport` and `TestOwnPinnedAddressDoesNotPreventTheRepairOfALostReport` fail without the first rule, and `TestMatchmakerForgetsAHostWhoseWithdrawalWasLost` without the second.

## With all reports lost

Restoring that case of `TestFloodedQueryFindsSpaceThatNoMatchmakerKnows` showed two further gaps.

- Only reports spread what a flood had found. For 1.5 s after its site's flood, a root with an exhausted order now probes the root that floods, whose result has the same sum.
- A host did not learn that its queued order had found a source, and ordered again. One waiting start took three of the last 15 addresses. The matchmaker now reopens the order in a result.
