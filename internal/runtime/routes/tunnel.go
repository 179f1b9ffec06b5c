package routes

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"

	"go4.org/netipx"

	"ringlet/internal/platform/firewall"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/platform/sysctl"
)

// fallbackUplinkMTU applies on a host that has no route to a peer, and no default route.
const fallbackUplinkMTU = 1500

// defaultRouteProbes are reserved for documentation, so they match only a default route.
var defaultRouteProbes = []netip.Addr{netip.MustParseAddr("203.0.113.254"), netip.MustParseAddr("3fff::1")}

// reversePathRelaxation follows the kernel, which applies the higher of an interface's value and that of "all".
var reversePathRelaxation = relaxation{
	setting: "rp_filter", strictValue: "1", relaxedValue: "3",
	isStrict: func(value string) bool {
		return value != "" && max(value, sysctl.ReadIPv4Setting("all", "rp_filter")) == "1"
	},
}

// tunnel keeps the VXLAN interface, its firewall rules, and the routes on which containers reach other hosts' own
// addresses.
type tunnel struct {
	members memberAddresses
	// uplinks holds, by index, the interfaces that have led to a member since the last reload.
	uplinks map[int]routetable.Link
	// hostAddress is the local endpoint as peers know it. source is the same, or invalid if it is not a local address.
	hostAddress, source netip.Addr
	// ingressName is the interface that has source, or "". Members' packets can arrive there although none leaves there.
	ingressName string
	// defaultInterfaces holds the names of the interfaces of the default routes.
	defaultInterfaces []string
	// deviceIndex is 0 while the tunnel is unusable.
	deviceIndex int
	// device and rules are what is installed.
	device            routetable.Tunnel
	rules             firewall.Tunnel
	relaxedInterfaces relaxedInterfaces
	hostRouteFamilies addressFamilies
	isRemoved         bool
	foreign           firewall.Foreign
	// isRetained means that only open connections keep the tunnel. isSwitching is that of firewall.Tunnel.
	isRetained, isSwitching bool
}

// PrepareTunnel creates the interfaces of a missing tunnel, and leaves them down. The containers that start before
// the first update, as after a reboot, then get the tunnel's MTU. That update reports any failure.
func PrepareTunnel(config Config) {
	table, err := routetable.Open()
	if err != nil {
		return
	}
	defer table.Close()
	if !config.HasTunnel() || table.HasTunnel() {
		return
	}
	endpoint, _ := netip.ParseAddrPort(config.Endpoint) // A name counts as IPv4.
	i := installer{config: config, table: table, paths: map[netip.Addr]routetable.Path{}}
	i.tunnel = tunnel{uplinks: map[int]routetable.Link{}, hostAddress: endpoint.Addr()}
	device := i.describeDevice()
	device.StaysDown = true
	_, _ = table.EnsureTunnel(device)
}

// updateTunnel must precede the routes to peers. isReload also compares the installed members and routing rules.
func (i *installer) updateTunnel(ownership Ownership, isReload, mayBeDamaged bool) error {
	t := &i.tunnel
	if ownership.Foreign != nil {
		t.foreign = *ownership.Foreign
	}
	added, removed := t.members.applyChanges(ownership, i.names.getAddress)
	if ownership.HasAllMembers {
		t.uplinks = map[int]routetable.Link{}
		t.members.keepUnresolved()
		added = t.members.listAddresses()
	}
	for _, address := range added {
		i.recordUplink(address)
	}
	// The ownership can become known between two reloads.
	if isReload || !t.hostAddress.IsValid() {
		t.hostAddress, t.source = i.selectHostAddress(added)
		t.ingressName = i.table.FindIngressInterface(t.source)
		t.defaultInterfaces = i.table.ListDefaultInterfaces(defaultRouteProbes)
	}
	// The rules precede the interface, which would otherwise accept any sender.
	if err := i.updateTunnelRules(added, removed, ownership.HasAllMembers, mayBeDamaged); err != nil {
		return fmt.Errorf(
			"install the rules that admit only members to the VXLAN tunnel, which need nftables with NAT: %w",
			err,
		)
	}
	if device := i.describeDevice(); isReload || device != t.device {
		earlierIndex := t.deviceIndex
		var err error
		t.device = device
		if t.deviceIndex, err = i.table.EnsureTunnel(device); err != nil {
			return err
		}
		if t.deviceIndex != earlierIndex {
			// The interface's reverse path filter can be read only now.
			if err := i.updateTunnelRules(nil, nil, false, true); err != nil {
				return err
			}
		}
	}
	err := i.updateHostRoutes(added, removed, ownership.HasAllMembers)
	if isReload {
		err = errors.Join(err, i.table.SetAddressLabels(i.listLabeledPrefixes()))
	}
	return err
}

// listLabeledPrefixes makes the derived address the host's source for a neighbor's containers if the uplink has no
// global IPv6 address. The kernel could otherwise select one of another interface, to which the neighbor has no route.
func (i *installer) listLabeledPrefixes() []netip.Prefix {
	if i.config.Mode != Auto || !i.tunnel.device.IPv6Address.IsValid() {
		return nil
	}
	return append(slices.DeleteFunc(slices.Clone(i.blocks), func(block netip.Prefix) bool { return !isIPv6(block) }), routetable.HostAddressPrefix)
}

// updateHostRoutes adds the routing rules of a family with its first route. From a family's first rule until the
// next boot, every route lookup of that family is slower, which adds a tenth to the kernel's time for a packet.
func (i *installer) updateHostRoutes(added, removed []netip.Addr, isComplete bool) error {
	t, routes, scope := &i.tunnel, i.planHostRoutes(added), routetable.Everything
	previous := t.hostRouteFamilies
	if isComplete {
		t.hostRouteFamilies = addressFamilies{}
	} else {
		scope = listHostPrefixes(slices.Concat(added, removed))
	}
	for _, route := range routes {
		t.hostRouteFamilies.addPrefix(route.Prefix)
	}
	return i.moveRoutes(routes, i.table.FindHostRoutes, func() error {
		err := i.table.ApplyHostRoutes(scope, routes)
		if isComplete || t.hostRouteFamilies != previous {
			err = errors.Join(err, i.table.SetSourceRules(slices.DeleteFunc(i.listContainerPrefixes(), t.hostRouteFamilies.lacksPrefix)))
		}
		return err
	})
}

type addressFamilies struct{ hasIPv4, hasIPv6 bool }

func (f *addressFamilies) addPrefix(prefix netip.Prefix) {
	f.hasIPv4, f.hasIPv6 = f.hasIPv4 || !isIPv6(prefix), f.hasIPv6 || isIPv6(prefix)
}

func (f *addressFamilies) lacksPrefix(prefix netip.Prefix) bool {
	if isIPv6(prefix) {
		return !f.hasIPv6
	}
	return !f.hasIPv4
}

func (i *installer) recordUplink(address netip.Addr) {
	index := i.findPath(address).OutputIndex
	if _, isKnown := i.tunnel.uplinks[index]; !isKnown && index != 0 {
		if link, err := i.table.DescribeLink(index); err == nil && link.Name != routetable.TunnelName {
			i.tunnel.uplinks[index] = link
		}
	}
}

// selectHostAddress prefers the address of the host's own name. While that has not resolved, members includes the
// installed ones, and so its earlier addresses. The last resort is the kernel's source for a peer, because the name may
// resolve to a loopback address.
func (i *installer) selectHostAddress(members []netip.Addr) (hostAddress, source netip.Addr) {
	candidates := []netip.Addr{i.names.getAddress(i.config.Endpoint)}
	if hostAddress = candidates[0]; !hostAddress.IsValid() {
		candidates = members
	}
	if !hostAddress.IsValid() || hostAddress.IsLoopback() {
		hostAddress = netip.Addr{}
		for _, address := range slices.Concat(members, defaultRouteProbes) {
			if path := i.findPath(address); !hostAddress.IsValid() && path.OutputIndex != 0 {
				hostAddress = path.Source
			}
		}
	}
	isUsable := func(address netip.Addr) bool { return !address.IsLoopback() && i.findPath(address).IsLocal }
	if index := slices.IndexFunc(candidates, isUsable); index >= 0 && (!slices.Contains(candidates, hostAddress) || !isUsable(hostAddress)) {
		hostAddress = candidates[index]
	}
	if i.findPath(hostAddress).IsLocal {
		return hostAddress, hostAddress
	}
	return hostAddress, netip.Addr{}
}

// getMissingAddress returns hostAddress if no interface has it. It may be a NAT gateway's, or not be configured yet.
func (t *tunnel) getMissingAddress() netip.Addr {
	if t.source.IsValid() {
		return netip.Addr{}
	}
	return t.hostAddress
}

func (i *installer) describeDevice() routetable.Tunnel {
	t := &i.tunnel
	for _, address := range defaultRouteProbes {
		if len(t.uplinks) == 0 {
			i.recordUplink(address)
		}
	}
	var sizes []int
	for _, uplink := range t.uplinks {
		sizes = append(sizes, uplink.MTU)
	}
	if len(sizes) == 0 {
		sizes = []int{fallbackUplinkMTU}
	}
	device := routetable.Tunnel{
		Port: int(i.config.VXLANPort),
		MTU:  routetable.ComputeTunnelMTU(slices.Min(sizes), t.hostAddress),
	}
	if t.hostAddress.Is4() && slices.ContainsFunc(i.blocks, isIPv6) {
		device.IPv6Address = routetable.DeriveHostAddress(t.hostAddress)
	}
	return device
}

// updateTunnelRules reads the installed rules only if they mayBeDamaged, and the installed members only with
// isComplete.
func (i *installer) updateTunnelRules(added, removed []netip.Addr, isComplete, mayBeDamaged bool) error {
	t := &i.tunnel
	expected := firewall.Tunnel{
		InterfaceName:     routetable.TunnelName,
		Port:              i.config.VXLANPort,
		NetworkIdentifier: routetable.NetworkIdentifier,
		Blocks: slices.Clone(
			i.blocks,
		),
		HostAddresses:     []netip.Addr{t.hostAddress, routetable.DeriveHostAddress(t.hostAddress)},
		LocalEndpoint:     t.source,
		HostRouteMark:     routetable.HostRouteMark,
		Masquerades:       i.config.Masquerades,
		Unmasqueraded:     t.foreign.Unmasqueraded,
		Unrouted:          t.foreign.Unrouted,
		IsImporting:       t.foreign.IsImporting,
		RelaxedInterfaces: t.rules.RelaxedInterfaces,
		DefaultInterfaces: t.defaultInterfaces,
		RoutesDirectly:    i.config.Mode == Auto || i.config.Mode == All,
		NextHopPrefix:     routetable.NextHopPrefix,
		IsSwitching:       t.isSwitching,
		OverriddenBlocks:  i.table.SelectOverriddenBlocks(i.blocks),
	}
	for _, index := range slices.Sorted(maps.Keys(t.uplinks)) {
		expected.Uplinks = append(expected.Uplinks, t.uplinks[index].Name)
	}
	if t.ingressName != "" && !slices.Contains(expected.Uplinks, t.ingressName) {
		expected.Uplinks = append(expected.Uplinks, t.ingressName)
	}
	if !isComplete && !mayBeDamaged && len(added)+len(removed) == 0 && reflect.DeepEqual(expected, t.rules) {
		return nil
	}
	interfaces := append([]string{routetable.TunnelName}, expected.Uplinks...)
	var rulesErr error
	err := t.relaxedInterfaces.update(reversePathRelaxation, interfaces, func(relaxed []string) error {
		expected.RelaxedInterfaces = relaxed
		t.rules, rulesErr = expected, errRulesDiffer
		if !isComplete {
			rulesErr = useFirewall(func(rules firewall.Firewall) error {
				if !rules.HasTunnel(expected) {
					return errRulesDiffer
				}
				return rules.ChangeMembers(added, removed)
			})
		}
		if rulesErr != nil {
			rulesErr = useFirewall(
				func(rules firewall.Firewall) error { return rules.SetTunnel(expected, t.members.listAddresses()) },
			)
		}
		return rulesErr
	})
	if rulesErr != nil {
		return rulesErr
	}
	return err
}

var errRulesDiffer = errors.New("the installed rules differ")

// planHostRoutes routes containers' replies to another host's own traffic on the path of that traffic,
// because the network between the hosts may drop a packet that has a container's source address.
func (i *installer) planHostRoutes(members []netip.Addr) (routes []routetable.Route) {
	if i.tunnel.deviceIndex == 0 {
		return nil
	}
	hasIPv6 := slices.ContainsFunc(i.blocks, isIPv6)
	addRoute := func(destination, endpoint netip.Addr) {
		route := routetable.Route{Prefix: netip.PrefixFrom(destination, destination.BitLen()), IsHostRoute: true}
		routes = append(routes, i.encapsulateRoute(route, endpoint))
	}
	for _, endpoint := range members {
		path := i.findPath(endpoint)
		if path.IsLocal || endpoint == i.tunnel.hostAddress {
			continue
		}
		if i.isEncapsulated(path) && (endpoint.Is4() || hasIPv6) {
			addRoute(endpoint, endpoint)
		}
		if !endpoint.Is4() || !hasIPv6 {
			continue
		}
		// A derived address has the path of its host's containers. No router has a route to it.
		derived := routetable.DeriveHostAddress(endpoint)
		if i.config.Mode == Auto && !i.isEncapsulated(path) {
			routes = append(routes, routetable.Route{
				Prefix: netip.PrefixFrom(derived, derived.BitLen()), IsHostRoute: true,
				Gateway: routetable.DeriveNextHop(endpoint), DeviceIndex: path.DeviceIndex,
			})
		} else {
			addRoute(derived, endpoint)
		}
	}
	return routes
}

// listHostPrefixes returns the destinations that planHostRoutes can give members.
func listHostPrefixes(members []netip.Addr) (prefixes []netip.Prefix) {
	for _, endpoint := range members {
		for _, address := range slices.Compact([]netip.Addr{endpoint, routetable.DeriveHostAddress(endpoint)}) {
			prefixes = append(prefixes, netip.PrefixFrom(address, address.BitLen()))
		}
	}
	return prefixes
}

// listContainerPrefixes omits the host's own address, so that a VXLAN packet never enters the tunnel again.
func (i *installer) listContainerPrefixes() []netip.Prefix {
	var builder netipx.IPSetBuilder
	for _, prefix := range i.blocks {
		builder.AddPrefix(prefix)
	}
	if i.tunnel.hostAddress.IsValid() {
		builder.Remove(i.tunnel.hostAddress)
	}
	addresses, _ := builder.IPSet() // The prefixes are valid.
	return addresses.Prefixes()
}

// isEncapsulated reports whether the routes to a peer whose endpoint has path lead through the tunnel.
func (i *installer) isEncapsulated(path routetable.Path) bool {
	sharesLink := path.DeviceIndex != 0 && !i.tunnel.uplinks[path.DeviceIndex].LacksLinkLayer
	return i.tunnel.deviceIndex != 0 && (i.config.Mode == VXLAN || (i.config.Mode == Auto && !sharesLink))
}

func (i *installer) encapsulateRoute(route routetable.Route, endpoint netip.Addr) routetable.Route {
	route.Gateway, route.DeviceIndex = endpoint, i.tunnel.deviceIndex
	return i.table.Encapsulate(route, i.tunnel.source)
}

// removeTunnel deletes what a run in another mode has left. It must follow the routes that replace the tunnel's.
func (i *installer) removeTunnel() error {
	if i.tunnel.isRemoved {
		return nil
	}
	if err := i.table.RemoveTunnel(); err != nil {
		return err
	}
	err := i.tunnel.relaxedInterfaces.update(
		reversePathRelaxation,
		nil,
		func([]string) error { return useFirewall(firewall.Firewall.RemoveTunnel) },
	)
	i.tunnel.isRemoved = err == nil
	return err
}
