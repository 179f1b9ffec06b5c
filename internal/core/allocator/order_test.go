package allocator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
)

func (f *fixture) allocateOffsets(t *testing.T, count int) (offsets []block.Offset) {
	for range count {
		allocation, err := f.Allocate(Request{ID: fmt.Sprint("container-", len(f.entries))})
		require.NoError(t, err)
		offsets = append(offsets, allocation.Offset)
	}
	return offsets
}

func TestResumedDelaysAreOrderedByTheirRemainingTime(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 14))
	f.ResumeDelays([]Delay{
		{RemainingSeconds: 3600, Spans: []block.Span{block.NewSpan(10, 11)}},
		{RemainingSeconds: 5, Spans: []block.Span{block.NewSpan(12, 13), block.NewSpan(20, 30)}},
		{RemainingSeconds: 9, Spans: []block.Span{block.NewSpan(11, 12)}},
	})
	f.now += 6 * time.Second
	require.Equal(t, []Delay{
		{RemainingSeconds: 3, Spans: []block.Span{block.NewSpan(11, 12)}},
		{RemainingSeconds: 24, Spans: []block.Span{block.NewSpan(10, 11)}},
	}, f.ListDelays(f.CopySpace().Owned))
	require.Equal(t, []block.Offset{12, 13, 11, 10}, f.allocateOffsets(t, 4))
}

func TestAllocationsFillTheMostUsedRangeFirst(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 12), block.NewSpan(20, 23), block.NewSpan(30, 32))
	_, err := f.Allocate(Request{ID: "static", IsClaim: true, Offset: 31})
	require.NoError(t, err)
	require.Equal(t, []block.Offset{30, 20, 21, 22, 10, 11}, f.allocateOffsets(t, 6))
}

func TestSecondReleaseRestartsTheReuseDelay(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 12))
	for _, offset := range []block.Offset{10, 11, 10} {
		_, err := f.Allocate(Request{ID: "web", IsClaim: true, Offset: offset})
		require.NoError(t, err)
		f.Release("web")
		f.now += time.Second
	}
	require.Equal(t, []Delay{
		{RemainingSeconds: 28, Spans: []block.Span{block.NewSpan(11, 12)}},
		{RemainingSeconds: 29, Spans: []block.Span{block.NewSpan(10, 11)}},
	}, f.ListDelays(f.CopySpace().Owned))
	require.Equal(t, 2, f.Counts().Free)
	require.Equal(t, []block.Offset{11, 10}, f.allocateOffsets(t, 2))
}
