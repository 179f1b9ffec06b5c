# N224: one address that a tun interface has many times slows the scan

A model acting as a tester found it. With 10,000 copies, an unrelated static container could not restart.

## Cause

The fix of N184 visited all holders of an address for each holder.

## Fix

The scan computes that result once per address.

## Tests

`TestRepeatedAddressOfATapIsClassifiedInLinearTime`.
