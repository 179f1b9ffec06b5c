# N69: containers cannot reach excluded machines

A model acting as a tester found it. Connections to a machine in an exclusion timed out, although the host could reach it.

## Cause

The rules exempted whole blocks as destinations, and that machine had no route back.

## Fix

Excluded and reserved destinations are masqueraded, unless the packet leaves by a container's veth interface. N189 added bridges for reserved ones.

## Tests

`TestMasqueradeTreatsExcludedAndReservedAddressesAsOtherMachines`.

## Cost

Such a machine now sees the host's address instead of the container's.
