# N556: IPv6 connections hung after the tunnel was removed

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** After the last step from `auto` to `bgp`, each IPv6 connection that had entered the tunnel from a node or through a NodePort hung without a reset.

**Cause.** Those connections have a source that derives from the node's IPv4 address, and that only the tunnel routes.

**Fix.** A host keeps its tunnel, with its guards and repairs, while it tracks an established connection with such an address. [The design](../mode-switch.md) has the options and the cost.

**Tests.** `TestRemovalOfTheTunnelKeepsAHostsIPv6Connection` and `TestNetworkMatrix`.
