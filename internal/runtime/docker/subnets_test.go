package docker

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
)

func TestRequestUsesOnlySubnetsThatEveryNetworkOfItsPoolHas(t *testing.T) {
	var plan block.Plan
	var subnets []netip.Prefix
	for index := range 3 {
		subnets = append(subnets, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(index)}), 24))
		added, err := block.New(subnets[index], netip.Addr{}, nil)
		require.NoError(t, err)
		plan.Entries = append(plan.Entries, block.Entry{Block: added, Base: block.Offset(256 * index)})
	}
	first, err := parsePool(&plan, subnets[0].String())
	require.NoError(t, err)
	require.Empty(t, selectSharedPools(&plan, first, [][]netip.Prefix{subnets[1:]}))
	require.Empty(t, selectSharedPools(&plan, first, [][]netip.Prefix{{subnets[0], netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("10.0.0.0/8")}}))
	shared := selectSharedPools(&plan, first, [][]netip.Prefix{subnets[2:], subnets, subnets[:2]})
	require.Len(t, shared, 1)
	require.Equal(t, subnets[1], shared[0].Prefix)
	require.Equal(t, 512, mergeOffsets(append(shared, first)).Count())
}
