package refill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
)

func TestCutPartStaysInsideAndKeepsThreeQuarters(t *testing.T) {
	for first := range block.Offset(70) {
		for count := 1; count < 600; count++ {
			for _, lowerCost := range []int{-1, 1} {
				free := freeSpan{Span: block.NewSpan(first, first+500), lowerCost: lowerCost}
				part, _ := free.cutPart(count)
				if part != part.Intersect(free.Span) || part.Count() > count || 4*part.Count() <= 3*min(count, 500) {
					t.Fatalf("cutPart(%d) of %v returned %v", count, free, part)
				}
			}
		}
	}
}

func TestCutPartIsAlignedAndNextToTheRecipient(t *testing.T) {
	span := block.NewSpan(3, 1001)
	part, cost := freeSpan{span, -1, 0}.cutPart(150)
	require.Equal(t, block.NewSpan(3, 128), part)
	require.Zero(t, cost)
	part, cost = freeSpan{span, 1, 0}.cutPart(150)
	require.Equal(t, block.NewSpan(864, 1001), part)
	require.Equal(t, 1, cost)
}

func TestShareIsBounded(t *testing.T) {
	large, small := offer{SpareCount: 920, ReadyCount: 1000, FreeCount: 1000}, offer{ReadyCount: 10, FreeCount: 40}
	require.Equal(t, 100, large.computeShare(spareAddresses, 100, 0))
	require.Equal(t, 500, large.computeShare(spareAddresses, 1000, 0))
	require.Equal(t, 920, large.computeShare(spareAddresses, 100_000, 0))
	require.Zero(t, small.computeShare(spareAddresses, 20, 0))
	require.Equal(t, 5, small.computeShare(reserveAddresses, 20, 1))
	require.Equal(t, 10, small.computeShare(reserveAddresses, 20, 15))
	require.Equal(t, 30, small.computeShare(delayedAddresses, 30, 30))
}

func TestDemandDoesNotDependOnTheSamplingInterval(t *testing.T) {
	var fine, coarse demand
	for step := range uint64(100) {
		fine.addSample(time.Duration(step+1)*2*time.Millisecond, step+1)
	}
	coarse.addSample(200*time.Millisecond, 100)
	require.Equal(t, 432, coarse.predictCount(time.Second))
	require.InDelta(t, coarse.burstRate, fine.burstRate, 0.01)
	coarse.addSample(time.Minute, 100)
	require.Zero(t, coarse.predictCount(time.Second)+coarse.countRecent())
}
