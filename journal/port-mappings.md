# Port mappings in Ringlet's own table

## Problem

`ringlet-veth` ran `portmap` for a container with published ports. That made each such start late, at 13 to 15 times the floor. It also hid the rules from Ringlet: `portmap` deletes by container ID, reports success when `iptables` fails, and needs the runtime's environment. So every ADD wrote a record of that environment, the daemon ran the plugin again with four private commands, and about 1,400 lines parsed the output of `iptables` and `nft`. [N39](bugs/n39-stale-port-mapping.md) was still open after six fixes. CHECK ignored the ports, and a UDP flow outlasted its mapping.

## Design

The layout of the rules has [since changed](port-chains.md).

`platform/hostport` writes the tables `ip ringlet_hostports` and `ip6 ringlet_hostports` over netlink. A first ADD reads three base chains and sends one batch. Each rule's comment names the host's end of the pair and the mapping, so DEL, CHECK and the daemon need only the kernel.

| Choice | Alternative, and why not |
|---|---|
| One rule for each mapping | A map has constant lookups, but one element for each port. Two containers that publish one port would need a compare-and-swap, and the earlier could not take over again. The dump of a hash set can also miss elements while the kernel resizes it. Rules share one listing and one deletion with both backends of `portmap`. Only a connection's first packet walks them, as with `portmap`. The map was not built. |
| Messages built by hand | `google/nftables` links package `net`, which the plugins [avoid](plugin-startup.md). |
| The plugin writes the rules | A DEL must work without the daemon. |
| A table for each family | NAT in the family `inet` needs Linux 5.2. |
| Priority -99 | `portmap` appends its rules after those of kube-proxy, and that order must stay. It means that a stale rule of `portmap` shadows ours, so the DEL of a container from an earlier release removes that rule itself. |
| Masquerading by source and destination | A packet mark would be one more bit to share with other programs. |

**Loopback.** A connection from 127.0.0.1 first relied on `route_localnet` on the host's end, which also let the container address the host's loopback services whenever the rules were missing. [N492](bugs/n492-loopback-flow.md) replaced it. Two rules drop the connections of a neighbor to a port that is published only on 127.0.0.1. `::1` cannot be routed to a container, so it is not mapped, and a client of `localhost` gets a refusal at once.

**A reload of the firewall** deletes the table, as it deletes `portmap`'s chains. ADD therefore also writes a record, and the daemon compares records and rules every 2 s, or every 5 s while there is no record. It restores a record only while the pair exists and the address is allocated to it. If a rule is missing, it rewrites all recorded rules, newest first, [at the end of the chain](bugs/n542-repair-reverses-port-precedence.md). The first version added only the missing ones, in the order of the file names, and a model acting as a tester found that the earlier of two containers could then take their shared port. A missing record deletes nothing, and the daemon [writes it again](bugs/n439-port-records-not-recovered.md) from the rules. There is no lock between the daemon and the plugins, since a paused daemon must not block a DEL. The plugin removes the record before the rules, and the daemon reads the rules before the records. The worst race adds a rule twice, or restores one until the next pass.

**UDP.** ADD and DEL delete the flows to the port at the host's own addresses. That dumps the conntrack table, so such an ADD is late beside a large one. The dump cannot run earlier, because the port is unknown until the ADD. Flows to the same port of other machines stay.

## Measurements

Medians in ms, from spawn to exit, at 5 ADDs a second with 40 in each cell. The variants alternate within a run, on 3 cores of a shared machine at load 12 to 33. The floor is a Go plugin that creates the pair with the fewest requests, and adds one element to a map.

| | 4c224661 | Now | Floor | Now / floor |
|---|---|---|---|---|
| ADD with a TCP port | 65.5, 59.3, 66.2 | 6.8, 6.3, 6.2 | 4.5, 4.5, 4.7 | 1.51, 1.40, 1.32 |
| Its DEL | 643, 511, 441 | 41, 44, 39 | 39, 38, 48 | 1.05, 1.15, 0.81 |
| ADD beside 600 containers with a port, one run | not run | 7.6 | 4.9 | 1.55 |
| ADD without a port, one run of 300 | 6.2 | 5.7 | 4.7 | 1.23 |
| ADD on a nearly full host, one run of 100 | 5.5 | 4.4 | 3.8 | 1.14 |

The target of 1.5 was met in two of three runs, and missed beside 600 containers. An ADD without a port gains because it no longer writes or lists a record.

**A wrong guess:** that deleting rules is free. DEL first took 74 ms against the floor's 38. The close of a netfilter socket waits until the kernel has freed the deleted rules, which takes an RCU grace period. Closing it later, which for the plugin is at its exit, overlaps that with the deletion of the pair, and gave the figures above.

## Not done

The daemon has since [taken over the dump for a UDP port](busy-host.md#udp-ports). SCTP is tested with a raw INIT chunk, and `portmap`'s backend `nftables` with rules written from its source, since the tested kernel and Debian's release lack them.
