package ring

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPagesListExactlyTheUncoveredRanges(t *testing.T) {
	records, vector := generateFragmentedRecords()[:20_000], Vector{}
	for index := range records {
		records[index].Sequence = uint32(index % 7)
		vector[records[index].Author] = uint32(index % 8)
	}
	var decoded, listed Records
	require.NoError(t, decoded.UnmarshalBinary(records.Encode()))
	decodedVector, err := DecodeVector(vector.Encode())
	require.NoError(t, err)
	state := New(1 << 20)
	state.Load(decoded)
	require.NoError(t, state.CheckInvariants())

	for next, isFirst := uint32(0), true; next != 0 || isFirst; isFirst = false {
		var page Records
		page, next = state.ListUncovered(decodedVector, next, 1000)
		listed = append(listed, page...)
	}
	expected := slices.DeleteFunc(records, func(record Record) bool { return max(record.Sequence, 1) <= vector[record.Author] })
	require.True(t, slices.Equal(expected, listed))
}

// A daemon of cluster version 2 must be able to read such a list.
func TestRecordsWithoutSequencesKeepTheirFormat(t *testing.T) {
	records := generateFragmentedRecords()
	require.EqualValues(t, formatPlain, records[:10].Encode()[0])
	require.EqualValues(t, formatDeflate, records.Encode()[0])
}
