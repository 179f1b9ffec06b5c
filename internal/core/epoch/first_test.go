package epoch_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

func TestDivideBlockGivesContiguousEvenShares(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefix := netip.PrefixFrom(netip.MustParseAddr("10.32.0.0"), rapid.IntRange(12, 28).Draw(t, "prefixLength"))
		exclusion := netip.PrefixFrom(prefix.Addr(), prefix.Bits()+rapid.IntRange(1, 4).Draw(t, "exclusionBits"))
		addresses, err := block.New(prefix, netip.Addr{}, []netip.Prefix{exclusion})
		require.NoError(t, err)
		var epochs []*epoch.Epoch
		founderCount := 0
		for index, count := range rapid.SliceOfN(rapid.IntRange(1, 40), 1, 3).Draw(t, "founderCounts") {
			var founders []*epoch.Member
			for range count {
				founderCount++
				founders = append(founders, createMember(createForeignID(hostid.Domain(index+1), founderCount)))
			}
			slices.Reverse(founders)
			epochs = append(epochs, epoch.NewFirst(hostid.Domain(index+1), "site", founders, nil))
		}
		epoch.DivideBlock(addresses, epochs)

		var usable block.Set
		usable.AddSpan(block.NewSpan(0, addresses.Size()))
		for _, span := range addresses.Reserved {
			usable.RemoveSpan(span)
		}
		evenShare := float64(usable.Count()) / float64(founderCount)
		tolerance := evenShare / 8
		if founderCount >= 100 {
			tolerance = evenShare
		}
		var end block.Offset
		for _, first := range epochs {
			require.NoError(t, first.Validate(addresses.Size()))
			if evenShare >= 1 {
				require.Len(t, first.Records, len(first.Members))
			}
			for _, record := range first.Records {
				require.Equal(t, end, record.First)
				require.NotNil(t, first.FindMember(record.Owner))
				require.InDelta(t, evenShare, usable.CountInSpan(record.Span), tolerance+1)
				require.GreaterOrEqual(t, float64(record.Count()), evenShare/2)
				end = record.End
			}
		}
		require.Equal(t, addresses.Size(), end)
	})
}

func TestFoundersOfALargeClusterGetAboutOneCIDREach(t *testing.T) {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/12"), netip.Addr{}, nil)
	require.NoError(t, err)
	var founders []*epoch.Member
	for index := range 1800 {
		founders = append(founders, createMember(createForeignID(1, index+1)))
	}
	first := epoch.NewFirst(1, "site", founders, nil)
	epoch.DivideBlock(addresses, []*epoch.Epoch{first})
	require.Len(t, first.Records, 1800)
	cidrCount, end := 0, block.Offset(0)
	for _, record := range first.Records {
		require.Equal(t, end, record.First)
		require.Contains(t, []int{512, 1024}, record.Count())
		cidrCount, end = cidrCount+len(block.NewSet(record.Span).ListAligned()), record.End
	}
	require.Equal(t, addresses.Size(), end)
	require.Less(t, cidrCount, 2000)
}
