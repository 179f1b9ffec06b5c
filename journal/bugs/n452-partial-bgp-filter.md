# N452: health stays green if a router rejects only some routes (narrowed)

**Found by.** A model that acted as an operator, with `import none` on the router.

**Symptom.** The sessions are established, pods are unreachable, and `status`, `check` and `ringlet_routes_failed` report nothing.

**Cause.** BGP does not tell a speaker that its route was rejected.

**Fix.** A host that has a neighbor, and has learned no route of a family, reports a routing problem.

**Second fix.** Each daemon asks BIRD for a route to the shortest and the longest CIDR of each neighbor, in each family, and reports one that three polls in a row have lacked. Comparing the whole ring would cost each host more as the fleet grows, and raise false alarms in each split. A neighbor is reachable, and every host is the neighbor of others, so they notice a filter that rejects one host or a range of lengths.

**Tests.** `TestLastingLackOfANeighborsRouteIsAProblem`, and the step "filter that rejects the nodes' routes" of `TestChartConnectsRoutedSitesWithBGP`.

**Cost.** With `bgp-socket`, one scan of the ring and up to four commands per neighbor every 5 s. A host without a session now also fails `check` on its neighbors.

**Still open.** Behind a default route or an aggregate, BIRD's tables are the same whether or not the router has rejected a route, so only a probe can tell: `ringlet check --connectivity`. The expected failure is `TestRejectedRouteBehindADefaultRouteIsAProblem`.
