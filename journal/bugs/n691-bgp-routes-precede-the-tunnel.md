# N691: the switch from BGP to the tunnel cut all traffic between hosts

**Found by.** A model acting as a tester, on real daemons. Commit 6a547762 has it too.

**Symptom.** Hosts with the packaged `bird.conf` followed the manual's steps from `own` to `vxlan`. When BIRD stopped, no container reached another host's. Without `persist`, the stop instead reset each NodePort connection that had opened since the change of the mode.

**Cause.** BIRD's default metric is 32, and Ringlet's is 2049. So BIRD's routes kept precedence, and `persist` left them in the kernel after the router had withdrawn its own. Without it, the routes moved into the tunnel long after the daemon had pinned the masqueraded flows ([N555](n555-tunnel-resets-nodeport-connections.md)). The tests used static routes for BGP, and the chart has its own configuration.

**Fix.** The example has no `persist`. It first also got the chart's metric 4096, which caused [N710](n710-routes-of-the-former-bird-example.md), and FRR's metric is fixed at 20. So in the modes `auto` and `vxlan`, the daemon also keeps the source NAT of a switch for each block that has a route of BIRD or FRR with a lower metric than its own. Such a flow is bound to no interface.

**Not covered.** An operator's copy of the earlier example still leaves its routes behind. The daemon deletes no other program's routes, so the manual's last step is to flush them.

**Tests.** `TestStopOfBGPKeepsAMasqueradedConnectionThatFollowsTheSwitch`, and the last step of `TestRoutingDaemonsAnnounceOwnRoutes`. Both fail without the fix.

**Cost.** During such a switch, the daemon keeps each of those routes' prefixes in memory.
