package bgp

import (
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
)

// gateway is a next hop of a default route.
type gateway struct {
	Address   netip.Addr
	Interface string
}

// listGateways returns the next hops of all default routes in the main table.
func listGateways() (gateways []gateway, _ error) {
	addGateway := func(ip net.IP, linkIndex int) {
		address, isValid := netip.AddrFromSlice(ip)
		if link, err := net.InterfaceByIndex(linkIndex); isValid && err == nil {
			gateways = append(gateways, gateway{address.Unmap(), link.Name})
		}
	}
	for _, family := range []int{netlink.FAMILY_V4, netlink.FAMILY_V6} {
		// The filter's empty destination selects the default routes.
		routes, err := netlink.RouteListFiltered(family, &netlink.Route{}, netlink.RT_FILTER_DST)
		if err != nil {
			return nil, err
		}
		for _, route := range routes {
			addGateway(route.Gw, route.LinkIndex)
			for _, hop := range route.MultiPath {
				addGateway(hop.Gw, hop.LinkIndex)
			}
		}
	}
	return gateways, nil
}

// mergeGateways returns current, and those of previous whose interface now has no gateway of that family. A failed
// uplink can lose its default route, and its session must then show as down instead of disappearing.
func mergeGateways(previous, current []gateway) []gateway {
	merged := slices.Clone(current)
	for _, old := range previous {
		isReplacement := func(other gateway) bool {
			hasSameFamily := other.Address.Is4() == old.Address.Is4()
			return other.Address == old.Address || (other.Interface == old.Interface && hasSameFamily)
		}
		if !slices.ContainsFunc(current, isReplacement) {
			merged = append(merged, old)
		}
	}
	slices.SortStableFunc(merged, func(left, right gateway) int { return left.Address.Compare(right.Address) })
	return merged
}
