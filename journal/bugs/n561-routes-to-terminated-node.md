# N561: routers kept the routes of a terminated node

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A node shut down in order and was reported terminated. Its replicas ran on another node after 19 s, but the router kept the old routes beside the new ones for 120 s, and clients lost every packet for 101 s.

**Cause.** `Speaker.Run` killed BIRD at each stop unless its DaemonSet was gone, so the router saw a graceful restart.

**Fix.** A replacement begins with the deletion of the pod's object, and a shutdown deletes none. So a signalled pod reads its own object, and keeps the routes only if that is deleted and the Node exists. It retries each failure for 5 s, as [N496](n496-denial-counts-as-deleted-daemonset.md) has shown to be necessary. After that, the statuses 403 and 429 count as a deletion, because a rollback removes the permission and a large rollout can be throttled.

| Rejected | Why |
|---|---|
| Withdraw if the Node is tainted or shutting down | A shutdown without the kubelet's graceful shutdown changes no object. |
| Keep the routes if the API server does not answer | A deletion has just come from that server, while a shutdown needs none. Keeping them wrongly loses 2 minutes of traffic, and withdrawing them wrongly a few seconds. |
| A MED that prefers the later owner | It does not help if the old route is more specific. |
| Hold reclaimed addresses for the restart time | It delays the replicas as long. |

A node that loses power closes no connection, so the routers drop its routes after `routing.bgp.holdTimeSeconds`, as for any BGP speaker.

**Test.** `TestRouterKeepsTheRoutesOnlyForAReplacedPod`. The step "graceful restart" of `TestChartConnectsRoutedSitesWithBGP` shows that a rollout still loses no packet.

**Cost.** The pod may get pods of its namespace. A node's pods are unreachable until its next BIRD has a session if you stop the container by hand, if you force the pod's deletion and its token is already invalid, or if the API server fails for the 5 s after a deletion.
