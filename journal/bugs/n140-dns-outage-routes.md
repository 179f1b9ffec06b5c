# N140: a moved address deletes a peer's routes during a DNS outage

A model acting as a tester found it. After a restart without DNS, one transfer deleted the route to a whole CIDR.

## Cause

Only installed routes inside each new CIDR were kept.

## Fix

For each unresolved endpoint, the installer remembers the gateway to which most of its addresses were routed. That gateway stands in until the name resolves.

## Tests

`TestRoutesOfAnUnresolvedNameFollowItsAddresses`.

## Cost

None.
