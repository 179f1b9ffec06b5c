# N555: the switch to the tunnel resets NodePort connections

**Found by.** A model acting as a tester, on commit 6a547762.

**Open.** After the switch from `auto` or `bgp` to `vxlan`, every established connection through a NodePort to a pod of another node was reset. New connections worked.

**Cause.** kube-proxy's MASQUERADE ties a flow to its output interface. The kernel deletes the flow when that changes from the uplink to `ringlet0`, and the next packet gets another source port.

**Option, not built.** Translate such flows with SNAT on the uplinks too, as `firewall.buildSourceChain` does in the tunnel. That takes over a translation of kube-proxy in every mode, also on hosts without a tunnel, and helps only connections that start after the upgrade.

**Test.** `TestSwitchToTheTunnelKeepsAMasqueradedConnection` is an expected failure, with iptables rules in place of kube-proxy.
