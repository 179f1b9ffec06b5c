# N452: health stays green if a router rejects only some routes (narrowed)

**Found by.** A model that acted as an operator, with `import none` on the router.

**Symptom.** The sessions are established, pods are unreachable, and `status`, `check` and `ringlet_routes_failed` report nothing.

**Cause.** BGP does not tell a speaker that its route was rejected.

**Fix.** A host that has a neighbor, and has learned no route of a family, reports a routing problem.

**Test.** The step "filter that rejects the nodes' routes" of `TestChartConnectsRoutedSitesWithBGP`, which ends with the expected failure.

**Still open.** One learned route suffices, and so does a default route. So a filter that rejects one node or one prefix length shows only in `ringlet check --connectivity`. Comparing BIRD's table with the ring would find the first kind, at a cost per host that grows with the fleet, and with false alarms after each grant and in each split. Behind a default route, only a probe can tell.
