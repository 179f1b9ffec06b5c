# Connecting containers across routers with VXLAN

## Problem

In two sites with routed racks, every host was ready and `check` passed, yet no packet crossed a rack. The only remedy was BGP, and a full block needs up to 144,000 routes, which many routers cannot hold. The tunnel had to serve 150,000 routes to 16,000 peers, survive a stopped daemon, and take no address from a block in which a host has 5 to 13 free ones.

All figures are from three virtual AMD EPYC cores with Linux 7.3, on a machine that other tests were loading.

## Routes

| Layout | Result |
|---|---|
| One `vxlan external` interface, and `encap ip` in each route | `ip -batch` needed 23 s for only 32,000 routes to 16,000 peers. The likely cause is that the kernel's hash of IPv4 next hops omits the gateway and the encapsulation, so each new route is compared with all peers. This was the first prototype, which had worked with a few hosts. |
| The same interface, and one nexthop object per peer and family | 2.8 s for 150,000 routes and their objects. Chosen. It needs Linux 5.3. |
| A forwarding entry, a neighbour and a route per peer, as in flannel | Not built: it has three objects per peer to repair, and its routes would need nexthop objects too. |
| VXLAN-GPE, which has no Ethernet header | Not built: it needs no MAC address, but network cards offload only Ethernet inside VXLAN. |

A nexthop object never changes. Replacing one makes the kernel notify about each of its routes, which it finds by a walk of all, and a host's own new address would replace all 16,000. Routes move to a new object instead, and the audit deletes the unused ones.

The daemon's copy of the routes was a sorted slice, so each change moved megabytes, and each update counted all routes. It is a B-tree now.

## MAC addresses

A frame must have the receiver's MAC address. With one address for all hosts, no host needs a neighbour entry per peer. But `vxlan_set_mac` drops a frame whose source is the interface's own address. So a macvlan interface has the shared address and the routes, above a VXLAN interface with a random one. Without ARP, the kernel addresses frames to the interface's own address. In a profile, macvlan took under 1% of the busy time. An nftables rule that corrects the packet type would save the second interface, but then a flush of the firewall would stop all traffic.

## A host's own traffic

A container's reply to a remote host must not leave in plain form: a cloud drops its source address, and so does the host's strict reverse path filter.

| Option | Result |
|---|---|
| An address of the block for each host, as flannel and Calico have | Rejected: it takes 1.6% of a /12 at 16,000 hosts, and fails on a full host. `leave`, `import` and the collection would each need an exception. |
| The advertised address on the tunnel's interface | Rejected: the daemon would not notice that the uplink has lost it. |
| Source NAT to the advertised address, and a routing rule that sends containers' packets for a member's address through the tunnel | Chosen. It also covers kube-proxy's masquerading, which would pick the first address of any interface. IPv6 uses an address that embeds the IPv4 one. The rule costs [a tenth of the kernel's time](#measurements) per packet. |

The interface still has a link-local address, because a loose reverse path filter is strict on an interface without any.

## Two hosts that disagree

One host may tunnel while the other sends directly: during a switch of modes, with different netmasks, or when a previous owner relays. A strict `rp_filter` drops the direct packet. Gossiping each host's mode would not cover the relay, and would add a field to the member table. So the daemon loosens the filter on its uplinks and applies the strict test in nftables to all other sources. The value 3 marks its change, as 2 does [for forwarding](bugs/k23-silent-traffic-loss.md).

The cost of not gossiping is the setting `accept-vxlan`: a switch from BGP takes two passes.

## Senders

One prerouting chain sees every packet after destination NAT and before source NAT. It admits a VXLAN packet only from a member's address, on an interface that leads to it. So a container is stopped on its own host, before masquerading could give it a member's address. The members are a hash set, so a join costs the same in any fleet. The reverse path lookup is in prerouting because older kernels allow it only there.

## Loops

A previous owner relays by its own routes. If the new owner has not yet learned of the grant, it sends the packet back.

| Option | Result |
|---|---|
| Two VNIs, of which the second forbids a relay | Rejected: an address can move three times before a sender catches up. |
| The first relay lowers the TTL to 4 | The first design. A packet still crossed a loop twice, and a loop between two hosts on one link ran until its TTL ended. |
| Never relay to the host that sent the packet | nftables cannot read a route's tunnel destination, nor compare two values of a packet. |
| A donor keeps its blackhole until the recipient confirms its routes | Not built: it needs a message, and a third host that learns of the grant by gossip would have to wait too. |
| The TTL numbers the relays, and a host recognizes a packet that returns | Chosen. |

There are at most three relays, so a packet can meet only its sender or its first relay again before it is dropped anyway. The sender's host finds the source among its own containers, with a route lookup that only packets with a TTL of at most 4 reach. The first relay keeps each pair of source and destination in a set for a second, and refuses to be that pair's third relay. Direct hops of `auto` count as relays too. `TestNoHostForwardsAPacketTwice` counts the packets that each host sends on seven cyclic paths, in both families and modes.

While the set is full, at 65,535 pairs, a new pair's packet can pass its first relay twice. Without a tunnel there are no such rules, and only the TTL ends a loop.

## Measurements

`go test -run '^$' -bench . -benchtime 1x ./internal/runtime/routes`, and `BenchmarkTunnel` and `BenchmarkGrantedAddress` in `test/containers`. [The manual](../docs/routing.md#performance) has the figures.

**The tunnel misses its target** of 5% against a link that is configured by hand. That link has connection tracking and masquerading, but no filter of senders and no routing rule. The benchmark's round trip has no wire and no wake-up, so it shows the largest possible ratio.

The first attempts to time single parts were lost in the machine's noise. Alternating after every 50 round trips, 300 to 800 times, repeats within about 0.02. Each row changes the running hosts by hand, and includes the rows above it. The figures are ratios of the round trip to that of the plain link.

| Change | Ratio | Own gain |
|---|---|---|
| None | 1.20 | |
| The plain link's hosts once had a routing rule too | 1.11 | 0.09 |
| The first rule accepts all but UDP between containers | 1.09 | 0.02 |
| The second prerouting chain accepts untracked packets at once, in place of a merged chain | 1.10 | None |
| Interfaces by index in the forward chain | 1.10 | None |
| No chains that bypass connection tracking, and a prerouting chain of two rules | 1.09 | None. The chains cost what the tracking does. |
| No forward chain, which permits loops | 1.08 | 0.01 |
| No nftables table, which admits any sender | 1.03; 1.02 in another run | 0.05 |
| No macvlan interface, in that other run | 1.02 | None |
| A forwarding entry and a neighbour instead of `external` and the nexthop object | 0.99 | 0.03 |

So two things cost nearly all of it:

- **The routing rule,** even if no packet matches it, and after its deletion. The first rule of a namespace splits the local and the main table for good, and every lookup then walks the rules. The daemon now adds a family's rule only with that family's first route to a host, so IPv4 between hosts on one link is spared the 0.09. With a peer behind a router the rule stays. A route with a `tos` selector in the main table could replace it, but needs four bits of the packet mark to restore the packet's own field, and would show members' addresses to routing daemons. It was not built, because the row with 1.11 is its limit. With that cost removed, the throughput was 96% of the plain link's instead of 91%.
- **The first filter chain,** however short. The plain link runs no nftables rule for an established connection. NAT chains would cost nothing, but see only a flow's first packet, so a forged packet could join a member's flow. This kernel has no flowtables. A BPF program on every uplink and container interface was not tried.

The early accept was not kept: its gain is at the limit of the measurement, and it is wrong for a member whose address is inside a block.

## IPv6 routes and the kernel's walk

The kernel walks all IPv6 routes of a namespace when an interface comes up or is deleted, and the tunnel's routes are in the host's namespace. On Linux 6.8 and later, ADD [avoids that walk](busy-host.md#the-walk-of-all-ipv6-routes) in every mode. A DEL still causes two, and on an older kernel an ADD causes one.

The routes could move without a change on the wire: a second macvlan interface of `ringlet-vxlan` can be in another namespace, which holds the nexthop objects and the routes, while the host has one route to that namespace. A prototype with `ip` commands carried packets:

| 150,000 IPv6 routes | `ip link set up` of a veth, median of 21 |
|---|---|
| None | 2.6 ms |
| In the host's namespace | 30 ms |
| In a second namespace | 3.4 ms |

That was not built. It needs a mount that outlives the daemon and the chart's pod, and would not cover direct or BGP routes. It would now spare only DEL its two walks.

## Wrong guesses

- Watching only `ringlet0` was not enough. When `ringlet-vxlan` goes down, the interface above it gets no event, and the repair waited for the audit. The watcher now matches both names.
- The host's IPv6 address was deprecated at first, so that any other would be preferred. A model that acted as a tester found that the kernel then chose the gateway, which every host has, for a container on the same link. The address is preferred now, and a bridge's gateway is translated.
- At first every packet of a container for a member's address took the tunnel. The same tester found that a member without a tunnel, such as a voter with `install-routes = "none"`, then lost other hosts' published ports, and containers lost its services. The rule now requires a packet mark, which nftables sets only if NAT will not give the packet the host's own source. The connection's direction and status decide that, so no connection mark is needed.
- `ip route flush` fails on a route with a nexthop object, so the manual deletes the interface first.
