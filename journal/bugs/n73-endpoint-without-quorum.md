# N73: routes do not follow a new address without a quorum

A model acting as a tester found it. A host rebooted with a new address while its site had no quorum. It served, but its peers routed its containers to the old address.

## Cause

Routes used the member table, which only a round changes.

## Fix

A host whose row has another endpoint floods its own every 10 s. Receivers use it for routes until that row changes. Dialing and membership ignore it. A host that has moved back is told by the first peer that links to it, and withdraws the announcement. Using only the endpoints of linked peers was rejected, since most hosts of a large fleet have no link to each other.

## Tests

`TestRoutesFollowANewAddressWithoutAQuorum`.

## Cost

A new message kind, which earlier releases ignore. A peer whose daemon restarts routes to the old address for up to 10 s.
