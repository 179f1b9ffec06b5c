# N225: check passes when a tap and a veth container have one address

A model acting as a tester found it. It is open.

## Cause

The scan takes a tap with the address of another interface for pasta's copy.

## Fix

None was built. Without that rule, pasta in the host's user namespace would fail `check`. Identifying the process that has the tap open is left to try.

## Tests

`TestScanReportsOneAddressOnATapAndAVethInterface` is expected to fail.
