package replay

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/history"
)

func TestLaterRecordCountsAsTheArrivalOfThoseThatItSupersedes(t *testing.T) {
	hosts := [][]ringChange{
		{{at: 1, first: 8, end: 9, version: 2}, {at: 2, first: 0, end: 16, version: 3}, {at: 3, first: 20, end: 21, version: 2}},
		{{at: 7, first: 0, end: 16, version: 3}},
	}
	require.Equal(t, []history.Arrival{
		{Offset: 0, Version: 3, First: 2, Last: 7},
		{Offset: 8, Version: 2, First: 1, Last: 7},
		{Offset: 20, Version: 2, First: 3, Last: 99},
	}, listArrivals(slices.Concat(hosts...), hosts, 99))
}
