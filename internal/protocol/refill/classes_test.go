package refill

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
)

func TestWholeRouteCountsAsALargerCIDR(t *testing.T) {
	free := block.NewSet(block.NewSpan(3, 8), block.NewSpan(64, 128), block.NewSpan(512, 514))
	owned := block.NewSet(block.NewSpan(0, 256), block.NewSpan(512, 514))
	require.Equal(t, classCounts{71, 70, 70, 66, 66, 66, 66}, countByClass(free, slices.Collect(owned.Words())))
	require.Equal(t, classCounts{41, 40, 40, 40, 32, 32, 0}, countByClass(free, slices.Collect(owned.Words())).limitTo(41))
}

func TestSmallCIDRsFillOnlyTheRequiredCount(t *testing.T) {
	owned := block.NewSet(block.NewSpan(0, 1024))
	free := owned.Copy()
	for offset := block.Offset(64); offset < 1024; offset += 8 {
		free.Remove(offset)
	}
	for requiredCount, expected := range map[int]int{0: 64, 60: 64, 70: 72} {
		selected := selectParts(listFreeCIDRs(free, owned), order{Count: 300, RequiredCount: requiredCount, MinClass: maxClass})
		require.Equal(t, expected, selected.Count())
	}
}

// Commit 4c224661 decodes the counts as an array of 8 elements.
func TestCountsKeepTheirEncodingAndStandForContiguousSpace(t *testing.T) {
	sent := inventory{Domain: 7, HostCount: 1, HeldCount: 10, FreeCount: 120, AvailableCount: 110}
	sent.Spare, sent.Ready = classCounts{100, 2}, classCounts{40}
	var encoded []int
	require.NoError(t, codec.Decode(codec.Encode(sent.encodeCounts()), &encoded))
	require.Equal(t, []int{7, 1, 10, 120, 110, 100, 40, 0}, encoded)

	decoded, err := decodeInventory(sent.encodeCounts(), sizeClasses{}, fallbackCounts{})
	require.NoError(t, err)
	require.Equal(t, classCounts{100, 100, 100, 96, 96, 96, 64}, decoded.Spare)
}

func TestClassCountsMatchTheListOfFreeCIDRs(t *testing.T) {
	random, free, owned := rand.New(rand.NewPCG(1, 1)), block.NewSet(), block.NewSet()
	for range 3000 {
		first := random.Uint32N(1000)
		span := block.NewSpan(first, first+1<<random.IntN(8))
		switch random.IntN(3) {
		case 0:
			owned.AddSpan(span)
			free.AddSpan(span)
		case 1:
			owned.RemoveSpan(span)
			free.RemoveSpan(span)
		default:
			free.RemoveSpan(span)
		}
		var expected classCounts
		for _, cidr := range listFreeCIDRs(free, owned) {
			for class := range cidr.classifyPart(cidr.Count()) + 1 {
				expected[class] += cidr.Count()
			}
		}
		require.Equal(t, expected, countByClass(free, slices.Collect(owned.Words())))
	}
}
