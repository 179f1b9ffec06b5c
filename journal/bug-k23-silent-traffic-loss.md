# K23: silent losses of traffic

The documents and the journal listed it as a limit. Traffic stopped without a notice after a table became dormant, forwarding ended on one interface, a next hop was deleted, an address moved, or `tuning` or `sbr` followed `ringlet-veth`.

## Cause

The reconciler compared only rules and the global forwarding setting, watched no addresses, and knew recent use only from the bridge's neighbour table. `ringlet-veth` relies on permanent neighbour entries and on the flag `onlink`.

## Fix

The table's flags are compared. Forwarding returns on each interface with a route inside a block, or with the default route if the host masquerades. A wider route counted too, which caused N188; asking the kernel for its route to each peer's addresses is left to try, but until a routing daemon has converged that route can be the management interface's. A deleted next hop causes a reload. Addresses released within the last minute are announced when they move. Every interface gets the route to its gateway that `sbr` needs.

`tuning` with its own `mac` remains, and no fix was built. Only dynamic ARP survives that change. It needs an address on every host end, and its entries count towards the kernel's limit of 1,024 for all namespaces together, which 600 containers exceed. That would trade a rare configuration for losses in plain use. By hand, `NOARP` with equal MAC addresses did not survive the change either. Traffic returned once the host's end and its neighbour entry got the new address, so a daemon that follows the containers' link events could repair it. That is left to try.

## Tests

`TestDormantTableIsRepaired`, `TestVethAsFirstInterfaceWithSBR`, `TestForwardingReturnsOnlyOnInterfacesThatCarryContainersTraffic`, `TestDeletedNextHopReturnsAtOnce`, `TestBridgeLearnsThatARecentlyReleasedAddressHasMoved`. `TestVethCarriesTrafficAfterTuningSetsAnotherMAC` and `TestForwardingReturnsOnTheSummaryRouteToOtherHosts` are expected to fail.

## Cost

Each update of the firewall reads one setting per interface, and each ADD adds one more route.
