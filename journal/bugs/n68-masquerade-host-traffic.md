# N68: masquerading rewrites the host's own traffic

A model acting as a tester found it. On a host whose network is an exclusion, a process lost its source address and port.

## Cause

The rules matched whole blocks.

## Fix

Excluded sources are never translated. Reserved ones are not if the packet has a local socket; a container may have had its address before the reservation.

## Tests

`TestMasqueradeTreatsExcludedAndReservedAddressesAsOtherMachines`, `TestMostReservationsFitOneTransactionAndAreRepaired`.

## Cost

Two set lookups for a connection's first packet.
