# N602: the replaced disk allocated after a rollback on a full root disk

**Found by.** A model that acted as a tester of the fixes for N481 to N486, on the executables.

**Symptom.** The daemon moved its state to a new disk, and was killed before its first local entry. The host was rolled back to 6a547762 with a full root disk, and allocated. A cut-off boot with the first disk then lost 3 allocations and reissued their addresses.

**Cause.** The record stayed pending, because 6a547762 acknowledges changes although it cannot write the record (N486). A pending record let the host return to the previous copy, and after a short downtime it served from that without a peer. It is the remainder of N316.

**A wrong argument.** The boot sees the same bytes as after a temporary mount and a crash, after which the host must start without an operator ([N195](n195-temporary-mount.md)). We concluded that no fix exists. But that host needs only to start without an operator, not without its peers, and they know its change count.

**Fix.** A return to the previous copy counts as a long downtime, so the host returns no address until its peers have confirmed it. If they know of later changes, it joins as a new host. The file that records this precedes the update of the location record.

The boot may also run 6a547762, which has no such rule. So a pending record is written with `is_adopted`, for which that release refuses a return, and with `auto`, for which this one ignores that flag.

**What it does not do.** The allocations on the new disk do not come back: the machine has booted without that disk. Changes that no peer has learned of are [K4](k4-unseen-grant.md).

**Tests.** `TestReplacedDiskNeedsAConfirmationAfterAnOlderReleaseHasUsedTheNewOne`, `TestPreviousDiskAllocatesNothingUntilAConfirmation` on a daemon, `TestPreviousReleaseRefusesAReturnFromAPendingCopy`, and the mutation `return-needs-no-confirmation`. The tester's script passes.

**Cost.** After a temporary mount without any local entry, a host that boots cut off stays `unconfirmed`. After a rollback, that boot needs `adopt-state`. The record has 11 more bytes while it is pending.
