# N678: the switch to the tunnel reset masqueraded connections to a member's own address

**Found by.** A tester (a model), on real daemons, in 2 of 2 runs.

**Symptom.** With `masquerade = false` and another program's masquerading with random ports, the switch from `auto` to `vxlan` reset a container's connection to another host's address.

**Cause.** That of [N555](n555-tunnel-resets-nodeport-connections.md). Its fix covered the routes to peers' CIDRs, but the routes of table 83 move into the tunnel too, and earlier.

**Fix.** The first update of either table goes through `moveRoutes`, which pins the flows whose route moves.

**Test.** `TestSwitchToTheTunnelKeepsAMasqueradedConnectionToAMember`.

**Cost.** A start that moves routes of table 83 reads the conntrack table once more, and writes the tunnel's nftables table twice more. This was not timed.
