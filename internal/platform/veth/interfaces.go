package veth

import (
	"errors"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// replyTableBase plus an interface's index is the container's routing table for the packets
// from the addresses of the pair that had the default route when that interface was added.
const replyTableBase = 1 << 30

// mainRoute is a route of the container's main table.
type mainRoute struct {
	destination           netip.Prefix
	gateway               netip.Addr
	deviceIndex, priority uint32
}

// listMainRoutes omits link-local destinations.
func (p *Pair) listMainRoutes() (routes []mainRoute, _ error) {
	visit := func(header, attributes rtnetlink.Attributes) {
		family, length, table, kind := header[0], int(header[1]), header[4], header[7]
		destination := attributes.FindAddress(unix.RTA_DST)
		if length == 0 && family == unix.AF_INET {
			destination = netip.IPv4Unspecified()
		} else if length == 0 {
			destination = netip.IPv6Unspecified()
		}
		if table == unix.RT_TABLE_MAIN && kind == unix.RTN_UNICAST && !destination.IsLinkLocalUnicast() {
			routes = append(routes, mainRoute{
				netip.PrefixFrom(destination, length), attributes.FindAddress(unix.RTA_GATEWAY),
				attributes.FindUint32(unix.RTA_OIF), attributes.FindUint32(unix.RTA_PRIORITY),
			})
		}
	}
	// A dump of all families would wait for the kernel's global lock.
	err := errors.Join(p.dumpFamily(unix.AF_INET, unix.RTM_GETROUTE, unix.SizeofRtMsg, visit), p.dumpFamily(unix.AF_INET6, unix.RTM_GETROUTE, unix.SizeofRtMsg, visit))
	return routes, err
}

// selectPreferredRoutes returns the route with the lowest metric to each destination.
func selectPreferredRoutes(routes []mainRoute) map[netip.Prefix]mainRoute {
	preferred := map[netip.Prefix]mainRoute{}
	for _, route := range routes {
		if other, isKnown := preferred[route.destination]; !isKnown || route.priority < other.priority {
			preferred[route.destination] = route
		}
	}
	return preferred
}

// RecordPreferredRoutes must precede the deletion of a pair that Create will replace.
// Configure then takes back the destinations that other pairs' fallback routes have inherited.
func (p *Pair) RecordPreferredRoutes() error {
	containerEnd, err := getLink(p.Namespace.Socket, 0, p.ContainerName)
	if errors.Is(err, unix.ENODEV) {
		return nil
	} else if err != nil {
		return err
	}
	routes, err := p.listMainRoutes()
	p.wasPreferred = map[netip.Prefix]bool{}
	for destination, route := range selectPreferredRoutes(routes) {
		p.wasPreferred[destination] = route.deviceIndex == containerEnd.index
	}
	return err
}

// findTakenDestinations returns the highest metric of each destination that routes keep from the pair.
func (p *Pair) findTakenDestinations(routes []mainRoute) map[netip.Prefix]uint32 {
	priorities := map[netip.Prefix]uint32{}
	for _, route := range routes {
		if isFallback := route.priority == sourceTableBase+route.deviceIndex; !isFallback || !p.wasPreferred[route.destination] {
			priorities[route.destination] = max(priorities[route.destination], route.priority)
		}
	}
	return priorities
}

// listDivertedDestinations returns the destinations for which otherRoutes would take the replies of a pair that has the
// default route. It omits the networks behind a bridge or a VPN of the container, which the pair does not reach.
func (p *Pair) listDivertedDestinations(address netip.Addr, otherRoutes []mainRoute) (destinations []netip.Prefix) {
	// The kernel gives an IPv6 route without a metric that of IP6_RT_PRIO_USER.
	var ownPriority uint32
	if address.Is6() {
		ownPriority = 1024
	}
	isInnerByIndex := map[uint32]bool{}
	for destination, route := range selectPreferredRoutes(otherRoutes) {
		if destination.Addr().Is4() != address.Is4() || (destination.Bits() == 0 && route.priority > ownPriority) {
			continue
		}
		if _, isKnown := isInnerByIndex[route.deviceIndex]; !isKnown {
			device, _ := getLink(p.Namespace.Socket, route.deviceIndex, "") // A multipath route has no interface.
			isInnerByIndex[route.deviceIndex] = slices.Contains([]string{"bridge", "tun", "wireguard"}, device.kind)
		}
		if !isInnerByIndex[route.deviceIndex] {
			destinations = append(destinations, destination)
		}
	}
	return destinations
}

// addReplyRule keeps the packets from the pair that has the default route, and thus no source rule, on
// that pair. They would otherwise follow the routes of the interface index, and fail a reverse path filter.
// The rule's table has only the destinations of routes, so the main table still selects every other path.
func (p *Pair) addReplyRule(index uint32, address netip.Addr, routes []Route, otherRoutes []mainRoute) error {
	preferred := selectPreferredRoutes(otherRoutes)
	first := preferred[netip.PrefixFrom(address, 0).Masked()]
	if first.gateway != GetGateway(address) {
		return nil
	}
	var destinations []netip.Prefix
	for _, route := range routes {
		destination := route.Destination.Masked()
		other, isTaken := preferred[destination]
		isPreferred := !route.IsSkipped && (!isTaken || route.Priority < other.priority)
		// The DEL of another later pair deletes its reply rule, and leaves its destination to this pair.
		canInherit := other.gateway == first.gateway && other.deviceIndex != first.deviceIndex
		if (isPreferred || canInherit) && route.isInMainTable() && destination.Addr().Is4() == address.Is4() && !slices.Contains(destinations, destination) {
			destinations = append(destinations, destination)
		}
	}
	if len(destinations) == 0 {
		return nil
	}
	var source netip.Addr
	err := p.dumpFamily(getFamily(address), unix.RTM_GETADDR, unix.SizeofIfAddrmsg, func(header, attributes rtnetlink.Attributes) {
		if scope := header[3]; !source.IsValid() && header.GetUint32(1) == first.deviceIndex && scope == unix.RT_SCOPE_UNIVERSE {
			source = attributes.FindAddress(unix.IFA_ADDRESS)
		}
	})
	if err != nil || !source.IsValid() {
		return err
	}
	return p.addSourceRule(first.deviceIndex, source, replyTableBase+index, destinations...)
}
