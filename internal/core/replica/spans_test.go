package replica_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
)

func generateSpans(count int, offsetLimit block.Offset) []block.Span {
	spans, random := make([]block.Span, count), rand.New(rand.NewPCG(1, uint64(count)))
	for index := range spans {
		first := random.Uint32N(offsetLimit - 8)
		spans[index] = block.NewSpan(first, first+1+random.Uint32N(8))
	}
	return spans
}

func TestJoinSpansCoversTheSameOffsetsInOrder(t *testing.T) {
	for _, count := range []int{0, 1, 100, 5000} {
		for _, offsetLimit := range []block.Offset{9, 200, 1 << 16, 1 << 20, math.MaxUint32} {
			spans := generateSpans(count, offsetLimit)
			var expected, actual []block.Offset
			for _, span := range spans {
				for offset := span.First; offset < span.End; offset++ {
					expected = append(expected, offset)
				}
			}
			slices.Sort(expected)
			for _, span := range replica.JoinSpans(spans) {
				require.True(t, actual == nil || actual[len(actual)-1]+1 < span.First, "adjacent spans are joined")
				for offset := span.First; offset < span.End; offset++ {
					actual = append(actual, offset)
				}
			}
			require.Equal(t, slices.Compact(expected), actual)
		}
	}
}

// createLongHistory returns the History of grantCount grants at random offsets of a /12.
func createLongHistory(t testing.TB, grantCount int) *replica.History {
	addresses := createBlock(t, "10.32.0.0/12")
	state := replica.New(addresses, env.NewLog(&memoryLog{}))
	require.NoError(t, state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: addresses}, replica.Local))
	for spans := range slices.Chunk(generateSpans(grantCount, addresses.Size()), 500) {
		records := slices.Repeat(createGrant(0), len(spans))
		for index, span := range spans {
			records[index].Span = span
		}
		require.NoError(t, state.MergeRecords(records, 1))
	}
	return state.History()
}

func TestListMissingAllocatesOnce(t *testing.T) {
	history, coverage := createLongHistory(t, 10_000), replica.CoverBefore(1)
	var spans []block.Span
	require.EqualValues(t, 1, testing.AllocsPerRun(10, func() { spans, _ = history.ListMissing(coverage, 2) }))
	require.Greater(t, len(spans), 9000)
}

// BenchmarkMissingSpans is the work that a host repeats for each page of a joiner's catch-up.
func BenchmarkMissingSpans(b *testing.B) {
	history := createLongHistory(b, 150_000)
	b.ReportAllocs()
	for b.Loop() {
		spans, _ := history.ListMissing(replica.CoverBefore(1), 2)
		require.NotEmpty(b, replica.JoinSpans(spans))
	}
}
