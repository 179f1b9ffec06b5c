# N492: after a firewall flush, a container reached the host's 127.0.0.1

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A container with a published port began a UDP flow to the host's 127.0.0.1 while a reload had removed the rules. It still passed 19 s after their repair.

**Cause.** The guard was in a NAT chain, which sees only a flow's first packet.

**First fix.** The guard became a filter chain of priority `raw`, which sees every packet. The container still reached `127.0.0.1` from a flush until the repair, or for as long as the daemon was down.

**Second fix.** The flush deleted the guard, but not the reason for it: `route_localnet` on the host's end. No pair has that setting now, so without Ringlet's rules the kernel itself drops such packets. The kernel needs the setting only in two route lookups of a loopback client's connection. So the rules replace the client's address just before each lookup, and restore it just after (`hostport/loopback.go`). The daemon clears the setting on the pairs of commit 6a547762.

| Option, not built | Why not |
|---|---|
| A `tc` filter on the host's end | The plugin `bandwidth` fails on an interface that already has an ingress discipline. |
| A BPF program at the `tcx` hook | It needs Linux 6.6, and its attachment waits for an RCU grace period, in every ADD with a port. |
| A table that a process owns, which `nft flush ruleset` skips | A saved ruleset then contains that table, and loading it fails. It also ends with the daemon. |
| A routing rule | It must precede the rule of the table `local`, and fails open when a network manager deletes it. |

**Tests.** `TestContainerNeverReachesTheHostsLoopback`, and `TestLoopbackClientReachesAPublishedPortWithoutRouteLocalnet` for TCP, fragments, ICMP errors, a saved firewall and the upgrade. Both fail without the fix.

**Cost.**

- Four more chains of one rule, on a host that has published an IPv4 port. 300,000 pings of `127.0.0.1` took 3.81, 3.75 and 3.35 s with them, and 3.53, 3.63 and 3.49 s without, alternately on three cores of a busy machine.
- Linux 7.3 refuses rules that write a header in a user namespace. The plugin then omits the writes, so on a host that is an unprivileged container, published ports answer on every address but `127.0.0.1` ([N711](n711-loopback-client-in-a-user-namespace.md)). So they do beside some foreign rules ([N709](n709-loopback-client-beside-foreign-rules.md)).
- After a rollback to commit 6a547762, the first flush of the firewall ends the same access for the containers that are already running.

The ADD, from the plugin's start to its exit, in ms. These are the medians of three alternating runs of commit 0435d067 and its parent, on three cores of a busy machine. A later ADD reads five more chains, which is within the noise. The ADD that creates the table took 0.3 to 2.2 ms longer.

| ADD | Samples in a run | Before | After |
|---|---|---|---|
| Without a port | 100 | 10.3, 6.4, 9.2 | 10.7, 6.3, 7.5 |
| With one TCP port | 100 | 12.4, 7.5, 10.8 | 12.2, 7.7, 8.5 |
| The same, and the table is missing | 20 | 12.2, 8.3, 8.5 | 14.5, 8.6, 9.3 |

**Not covered.** `portmap` and kube-proxy set `route_localnet` for their own mappings, with their own guards.
