# N101: `unreserve` blocks allocations

A model acting as a tester found it. Ending the reservation of a /13 delayed allocations by 0.7 s.

## Cause

`SetPlan` created one entry per address under the allocator's mutex.

## Fix

The returned addresses are one bitmap, which passes as a whole after a later, complete scan. Only those that the scan finds get entries. Snapshots omit the bitmap, because the first scan after a restart covers every free address.

## Tests

`TestUnreservedAddressesPassTogetherAfterALaterScan`.

## Cost

Unreserved addresses have no reuse delay.
