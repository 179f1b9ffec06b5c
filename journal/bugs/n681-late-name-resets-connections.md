# N681: the switch from `own` to `vxlan` reset NodePort connections if hosts advertise names

**Found by.** A tester (a model), on real daemons, in 2 of 2 runs.

**Symptom.** With a name server that takes 20 ms or more, the documented switch reset established connections through a NodePort.

**Cause.** The fix of [N555](n555-tunnel-resets-nodeport-connections.md) pinned flows only in a daemon's first update of the routes. No name has resolved by then, and after `own` no earlier route supplies a gateway.

**Fix.** An update also pins flows if it brings the first address of a name that the first update has looked up (`startupState`).

**Rejected.** Pinning in every update that adds a route to the tunnel. Each grant would then read the conntrack table and rewrite the tunnel's rules.

**Test.** `TestSwitchToTheTunnelKeepsAMasqueradedConnectionIfANameResolvesLate`.

**Cost.** After a boot or a switch, each batch of resolved names costs what the first update does: one read of the conntrack table and two writes of the tunnel's nftables table, for each of the two routing tables. This was not timed in a large fleet.
