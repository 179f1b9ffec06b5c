# The source of a pod's pool

**Problem.** The agent copied each namespace's annotation and permitted pools into the network configuration. Nothing knew the copy's age, and all pods shared it. A model that acted as a tester showed six bugs with that root: [N494](bugs/n494-namespace-annotation-stops-every-start.md), [N498](bugs/n498-stale-pool-policy-after-boot.md), [N499](bugs/n499-stale-pool-policy-after-outage.md), [N500](bugs/n500-annotation-ignored-without-pools.md), [N501](bugs/n501-stale-agent-undoes-pool-changes.md) and [N502](bugs/n502-halted-rollback-stops-pool-starts.md).

**Decision.** A cluster with pools reads the API server for each pod. A new pod came from that server moments earlier, so the read adds little to what a start depends on. [The rules](../docs/internals/pools.md#kubernetes) cover a restarting sandbox, and clusters without pools. We built only this design, and rejected the others by reasoning.

| Option | Why not |
|---|---|
| Trust the watch while it is open | A silently dead connection looks open, and bookmarks come once a minute. That suffices only where no pool exists to get wrong. |
| A lease that each node renews every second | 1,800 requests a second, against 670 starts a second at the first user's peak |
| An admission webhook that writes the pool into the pod | A server with certificates on the path of every pod's creation. Multus passes on no annotations, and withdrawn access would not reach existing pods. |
| A list with a field selector, which the old roles permit | A consistent list from the API server's cache can wait 100 ms for etcd's progress. |
| A marker file for "no pools" | It outlasts a killed agent. An ADD that waits for the next daemon would use it. A lock ends with its process. |
| Ask the agent in clusters without pools too | Every start would wait for a second process, and fail while that is paused. |

**Cost.** Medians of 300 ADDs of `ringlet-ipam`, in three runs, alternately with and without `poolsFromAgent`. The node and its control plane shared five cores with other tests, so only the differences mean anything.

| Cluster | Without | With |
|---|---|---|
| No pools: three more system calls | 5.5, 5.7, 5.3 ms | 5.4, 5.4, 5.0 ms |
| Pools, a pod without annotations: one request | 4.3, 4.3, 3.9 ms | 8.8, 8.6, 8.0 ms |
| Pools, an annotated namespace: two concurrent requests | 4.3, 4.3, 4.3 ms | 9.1, 8.9, 8.5 ms |

In an earlier run under more load, the two requests were sequential. One then added 5 to 6 ms and two 9 to 11 ms, and the difference without pools was -0.1 to 0.4 ms. So with pools, a pod's ADD is bound by the API server, and no longer promised within 10 ms.

With pools, a node whose agent lacks the API server starts no new pod, in any namespace. A sandbox's restart then waits up to 1.5 s.

**What remains.** A cluster without pools must not depend on the API server. So a node that cannot ask, or whose watch died silently in the last 25 s, gives a default address to a newly annotated namespace. That ends once its peers report the first pool. If a halted rollback leaves a node with only a pod of 6a547762, as after a reboot, a cluster with pools starts no pod there until the next upgrade ([N612](bugs/n612-earlier-agent-serves-no-pool-policy.md)).
