package routes

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"go4.org/netipx"

	"ringlet/internal/api"
	"ringlet/internal/platform/netwatch"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/platform/sysctl"
)

// installer keeps the routes of --install-routes. It applies changes of ownership one by
// one, and reloads the kernel's table only for an audit, or if that may have lost routes.
type installer struct {
	config       Config
	table        *routetable.Table
	names        *resolver
	getOwnership func(Query) Ownership
	reload       schedule
	tunnel       tunnel

	// blocks omits the cluster's IPv6 prefix if lacksIPv6.
	blocks    []netip.Prefix
	lacksIPv6 bool
	// err is the first failure since the last reload.
	err error
	// isIPv6Enabled, paths and preparedDevices cache the kernel's state until the next reload.
	isIPv6Enabled   bool
	paths           map[netip.Addr]routetable.Path
	preparedDevices map[int]bool
	hasNextHop      bool
	// earlierGateways stands in for the names that have not resolved since the daemon started.
	earlierGateways map[string]netip.Addr
	unrouted        unroutedPeers
	// hasUnreachablePeer means that a peer's endpoint has lacked a route since the last reload. No event announces a route with a gateway.
	hasUnreachablePeer bool
	startup            startupState
}

func (i *installer) updateRoutes(changes netwatch.Changes) Ownership {
	hasLostBridge := slices.ContainsFunc(changes.DownDeviceIndexes, func(index int) bool { return i.preparedDevices[index] })
	hasNewPath := slices.ContainsFunc(changes.ContainerRoutes, func(prefix netip.Prefix) bool { _, isEndpoint := i.paths[prefix.Addr()]; return isEndpoint })
	hasLostProxyARP := changes.HasLostProxyARP && len(i.preparedDevices) > 0
	hasLostTunnel := i.config.HasTunnel() && (changes.HasTunnelChanged || changes.HasDefaultRouteChanged || slices.ContainsFunc(changes.DeletedNextHopIDs, i.table.HasNextHop))
	if changes.IsIncomplete || changes.HasLostNextHop || hasLostTunnel || hasLostBridge || hasLostProxyARP || hasNewPath || slices.ContainsFunc(changes.Networks, i.dependsOnNetwork) {
		i.reload.requestUpdate()
	}
	if !i.reload.isDue() {
		earlierBlocks := i.blocks
		ownership, err := i.applyOwnership(false, changes.HasFirewallChanged || changes.HasForwardingChanged)
		// A bridge's network in a new block caused no reload when it appeared.
		if !slices.Equal(earlierBlocks, i.blocks) {
			i.reload.requestUpdate()
		}
		// A route cannot return while its interface is down, which the reload finds out.
		isRestored := i.table.RestoreRoutes(changes.DeletedRoutes) == nil
		// After an earlier failure, a reload is already scheduled.
		if i.err == nil && (err != nil || !isRestored) {
			i.err = err
			i.reload.requestUpdate()
		}
		return ownership
	}
	startTime := time.Now()
	var ownership Ownership
	if i.err = i.reloadKernelState(); i.err == nil {
		ownership, i.err = i.applyOwnership(true, true)
	}
	i.reload.recordUpdate(startTime, 1, i.err != nil || !ownership.IsKnown || i.hasUnreachablePeer)
	return ownership
}

// dependsOnNetwork reports whether network holds containers or the endpoint of a host.
func (i *installer) dependsOnNetwork(network netip.Prefix) bool {
	for address := range i.paths {
		if network.Contains(address) {
			return true
		}
	}
	return slices.ContainsFunc(i.blocks, network.Overlaps)
}

func (i *installer) reloadKernelState() error {
	if i.config.Mode.IsEnabled() {
		i.table.TracksBGPRoutes = i.config.Mode == Auto || i.config.Mode == VXLAN
		if err := i.table.Reload(); err != nil {
			return err
		}
	}
	i.isIPv6Enabled, i.paths, i.preparedDevices, i.hasNextHop = sysctl.IsIPv6Enabled(), map[netip.Addr]routetable.Path{}, map[int]bool{}, false
	i.hasUnreachablePeer = false
	i.updateTunnelRetention()
	return nil
}

// applyOwnership reads the tunnel's rules if they mayBeDamaged.
func (i *installer) applyOwnership(isComplete, mayBeDamaged bool) (Ownership, error) {
	if i.paths == nil {
		return Ownership{}, nil // No reload has succeeded yet.
	}
	changedEndpoints := i.names.takeChangedEndpoints()
	if changedEndpoints[i.config.Endpoint] && i.config.HasTunnel() && !isComplete {
		i.reload.requestUpdate()
	}
	ownership := i.getOwnership(Query{IsComplete: isComplete, ChangedEndpoints: changedEndpoints, RetainsTunnel: i.tunnel.isRetained})
	if !ownership.IsKnown {
		return ownership, nil
	}
	if isComplete {
		i.names.expireNames()
	}
	i.blocks = i.selectUsablePrefixes(ownership.Blocks)
	if i.lacksIPv6 = len(i.blocks) < len(ownership.Blocks); !i.config.Mode.IsEnabled() {
		return ownership, nil
	}
	i.unrouted.forgetPrefixes(ownership.Scope)
	i.startup.beginUpdate(ownership.Hosts, changedEndpoints)
	var err error
	if i.config.HasTunnel() {
		err = i.updateTunnel(ownership, isComplete, mayBeDamaged)
	}
	if isComplete && slices.ContainsFunc(i.blocks, isIPv6) {
		err = errors.Join(err, i.table.RemoveStaleNextHops())
	}
	var desired []routetable.Route
	for _, host := range ownership.Hosts {
		if host.CIDRs = i.selectUsablePrefixes(host.CIDRs); host.ID != ownership.SelfID {
			desired = i.appendPeerRoutes(desired, host)
		} else if !ownership.HasLeft {
			local := i.planLocalRoutes(host)
			desired, err = append(desired, local...), errors.Join(err, i.prepareBridges(local))
			// In the mode VXLAN, the uplink needs no IPv6 unless a neighbor has another mode.
			if nextHopErr := i.addNextHop(host); i.config.Mode != VXLAN {
				err = errors.Join(err, nextHopErr)
			}
		}
	}
	if ownership.HasLeft {
		err = i.table.RemoveNextHops()
	}
	err = errors.Join(err, i.moveRoutes(desired, i.table.FindPeerRoutes, func() error { return i.table.Apply(ownership.Scope, desired) }))
	i.startup.finishUpdate(i.names)
	if isComplete && i.config.HasTunnel() {
		err = errors.Join(err, i.table.RemoveUnusedNextHops())
	} else if isComplete {
		err = errors.Join(err, i.removeTunnel())
	}
	return ownership, err
}

// selectUsablePrefixes may overwrite prefixes.
func (i *installer) selectUsablePrefixes(prefixes []netip.Prefix) []netip.Prefix {
	if i.isIPv6Enabled {
		return prefixes
	}
	return slices.DeleteFunc(prefixes, isIPv6)
}

// planLocalRoutes gives each CIDR a blackhole, so that a packet for a free address does not return
// to the router. If an interface is on a network that contains the CIDR, as a containers'
// bridge is, a blackhole would hide the containers, so the route leads to that interface.
func (i *installer) planLocalRoutes(local api.HostRoutes) (routes []routetable.Route) {
	for _, cidr := range local.CIDRs {
		routes = append(routes, routetable.Route{Prefix: cidr, DeviceIndex: i.table.FindConnectedDevice(cidr)}, routetable.Route{Prefix: cidr, IsExported: true})
	}
	return routes
}

// appendPeerRoutes routes the CIDRs of peer to its endpoint, through the tunnel or on a link of this host.
func (i *installer) appendPeerRoutes(routes []routetable.Route, peer api.HostRoutes) []routetable.Route {
	gateway := i.names.getAddress(peer.Endpoint)
	isResolved := gateway.IsValid()
	if !isResolved {
		gateway = i.findEarlierGateway(peer)
	}
	path := i.findPath(gateway)
	// A former member has no endpoint, and an earlier identity of this machine has a local one.
	if peer.Endpoint == "" || path.IsLocal {
		return routes
	}
	isEncapsulated := gateway.IsValid() && i.isEncapsulated(path)
	isRoutable := isEncapsulated || path.DeviceIndex != 0
	if !isRoutable || !isResolved || path.OutputIndex == 0 {
		i.unrouted.recordPeer(peer)
	}
	i.hasUnreachablePeer = i.hasUnreachablePeer || (isEncapsulated && path.OutputIndex == 0)
	if !isRoutable {
		return routes
	}
	for _, cidr := range peer.CIDRs {
		route := routetable.Route{Prefix: cidr, Gateway: gateway, DeviceIndex: path.DeviceIndex}
		if isEncapsulated {
			route = i.encapsulateRoute(route, gateway)
		} else if cidr.Addr().Is6() && gateway.Is4() {
			route.Gateway = routetable.DeriveNextHop(gateway)
		}
		// A bridge's route to the same prefix has a lower metric, so only the two halves of cidr override it.
		if i.table.IsConnectedNetwork(cidr) {
			route.Prefix = netip.PrefixFrom(cidr.Addr(), cidr.Bits()+1)
			routes = append(routes, route)
			route.Prefix = netip.PrefixFrom(netipx.PrefixLastIP(cidr), cidr.Bits()+1).Masked()
		}
		routes = append(routes, route)
	}
	return routes
}

func (i *installer) findPath(address netip.Addr) routetable.Path {
	path, isCached := i.paths[address]
	if !isCached && address.IsValid() {
		path = i.table.FindPath(address)
		i.paths[address] = path
	}
	return path
}

// prepareBridges enables proxy ARP on containers' bridges, because a container
// takes its whole block to be on its link.
func (i *installer) prepareBridges(localRoutes []routetable.Route) (err error) {
	for _, route := range localRoutes {
		if route.DeviceIndex != 0 && !i.preparedDevices[route.DeviceIndex] {
			i.preparedDevices[route.DeviceIndex] = true
			err = errors.Join(err, i.table.EnableProxyARP(route.DeviceIndex))
		}
	}
	return err
}

// addNextHop gives a host with IPv6 CIDRs and an IPv4 endpoint the address to which its peers route them.
func (i *installer) addNextHop(local api.HostRoutes) error {
	if i.hasNextHop || !slices.ContainsFunc(local.CIDRs, isIPv6) {
		return nil
	}
	address := i.names.getAddress(local.Endpoint)
	_, parseErr := netip.ParseAddrPort(local.Endpoint)
	switch isOnLink := !address.IsLoopback() && i.findPath(address).IsLocal; {
	case isOnLink && address.Is4():
		i.hasNextHop = true
		return i.table.AddNextHops(func(candidate netip.Prefix) bool { return candidate.Addr() == address })
	case !isOnLink && parseErr != nil && address.IsValid():
		// Peers resolve the name differently, as with 127.0.1.1 in /etc/hosts, and may get any address of a link.
		i.hasNextHop = true
		return i.table.AddNextHops(func(candidate netip.Prefix) bool { return !candidate.IsSingleIP() })
	default:
		return nil
	}
}

func (i *installer) listProblems() (problems []string) {
	if i.unrouted.countPeers() > 0 {
		example := i.unrouted.getExample()
		cause := "is not on a link of this host; use --install-routes auto, or own with a routing daemon, for hosts behind a router"
		switch address := i.names.getAddress(example.Endpoint); {
		case !address.IsValid():
			cause = "has not resolved; repair DNS, or advertise an IP address"
		case i.config.Mode == All:
		case i.findPath(address).OutputIndex == 0:
			cause = "has no route on this host; repair the network's configuration"
		default:
			cause = "is behind a router, and the VXLAN tunnel is not set up"
		}
		problems = append(problems, fmt.Sprintf("--install-routes cannot add routes to %d of the hosts, such as %q, whose endpoint %s %s", i.unrouted.countPeers(), example.Name, example.Endpoint, cause))
	}
	if i.lacksIPv6 {
		problems = append(problems, "this host has IPv6 disabled, so its containers get only IPv4; run `sysctl -w net.ipv6.conf.all.disable_ipv6=0`")
	}
	return problems
}
