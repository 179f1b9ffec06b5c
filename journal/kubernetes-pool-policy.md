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

**Cost.** Medians of 300 ADDs of `ringlet-ipam`, in three runs, alternately with and without `poolsFromAgent`. The node and its control plane shared five overloaded cores with other clusters, so only the differences mean anything.

| Cluster | Without | With |
|---|---|---|
| No pools | 6.7, 6.0, 8.2 ms | 7.0, 5.9, 8.6 ms: three more system calls |
| Pools, a pod without annotations: one request | 6.5, 5.9, 7.0 ms | 12.1, 11.3, 13.1 ms |
| Pools, an annotated namespace: two requests | 6.0, 6.8, 6.6 ms | 15.6, 17.4, 16.0 ms |

With pools, a node whose agent lacks the API server starts no new pod, in any namespace. A sandbox's restart then waits up to 1.5 s.

**What remains.** A cluster without pools must not depend on the API server. So a node that cannot ask, or whose watch died silently in the last 25 s, gives a default address to a newly annotated namespace. That ends once its peers report the first pool. If a halted rollback leaves a node with only a pod of 6a547762, as after a reboot, a cluster with pools starts no pod there until the next upgrade.
