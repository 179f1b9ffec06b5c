package timeline

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Every later release must read this segment. Never regenerate it.
func TestStoredSegmentWithIdentitiesIsRead(t *testing.T) {
	expected := []*Batch{
		{End: 100, HostName: "a-1", Site: "a", Cluster: 0x1122334455667788, IsDiscontinuous: true},
		{End: 300, Events: []Event{
			{Kind: Held, Time: 100, Offset: searchedOffset, Container: Container{ID: "web"}, Identity: 0x0102030405060708},
			newOwnership(Gained, 100, 0), newAllocation(Released, 250, ""),
		}},
		{End: 200},
	}
	data, err := os.ReadFile("testdata/identities.v1")
	require.NoError(t, err)
	require.Equal(t, expected, slices.Collect(DecodeBatches(data)))

	search := storeSearch{filter: Filter{Offset: searchedOffset}, cluster: expected[0].Cluster, yield: func() {}}
	require.Equal(t, Time(200), search.searchSegment(data).End, "the last batch retracts the time after 200")
	search.cluster++
	require.Empty(t, search.searchSegment(data).Periods)
}
