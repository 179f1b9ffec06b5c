# K23: silent losses of traffic

The documents and the journal listed it as a limit. Traffic stopped without a notice after a table became dormant, forwarding ended on one interface, a next hop was deleted, an address moved, or `tuning` or `sbr` followed `ringlet-veth`.

## Cause

The reconciler compared only rules and the global forwarding setting, watched no addresses, and knew recent use only from the bridge's neighbour table. `ringlet-veth` relies on permanent neighbour entries and on the flag `onlink`.

## Fix

The table's flags are compared. Forwarding returns on each interface with a route inside a block, or with the default route if the host masquerades. A deleted next hop causes a reload. Addresses released within the last minute are announced when they move. Every interface gets the route to its gateway that `sbr` needs.

For `tuning` with its own `mac`, the daemon follows the link events of the containers, and writes both neighbour entries again. A tester, a model, found that setting the current address again deletes the container's entry too, so the daemon checks both ends. It inspects every pair at its start and after lost events. Dynamic ARP was rejected: its entries count towards the kernel's limit of 1,024 for all namespaces together, which 600 containers exceed.

An interface that only a wider route uses gets its forwarding back if it has led to other hosts, with forwarding on, for a minute. Otherwise `status` reports it.

## Why the rest stays

Restoring it in every case caused [N188](bug-n188-management-forwarding.md). A summary route through an uplink without forwarding, and one through a management interface before a routing daemon has converged, are the same kernel state, and need opposite results. `TestForwardingReturnsOnTheSummaryRouteToOtherHosts` is the expected failure.

## Tests

`TestDormantTableIsRepaired`, `TestVethAsFirstInterfaceWithSBR`, `TestForwardingReturnsOnlyOnInterfacesThatCarryContainersTraffic`, `TestDeletedNextHopReturnsAtOnce`, `TestBridgeLearnsThatARecentlyReleasedAddressHasMoved`, `TestVethCarriesTrafficAfterTuningSetsAnotherMAC` and `TestForwardingReturnsOnAnEstablishedUplinkAndIsReportedOnAnother`.

## Cost

Each update of the firewall reads one setting per interface, and each ADD adds one more route. Each start of a container wakes the daemon for two messages. At first it looked up neighbours for them, which was part of [N344](bug-n344-work-per-running-container.md). The repair of a MAC address follows the change, so the first packets can be lost. It needs `scan = "all"` and a namespace path that the daemon sees.
