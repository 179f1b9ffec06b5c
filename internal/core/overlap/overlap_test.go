package overlap_test

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/overlap"
)

func TestInterfaceAndItsRouteAreAtMostOneFinding(t *testing.T) {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/16"), netip.Addr{}, nil)
	require.NoError(t, err)
	addition := overlap.ComputeAddition(nil, block.NewPlan(addresses))
	for text, expected := range map[string][]overlap.Kind{
		"10.32.0.1/16": nil,
		"10.32.0.1/12": nil,
		"10.33.0.1/16": nil,
		"10.32.0.1/24": {overlap.Route},
		"10.33.0.1/12": {overlap.Route},
		"10.32.0.9/16": {overlap.InterfaceAddress},
		"10.32.0.9/32": {overlap.InterfaceAddress},
		"10.32.0.9/24": {overlap.InterfaceNetwork},
	} {
		address := netip.MustParsePrefix(text)
		var kinds []overlap.Kind
		for _, finding := range addition.FindOverlaps(overlap.Network{Interfaces: []overlap.Interface{{Name: "cni0", Address: address}}, Routes: []netip.Prefix{address.Masked()}}) {
			kinds = append(kinds, finding.Kind)
		}
		require.Equal(t, expected, kinds, text)
	}
}

func TestOnlyUsesOfNewlyUsableAddressesAreFindings(t *testing.T) {
	parse := netip.MustParsePrefix
	createBlock := func(cidr string) block.Block {
		addresses, err := block.New(parse(cidr), netip.Addr{}, nil)
		require.NoError(t, err)
		return addresses
	}
	previous := block.NewPlan(createBlock("10.32.0.0/16"))
	next := previous
	for _, change := range []block.Change{
		{AddedBlock: new(createBlock("10.48.0.0/16"))}, {IPv6Prefix: parse("fd00::/64")},
		{Reserved: &block.Reservation{Prefix: parse("10.48.1.0/24")}}, {Reserved: &block.Reservation{Prefix: parse("10.48.2.0/24"), IsStatic: true}},
	} {
		var err error
		next, err = next.Apply(change)
		require.NoError(t, err)
	}
	createInterface := func(name, address string) overlap.Network {
		return overlap.Network{Interfaces: []overlap.Interface{{Name: name, Address: parse(address)}}, Routes: []netip.Prefix{parse(address).Masked()}}
	}
	for _, test := range []struct {
		network  overlap.Network
		kind     overlap.Kind
		expected string
	}{
		{network: overlap.Network{Endpoint: "10.32.0.9:7000"}},
		{network: overlap.Network{Endpoint: "host.example:7000"}},
		{network: overlap.Network{Routes: []netip.Prefix{parse("0.0.0.0/0"), parse("0.0.0.0/1")}}},
		{network: createInterface("eth0", "10.48.1.9/16")},
		{network: createInterface("docker0", "172.17.0.1/16")},
		{network: createInterface("cni0", next.GetIPv6Gateway().String()+"/64")},
		{createInterface("docker0", "10.48.0.1/16"), overlap.ForeignBridge, `10.48.0.1/16 on the interface "docker0" of host "h"`},
		{createInterface("eth0", "10.49.0.1/15"), overlap.Route, "the route to 10.48.0.0/15"},
		{overlap.Network{Routes: []netip.Prefix{parse("10.0.0.0/8"), parse("10.0.0.0/8")}}, overlap.Route, `the route to 10.0.0.0/8 on host "h"`},
		{overlap.Network{Endpoint: "10.48.2.9:7000"}, overlap.Endpoint, `10.48.2.9, the address of host "h"`},
		{overlap.Network{ServiceCIDRs: []netip.Prefix{parse("10.96.0.0/12"), parse("10.0.0.0/9")}}, overlap.ServiceCIDR, "the Service CIDR 10.0.0.0/9"},
		{overlap.Network{Err: errors.New("interrupted")}, overlap.Unreadable, "cannot list the addresses in use: interrupted"},
	} {
		findings := overlap.ComputeAddition(previous, next).FindOverlaps(test.network)
		require.NoError(t, findings.CheckTolerated("h", test.kind))
		if test.kind != 0 {
			require.Len(t, findings, 1)
			require.ErrorContains(t, findings.CheckTolerated("h", test.kind-1), test.expected)
			require.Equal(t, test.kind == overlap.Route, (&overlap.Error{Findings: findings}).HasOnlyRoutes())
		}
	}
	for cidr, name := range map[string]string{"0.255.0.0/24": "unspecified", "127.255.0.0/24": "loopback", "169.254.255.0/24": "link-local", "239.0.0.0/24": "multicast", "255.255.255.0/24": "broadcast"} {
		findings := overlap.ComputeAddition(nil, block.NewPlan(createBlock(cidr))).FindOverlaps(overlap.Network{})
		require.ErrorContains(t, findings.CheckTolerated("h", overlap.Endpoint), "the "+name+" range")
	}
}
