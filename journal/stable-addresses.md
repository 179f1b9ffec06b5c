# Addresses that follow a StatefulSet

All replicas share one template, so `ringlet/address` served only one of them. The options were compared by reasoning.

| Option | Result |
|---|---|
| A controller that stores each replica's address in Kubernetes | Users choose no range. But a start then needs the API server, and the bindings need a clean-up. |
| A gossiped table of bindings | In a split one replica can get two addresses, and entries need tombstones. |
| Derive the address from the ordinal (chosen) | A parser in the plugin, and no state. The claim that follows is that of any static address. |

The ordinal comes from `K8S_POD_NAME`, because the runtime does not pass the label with the pod's index. A CIDR counts from its first address: it is a part of a block, and has no network or broadcast address of its own. A CIDR with host bits is refused, since either reading would surprise someone. A list that is too short never falls back to a dynamic address, which a firewall would not admit.

The daemon needed no change. The claim's error already names the silent owner, the kubelet shows it as an event, and its retries complete the move after a heal or a reclaim. The test with real Kubernetes covers a drain of each node, a cut-off node and a terminated one.

## The time of a move

Five daemons and the testbed's loopback proxy on 2 cores, of a machine that ran other tests. Each run has 300 claims through the API, so it excludes the plugin. The target is a p99 of 10 ms plus two round trips, which are negligible here.

| The claim follows the release | Disk | p50, ms | p99 of three runs, ms |
|---|---|---|---|
| After 20 ms | ext4 | 2.8 to 3.0 | 4.4, 4.9, 5.0 |
| After 20 ms | tmpfs | 2.8 to 3.1 | 4.7, 5.1, 5.8 |
| At once | ext4 | 2.3 to 2.6 | 5.2, 9.0, 12.1 |
| At once | tmpfs | 2.3 to 2.6 | 4.2, 4.3, 21.6 |

Six earlier runs of 500 immediate claims had a p99 of 5.6 to 52 ms, and four of them missed the target. An immediate claim waits for the previous host's scan of the network namespaces, which is the likely cause; it was not isolated. A StatefulSet's new pod is created only after the old one has ended, so the first two rows apply to it.

The code of a move has not changed since, but [three later runs](pools.md#measurements) on otherwise idle cores met the target, also for immediate claims. They move each of 250 addresses once in a round, as replicas do.
