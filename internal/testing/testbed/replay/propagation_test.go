package replay

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/history"
)

func TestLaterRecordCountsAsTheArrivalOfThoseThatItSupersedes(t *testing.T) {
	always := []uptime{{0, math.MaxInt64}}
	hosts := []hostChanges{
		{[]ringChange{{at: 1, first: 8, end: 9, version: 2}, {at: 2, first: 0, end: 16, version: 3}, {at: 3, first: 20, end: 21, version: 2}}, always, []ringChange{{at: 1, first: 8, end: 9, version: 2}}},
		{[]ringChange{{at: 7, first: 0, end: 16, version: 3}}, always, nil},
	}
	require.Equal(t, []history.Arrival{
		{Offset: 0, Version: 3, First: 2, Last: 7, IsReceived: true},
		{Offset: 8, Version: 2, First: 1, Last: 7},
		{Offset: 20, Version: 2, First: 3, Last: 99, IsReceived: true},
	}, listArrivals(hosts, 99))
}

func TestHostIsTimedOnlyWhileItRuns(t *testing.T) {
	const second = history.Second
	createChange := func(at history.Microseconds, offset uint32) ringChange { return ringChange{at, offset, offset + 1, 1} }
	steady := hostChanges{[]ringChange{createChange(2*second, 0), createChange(12*second, 1)}, []uptime{{0, math.MaxInt64}}, nil}
	destroyed := hostChanges{[]ringChange{createChange(3*second, 2)}, []uptime{{0, 10 * second}}, nil}
	require.Equal(t, []history.Arrival{
		{Offset: 0, Version: 1, First: 2 * second, Last: 10*second - maxLogDelay, IsReceived: true},
		{Offset: 1, Version: 1, First: 12 * second, Last: 12 * second, IsReceived: true},
	}, listArrivals([]hostChanges{steady, destroyed}, 99*second))
}

func TestStrideKeepsTheChangesThatContainOneOfItsMultiples(t *testing.T) {
	list := []byte(`[[0,3,1,2],[3,7,1,3],[5,8,4000000000,10],[14,15,0,0]],"other":[[7,8,1,1]]}`)
	all := []ringChange{{9, 0, 3, 1<<32 | 2}, {9, 3, 7, 1<<32 | 3}, {9, 5, 8, 4000000000<<32 | 10}, {9, 14, 15, 0}}
	require.Equal(t, all, appendRingChanges(nil, list, 9, 1))
	require.Equal(t, []ringChange{all[0], all[2], all[3]}, appendRingChanges(nil, list, 9, 7))
}

func TestNeitherACatchUpNorALostLogLineDelaysARecord(t *testing.T) {
	const second = history.Second
	steady := hostChanges{[]ringChange{{20 * second, 0, 16, 3}}, []uptime{{0, math.MaxInt64}}, nil}
	// The joiner pulls a record that the later one had replaced before it reached this machine.
	joiner := hostChanges{[]ringChange{{81 * second, 8, 9, 2}}, []uptime{{80 * second, math.MaxInt64}}, nil}
	restarted := hostChanges{nil, []uptime{{0, 5 * second}, {6 * second, math.MaxInt64}}, nil}
	require.Equal(t, []history.Arrival{{Offset: 0, Version: 3, First: 20 * second, Last: 20 * second, IsReceived: true}},
		listArrivals([]hostChanges{steady, joiner, restarted}, 99*second))
}
