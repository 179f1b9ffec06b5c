# K23: silent losses of traffic

The documents and the journal listed it as a limit. Traffic stopped without a notice after a table became dormant, forwarding ended on one interface, a next hop was deleted, an address moved, or `tuning` or `sbr` followed `ringlet-veth`.

## Cause

The reconciler compared only rules and the global forwarding setting, watched no addresses, and knew recent use only from the bridge's neighbour table. `ringlet-veth` relies on permanent neighbour entries and on the flag `onlink`.

## Fix

The table's flags are compared. Forwarding returns on each interface with a route inside a block, or with the default route if the host masquerades. A deleted next hop causes a reload. Addresses released within the last minute are announced when they move. Every interface gets the route to its gateway that `sbr` needs.

For `tuning` with its own `mac`, the daemon follows the link events of the containers, and writes both neighbour entries again. A tester, a model, found that setting the current address again deletes the container's entry too, so the daemon checks both ends. It inspects every pair at its start and after lost events. Dynamic ARP was rejected: its entries count towards the kernel's limit of 1,024 for all namespaces together, which 600 containers exceed.

An interface that only a wider route uses forwards packets for containers, and no others, for as long as the kernel routes other hosts' containers through it. The daemon installs an nftables rule, and then writes `forwarding=2`. The kernel treats that like 1, so the value itself records the daemon's change across restarts, and an operator's 1 ends the restriction at the next audit.

## Options for the wider route

A summary route through an uplink without forwarding, and one through a management interface before a routing daemon has converged, are the same kernel state.

| Option | Result |
|---|---|
| Enable forwarding on both | It made the host a router for the management network: [N188](n188-management-forwarding.md). |
| Enable it only where it had been on for a minute, and report the others | Shipped in 4c224661. A host that booted with forwarding off on its uplink lost all traffic. Deleted. |
| A setting that lists the uplinks | Not built: the default would stay wrong. |
| Forward only to the blocks, and only while the route exists | Chosen. It needs no guess, because it is right for both. Its cost: until the routing daemon has converged, the management network can reach the containers, which can then also reach it. |

## What stays

Only the daemon follows a container's change of its MAC address, so packets are lost until it has. Three designs that need no daemon were tried on one veth pair, for IPv4.

| Attempt | Result |
|---|---|
| The broadcast address in the host's neighbour entry | TCP fails even without a change, because the kernel accepts a segment only in a frame for its own MAC address. |
| No ARP in the container, and a promiscuous host end | TCP still fails after the change. |
| A dynamic entry with `extern_learn`, which the kernel's limit exempts, with `arp_notify` and the gateway's address on the host's end | TCP follows the change at once. But a container that answers no ARP, as every one with a requested MAC address, lost all traffic once the entry had aged. The gateway's two addresses also took 0.6 ms for each pair beside 400 others, and 2.6 ms beside 500, on a busy machine. Every start would pay that, for a change that few containers make. |

## Tests

`TestDormantTableIsRepaired`, `TestVethAsFirstInterfaceWithSBR`, `TestForwardingReturnsOnlyOnInterfacesThatCarryContainersTraffic`, `TestDeletedNextHopReturnsAtOnce`, `TestBridgeLearnsThatARecentlyReleasedAddressHasMoved`, `TestVethCarriesTrafficAfterTuningSetsAnotherMAC` and `TestSummaryRouteForwardsOnlyToContainersAndOnlyWhileItLeadsToThem`.

## Cost

Each update of the firewall reads one setting per interface, and each ADD adds one more route. Each start of a container wakes the daemon for two messages. At first it looked up neighbours for them, which was part of [N344](n344-work-per-running-container.md). The repair of a MAC address follows the change, so the first packets can be lost. It needs `scan = "all"` and a namespace path that the daemon sees.
