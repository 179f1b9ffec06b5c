package overlap_test

import (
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
