# N340: a restarted host collects free space during a slow descriptor search

**Found by.** A model that acted as a tester of the fix of [N336](n336-refill-during-first-scan.md), on real daemons. It is a regression: a80d4a5 does not have it.

**Symptom.** An idle host with 300,000 or more open descriptors owned 128 to 242 of 256 addresses after its restart, instead of 64. If it was then cut off, its peer refused starts.

**Cause.** The first scan waits only 200 ms for the search, and then ends as complete. Gated addresses no longer count toward the low watermark from then on, but the replayed releases that no scan had seen stay gated until the search ends. Each grant of them causes another order.

**Fix.** Each scan records the replayed releases that still wait for the search. Those that the host owns count toward its low watermark.

Starts still ordered space, and a second tester saw a host with two starts a second collect 249 addresses. From cluster version 4 the log records that a release has passed the gate, and so has had its search. If the host has given such an address away, it now waits only for the first scan. Exempting the owned ones too was undone: it widened [N186](n186-slow-holder-search.md) for an address that was configured again after its pass.

**Test.** `TestIdleHostCollectsNoSpaceDuringASlowDescriptorSearch`. Without the fix, the host owns 224 addresses. `TestStartsCollectNoSpaceDuringASlowDescriptorSearch`, `TestReleaseOfAnOwnedAddressWaitsForTheSearchAfterARestart`, and the mutation `restart-skips-holder-search`.

**Cost.** Until the search succeeds, the host's reserve may consist of gated addresses. A start then waits for a grant, or for the search if the host is cut off.

**Logs from below cluster version 4.** Those record no passes, and this case stayed open for fear that passing such a release could give a duplicate. But that holds only for an address that the host still owns. Any other has had an owner that could allocate it at any time, so a search protects nothing. A replayed release that the host does not own now waits only for the first scan, whatever the log's version. `TestStartsCollectNoSpaceDuringASlowDescriptorSearchAfterAMigration` was the expected failure.
