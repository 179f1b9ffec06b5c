# N381: scans and snapshots paused requests after many releases

**Found by.** A model that timed the fix of [N344](n344-work-per-running-container.md).

**Symptom.** With 64 callers that allocate and release as fast as they can, 0.27% to 0.44% of the allocations took over 10 ms, and the slowest 14 to 20 ms. Commit a80d4a5 had none over 9 ms.

**Cause.** About 20,000 releases then wait for a scan. Since the fixes for virtual machines, a scan's ticket and a snapshot list each release without a namespace. Both did so in one hold of the allocator's mutex, for 2 to 8 ms on a busy machine. The snapshot also grew its list there, which allocated 600 bytes per address.

**Fix.** `BeginScan` lets requests run after each 128 entries, and includes their releases. If one has removed or replaced an entry, it starts again without a break, so the ticket still describes one instant. A snapshot and `FinishScan` allocate their lists before they take the mutex. A snapshot's capture then took at most 1.6 ms.

**Tests.** `TestRequestsRunDuringBeginScanAndItsTicketDescribesOneInstant` and `TestSnapshotReservesMemoryForGatedAddressesBeforeItsCut`.

**Cost.** None. Such a snapshot is still over a megabyte larger than that of a80d4a5, and its memory starts a garbage collection.

**Second fix.** A snapshot copied every gated release in one hold of the mutex. It now lets requests run after each 128. A request that removes or replaces a record first hands it to the running capture, which ignores records that are newer than its cut and drops duplicates at the end. So the copy matches its position in the log, which the attempt below lacked. `TestRequestsRunWhileASnapshotCopiesGatedAddresses` was the expected failure, and `TestSnapshotHasTheReleasesOfItsCutDespiteLaterRequests` checks the cut. The allocations and the former holders are still copied in one hold.

**Failed attempt.** The snapshot let requests run after each 128 entries. That passed the test, but the copy no longer matched its position in the log: 100 claims during it removed 100 of 8,192 releases. If power failed before those claims were saved, the gate would lack those releases' namespaces. That risks a duplicate to save under 2 ms, so it was not committed.
