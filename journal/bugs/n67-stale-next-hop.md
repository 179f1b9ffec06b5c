# N67: a former IPv6 next hop stays on its host

A model acting as a tester found it. A host changed its IPv4 address, another took the old one, and IPv6 between them broke.

## Cause

The link-local address that derives from the old address was never removed.

## Fix

Each reload removes the next hops whose interface lacks their IPv4 address.

## Tests

`TestNextHopOfAFormerAddressIsRemoved`.

## Cost

Two dumps of addresses per reload in a cluster with IPv6.
