package refill

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
)

func selectFrom(free, owned *block.Set, maxCount, minCount int) *block.Set {
	return selectParts(listFreeCIDRs(free, owned), order{Count: maxCount, UrgentCount: minCount})
}

func TestSelectedAddressesAreFreeAndWithinTheBounds(t *testing.T) {
	random, owned := rand.New(rand.NewPCG(1, 1)), block.NewSet(block.NewSpan(3, 1500))
	for range 2000 {
		free := owned.Copy()
		for range random.IntN(200) {
			first := random.Uint32N(1500)
			free.RemoveSpan(block.NewSpan(first, first+random.Uint32N(20)))
		}
		maxCount := 1 + random.IntN(600)
		minCount := random.IntN(maxCount + 1)
		selected := selectFrom(free, owned, maxCount, minCount)
		require.EqualValues(t, selected.Count(), selected.AndCardinality(&free.Bitmap))
		require.LessOrEqual(t, selected.Count(), maxCount)
		require.GreaterOrEqual(t, selected.Count(), min(max(minCount, 1), free.Count()))
	}
}

func TestDonorPrefersAWholeCIDRToSplittingOne(t *testing.T) {
	owned := block.NewSet(block.NewSpan(128, 256), block.NewSpan(1024, 2048))
	require.Equal(t, []block.Span{block.NewSpan(128, 256)}, selectFrom(owned, owned, 150, 0).ListAligned())
	require.Equal(t, []block.Span{block.NewSpan(1536, 2048)}, selectFrom(owned, owned, 600, 0).ListAligned())
}

func BenchmarkSelectParts(b *testing.B) {
	for _, rangeCount := range []block.Offset{100, 2000, 50000} {
		free := block.NewSet()
		for index := range rangeCount {
			free.AddSpan(block.NewSpan(8*index+1, 8*index+2+index%5))
		}
		b.Run(fmt.Sprint("ranges=", rangeCount), func(b *testing.B) {
			for b.Loop() {
				selectFrom(free, free, 64, 0)
			}
		})
	}
}

func TestStartRatesDoNotDependOnTheSamplingInterval(t *testing.T) {
	var fine, coarse startRates
	for range 100 {
		fine.addSample(2*time.Millisecond, 1)
	}
	coarse.addSample(200*time.Millisecond, 100)
	require.Equal(t, 422, coarse.predictCount(time.Second))
	require.InDelta(t, coarse.burst, fine.burst, 0.01)
	coarse.addSample(time.Minute, 0)
	require.Zero(t, coarse.predictCount(time.Second)+coarse.countRecent())
}
