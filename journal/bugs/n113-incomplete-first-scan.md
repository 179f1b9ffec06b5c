# N113: an incomplete first scan opens the allocator

A model acting as a tester found it. After a restart whose first scan failed, an address that a container had without an allocation was allocated.

## Cause

`FinishScan` ended the unscanned state after any first scan. Found addresses are not in the log.

## Fix

Only a complete scan ends that state, and a failed scan is repeated after a second.

## Tests

`TestNothingIsAssignedOrGivenAwayUntilAScanIsComplete`, `TestFailedScanIsRepeatedWithoutAGatedAddress`.

## Cost

A daemon that cannot complete any scan makes no new allocation. The fix of N63 keeps containers from causing that.
