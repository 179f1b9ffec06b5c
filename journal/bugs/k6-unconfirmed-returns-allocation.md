# K6: an unconfirmed host returned an old image's allocation

**Found by.** Models that wrote and reviewed the code; the documents listed it as a limit.

**Symptom.** A day-old snapshot booted cut off, and answered a repeated request with an address that a peer held.

**Cause.** The request path checked only for `verifying`, and the allocator answers a repeated request in every mode.

**Fix.** Allocations and lookups are refused with `not_ready` while the host is `unconfirmed`. The allocations are kept, and releases still work.

**Test.** `TestLongDowntimeBlocksEveryAllocationUntilTheConfirmation`. It replaces `TestLongDowntimeBlocksOnlyNewAllocations`, which required the bug.

**Cost.** After over 10 minutes of downtime in a split, a host's containers wait for a peer or for `confirm-state`. Garbage collection and CNI's GC fail until then too.
