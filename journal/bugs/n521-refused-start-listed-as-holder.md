# N521: a refused start was listed as a holder

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** A start was refused with `storage_failed` on a hung disk. The history listed it as the holder of an address for 2 s.

**Cause.** The allocator recorded the event when it chose the address, and the rollback as a release.

**Fix.** The event is recorded with the first reply that reports the allocation, and an unreported allocation has none. An event that cancels the period was rejected: a search or a crash between the two would still show the holder. The daemon's `allocated` and `released` lines follow the same rule.

**Cost.** The reply is written under the allocator's mutex, as it already was under that of the rollbacks. See [the measurements](../history-proof.md#measured).

**Test.** `TestOnlyAReportedAllocationHasEvents`.
