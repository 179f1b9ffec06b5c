# N309: routes to a peer returned late if its link route was a /32

**Found by.** A model that acted as a tester. Commit a80d4a5 has the bug too.

**Symptom.** A host with one on-link route per peer had its uplink restarted. Its routes to other hosts' containers stayed missing for up to 30 s, and `status` knew of no problem.

**Cause.** The kernel deletes the IPv4 routes of such a link without a message. The daemon reloads when a network's route returns, but its socket filter dropped every route to one address, so that containers do not wake it.

**Fix.** With `install-routes = "all"`, the filter drops only those inside the blocks. A new route to a peer's endpoint causes a reload, in both families.

**Tests.** `TestPeerRoutesReturnWithTheHostRouteToTheirGateway` and `TestHostRoutesAreReportedOnlyOutsideTheBlocks`.

**Cost.** The routed containers of another allocator now wake the daemon.
