# Keeping connections through a switch of modes

## Problem

The tests of a switch sent datagrams between containers, and lost none. A tester, a model, held TCP connections instead. Those through a NodePort were reset on the way into the tunnel ([N555](bugs/n555-tunnel-resets-nodeport-connections.md)), and IPv6 ones hung on the way out ([N556](bugs/n556-tunnel-removal-hangs-ipv6-connections.md)).

## Into the tunnel

| Option | Result |
|---|---|
| Translate with SNAT on the uplinks too, in every mode | Rejected: it takes over a translation of kube-proxy on hosts that never switch, must follow each uplink's addresses, and misses the connections from before the upgrade. |
| Keep the old route for the old connections | Rejected: BGP's routes end with the switch. |
| Replace each conntrack entry by a copy without an interface | Chosen. It acts only at a daemon's start, and only if a route moves into the tunnel. |

No request replaces an entry atomically. For the duration of the move, the tunnel's table therefore drops each TCP segment without an entry, which its sender repeats, and gives new masqueraded flows the host's address. The first version had chains of their own for that. The comparison of a table reads only the expected chains, so they would have stayed in a family without a block.

A UDP datagram between the deletion and the creation still starts a flow with another source port. A copy lacks the entry's counters and helper.

The replacement takes 13 to 16 µs per flow (`BenchmarkPinTranslations`, 20,000 flows, two virtual AMD EPYC cores). A start that moves routes, which includes the first after a boot, also writes the tunnel's table twice more.

The first version selected only entries with the flag of source NAT. One run of the matrix then lost one connection from a host, and 16,000 further connections did not repeat that. The likely cause is that the random port equalled the original one, for which the kernel binds the entry without setting the flag. A test with masquerading that keeps the port failed in the same way, and passes now that entries with destination NAT count too.

## Out of the tunnel

| Option | Result |
|---|---|
| Use the host's own IPv6 address in the tunnel | Rejected: each peer would have to learn it, and a host may have none. |
| Announce the derived address with BGP | Rejected: routers accept only prefixes inside the blocks. |
| Delete the flows | Rejected: it only turns the hang into a reset. |
| Keep the tunnel while such a connection exists | Chosen. Both hosts track the connection, so they agree without a message. |

The cost is one read of the conntrack table per audit, and an open VXLAN port, for as long as such a connection lasts.

## The matrix

`TestNetworkMatrix` takes eight networks through every documented step, with about 35 new connections after each. It found [N660](bugs/n660-switch-makes-connection-asymmetric.md). Its VPN is a pair of TUN interfaces, because the test machine's kernel lacks WireGuard.

One row failed now and then with resets. The outside client had followed an ICMP redirect past the host that translated its connections. It stands for a router, so it ignores redirects.
