# N555: the switch to the tunnel reset NodePort connections

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** After the switch from `auto` or `bgp` to `vxlan`, every established connection through a NodePort to a pod of another node was reset.

**Cause.** kube-proxy's MASQUERADE ties a flow to its output interface. The kernel deletes the flow when that changes from the uplink to `ringlet0`, and the next packet gets another source port.

**Fix.** Before its first routes move into the tunnel, the daemon replaces each such conntrack entry by a copy with the same translations and no interface. [The design](../mode-switch.md) has the options and the cost.

**Tests.** `TestSwitchToTheTunnelKeepsAMasqueradedConnection`, with busy connections, and `TestNetworkMatrix`.

**Remainder.** A UDP datagram that arrives between the deletion and the creation starts a flow with another source port. It is delivered, but a server that identifies its clients by their ports sees a new one. The two requests take 13 to 16 µs, and a test cannot stop the kernel between them, so there is no expected failure.
