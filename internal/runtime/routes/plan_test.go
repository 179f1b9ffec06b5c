package routes

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/platform/routetable"
)

func TestPlanRoutesOnlyToPeersOnAConnectedNetwork(t *testing.T) {
	prefix, address := netip.MustParsePrefix, netip.MustParseAddr
	newHost := func(id, endpoint string, cidrs ...netip.Prefix) api.HostRoutes {
		return api.HostRoutes{Host: api.Host{ID: id}, Endpoint: endpoint, CIDRs: cidrs}
	}
	ownership := Ownership{SelfID: "self", Hosts: []api.HostRoutes{
		newHost("self", "192.0.2.1:6790", prefix("10.32.0.0/24"), prefix("10.48.0.0/24")),
		newHost("neighbor", "192.0.2.2:6790", prefix("10.32.1.0/24"), prefix("fd00::100/120")),
		newHost("IPv6 neighbor", "[2001:db8::2]:6790", prefix("10.32.2.0/24"), prefix("fd00::/120")),
		newHost("behind a router", "198.51.100.1:6790", prefix("10.32.3.0/24")),
		newHost("earlier identity", "192.0.2.1:6790", prefix("10.32.4.0/24")),
		newHost("no member", "", prefix("10.32.5.0/24")),
	}}
	const uplink, bridge = 2, 3
	networks := routetable.Networks{
		{Prefix: prefix("192.0.2.0/24"), DeviceIndex: uplink, LocalAddress: address("192.0.2.1")},
		{Prefix: prefix("2001:db8::/64"), DeviceIndex: uplink},
		{Prefix: prefix("10.48.0.0/12"), DeviceIndex: bridge},
	}
	require.ElementsMatch(t, []routetable.Route{
		{Prefix: prefix("10.32.0.0/24")},
		{Prefix: prefix("10.32.0.0/24"), IsExported: true},
		{Prefix: prefix("10.48.0.0/24"), DeviceIndex: bridge},
		{Prefix: prefix("10.48.0.0/24"), IsExported: true},
		{Prefix: prefix("10.32.1.0/24"), Gateway: address("192.0.2.2"), DeviceIndex: uplink},
		{Prefix: prefix("10.32.2.0/24"), Gateway: address("2001:db8::2"), DeviceIndex: uplink},
		{Prefix: prefix("fd00::100/120"), Gateway: address("fe80::82:c000:202"), DeviceIndex: uplink},
		{Prefix: prefix("fd00::/120"), Gateway: address("2001:db8::2"), DeviceIndex: uplink},
	}, planRoutes(ownership, networks, func(endpoint string) netip.Addr { return new(Installer).resolveEndpoint(t.Context(), endpoint) }))
}
