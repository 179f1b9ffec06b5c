# N556: IPv6 connections hang after the tunnel is removed

**Found by.** A model acting as a tester, on commit 6a547762.

**Open.** After the last step from `auto` to `bgp`, each IPv6 connection that had entered the tunnel from a node or through a NodePort hung without a reset. IPv4, connections between pods and new connections worked.

**Cause.** `firewall.buildSourceChain` gives those connections a source that derives from the node's IPv4 address, and that only the tunnel routes. Their conntrack entries outlast the tunnel.

**Options, not built.** Use the node's own IPv6 address where it has one, which each peer would have to learn to route its replies. Or delete those flows with the tunnel, which only turns the hang into a reset.

**Test.** `TestRemovalOfTheTunnelKeepsAHostsIPv6Connection` is an expected failure.
