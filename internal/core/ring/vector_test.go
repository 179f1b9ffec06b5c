package ring

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
)

func TestPagesListExactlyTheUncoveredRanges(t *testing.T) {
	records, vector, positions := generateFragmentedRecords()[:20_000], Vector{}, map[Writer]uint32{}
	for index := range records {
		records[index].Incarnation, records[index].Sequence = uint32(index%3)<<30, uint32(index%7)
		writer, position := records[index].GetWriter(), uint32(index%5)
		vector, positions[writer] = append(vector, VectorEntry{writer, position}), max(positions[writer], position)
	}
	var decoded, listed Records
	require.NoError(t, decoded.UnmarshalBinary(records.Encode()))
	state := New(1 << 20)
	state.Load(decoded)
	require.NoError(t, state.CheckInvariants())

	for next, isFirst := uint32(0), true; next != 0 || isFirst; isFirst = false {
		var page Records
		page, next = state.ListUncovered(vector, next, 1000)
		listed = append(listed, page...)
	}
	expected := slices.DeleteFunc(records, func(record Record) bool { return max(record.Sequence, 1) <= positions[record.GetWriter()] })
	require.True(t, slices.Equal(expected, listed))
}

// A daemon of cluster version 2 must be able to read such a list.
func TestRecordsWithoutSequencesKeepTheirFormat(t *testing.T) {
	records := generateFragmentedRecords()
	require.EqualValues(t, formatPlain, records[:10].Encode()[0])
	require.EqualValues(t, formatDeflate, records.Encode()[0])
}

func TestRegistersOfTwoIncarnationsDiffer(t *testing.T) {
	first, second := New(testSize), New(testSize)
	record := Record{block.NewSpan(0, 1), Register{Version{1, 1}, makeHost(2), makeHost(1), 1, 7, 1, false}}
	first.Merge(record)
	record.Incarnation++
	second.Merge(record)
	require.NotEqual(t, first.Digest(), second.Digest())
	require.Len(t, first.Merge(record).Conflicts, 1)
	require.Equal(t, first.Digest(), second.Digest())
}
