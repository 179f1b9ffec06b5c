package routes

import (
	"net/netip"

	"ringlet/internal/api"
)

// findEarlierGateway returns the gateway to which most addresses of peer were routed when its name first failed to resolve.
func (i *installer) findEarlierGateway(peer api.HostRoutes) netip.Addr {
	gateway, isKnown := i.earlierGateways[peer.Endpoint]
	if isKnown {
		return gateway
	}
	addressCounts := map[netip.Addr]int{}
	for _, cidr := range peer.CIDRs {
		for _, route := range i.table.FindPeerRoutes(cidr) {
			if cidr.Addr().Is4() {
				addressCounts[route.Gateway] += 1 << (cidr.Addr().BitLen() - max(cidr.Bits(), route.Prefix.Bits()))
			}
			if addressCounts[route.Gateway] > addressCounts[gateway] {
				gateway = route.Gateway
			}
		}
	}
	if i.earlierGateways == nil {
		i.earlierGateways = map[string]netip.Addr{}
	}
	i.earlierGateways[peer.Endpoint] = gateway
	return gateway
}
