# N710: the new example for BIRD left the former one's routes in the kernel

**Found by.** A model acting as a tester, on real daemons. It is a regression of [N691](n691-bgp-routes-precede-the-tunnel.md)'s fix.

**Symptom.** A host replaced the `bird.conf` of commit 6a547762 with the packaged one. The earlier routes stayed until a reboot. When one of their CIDRs moved to this host, its containers on a bridge were unreachable.

**Cause.** The former `persist` kept the routes of metric 32 when BIRD stopped. BIRD deletes only routes of its own metric, which N691's fix had changed to 4096.

**Fix.** The example has the default metric again, and still no `persist`. N691's other half, for FRR's fixed metric, already keeps connections through the stop of BIRD. The tester's scripts of N691 pass with `vxlan` and `auto`.

**Test.** `TestRoutingDaemonsAnnounceOwnRoutes` starts BIRD beside such a route. It fails without the fix.

**Cost.** At a switch to the tunnel, traffic follows BIRD's routes until BIRD stops, as it does with FRR.
