# N165: a container with many addresses slows every scan

A model acting as a tester found it. With 40,000 addresses in one container, static restarts and `gc` failed.

## Cause

The classifier walked all addresses of a namespace for each address.

## Fix

The classifier that replaced it for N37 decides once per interface.

## Tests

`TestManyAddressesAreClassifiedInLinearTime`.

## Cost

None.
