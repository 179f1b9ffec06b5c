# Keeping routes, forwarding and masquerading in the kernel

## Problem

The daemon rebuilt its routes on a timer of 30 to 300 s, and after every epoch and every change of any connected network. That was both too slow and too expensive:

- Routes that systemd-networkd deleted returned after 28 to 46 s, while a flapping unrelated link cost half a core at 35,000 routes.
- Each rebuild resolved the peers' names again, with a limit of 1 s. A slower answer deleted that peer's routes.
- A peer counted as reachable only through a route of the kernel's own protocol, so a host with dhcpcd silently routed to nobody.
- Masquerading was a set of `iptables` rules per container, which a firewall reload removed for good.

## Design

One loop follows ownership and the kernel's notifications. The timer remains as an audit.

| Event | Work |
|---|---|
| One of its routes is deleted | Add that route again |
| A network changes that holds an endpoint or overlaps a block; or notifications were lost | Reload the table. IPv4 sends no notification for the routes that a link loses when it goes down, so the return of its network is the signal. |
| An epoch | Update only the hosts that joined, went or changed their endpoint |
| An nftables transaction, or a change of forwarding | Compare its own table, and read the forward policies |
| A container starts | None. A socket filter drops those notifications in the kernel. |

Whether a peer is on a link is now a route lookup in the kernel. Names resolve in the background and keep their last address; after a restart, the installed routes stand in for it.

## Options

**Batched route messages.** With the netlink library's one exchange per route, 35,000 routes returned 1.39 s after the uplink came back. With 64 per system call and no acknowledgements it took 0.89 s (one run each, on a shared machine). So routes bypass the library, which still serves the few other calls.

**Repairing a dropping forward policy.** An accept in Ringlet's table cannot override another table's drop, and editing another program's firewall could undo a deliberate rule. So the policy is reported with the commands that open it. Counting packets before and after the other chains would also cover `iptables-legacy`, but costs every packet and cannot tell a network policy's drops from a fault. It was not built.

**The packet mark.** The exemption between blocks skipped every marked packet, so that kube-proxy could still masquerade. A policy enforcer marks all that it accepts. Now only the two bits of kube-proxy and `portmap` count. The exemption matters only for containers that `ipMasq` attached.

**Routes during an import.** The first idea was to route only the ranges that a claim had moved. But a founder's claim from its own share moves nothing, so its containers would be unreachable between the removal of the old routes and `import --finish`. Coarse routes to the founders' shares would still beat an old default route. So `ringlet import` writes a record for each such address, with the same owner, as coalescing does. This relies on no host coalescing during an import.

**Leaving.** A host that left removed all its routes, which broke its NodePorts while it looked healthy. It now keeps those to its peers. They go stale, but a former owner forwards to the current one for as long as it runs.
