package routes

import (
	"net/netip"

	"ringlet/internal/platform/routetable"
)

// planRoutes returns the routes that ownership calls for.
//
// A local CIDR gets a blackhole, so that a packet for a free address does not
// return to the router. If an interface is on a network that contains the CIDR, as
// a containers' bridge is, a blackhole would hide the containers, so the route
// leads to that interface. A peer gets routes only if it is on a connected network.
func planRoutes(ownership Ownership, networks routetable.Networks, resolveEndpoint func(string) netip.Addr) []routetable.Route {
	var routes []routetable.Route
	for _, host := range ownership.Hosts {
		if host.ID == ownership.SelfID {
			for _, cidr := range host.CIDRs {
				routes = append(routes, routetable.Route{Prefix: cidr, DeviceIndex: networks.Find(cidr).DeviceIndex}, routetable.Route{Prefix: cidr, IsExported: true})
			}
			continue
		}
		gateway := resolveEndpoint(host.Endpoint)
		network := networks.Find(netip.PrefixFrom(gateway, gateway.BitLen()))
		// An earlier identity of this machine has the local address.
		if network.DeviceIndex == 0 || gateway == network.LocalAddress {
			continue
		}
		for _, cidr := range host.CIDRs {
			route := routetable.Route{Prefix: cidr, Gateway: gateway, DeviceIndex: network.DeviceIndex}
			if cidr.Addr().Is6() && gateway.Is4() {
				route.Gateway = routetable.DeriveNextHop(gateway)
			}
			routes = append(routes, route)
		}
	}
	return routes
}
