package timeline

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

const searchedOffset = 9

func encodeSegment(end Time, events ...Event) []byte {
	return (&Batch{End: end, Events: events, HostName: "a-1"}).Encode()
}

func newOwnership(kind EventKind, at Time, recordVersion uint64) Event {
	return Event{Kind: kind, Time: at, Offset: 8, End: 16, RecordVersion: recordVersion}
}

func newAllocation(kind EventKind, at Time, id string) Event {
	return Event{Kind: kind, Time: at, Offset: searchedOffset, Container: Container{ID: id}}
}

// searchSegments treats the segments as those of successive hosts, of which only the last still runs.
func searchSegments(t testing.TB, filter Filter, segments ...[]byte) api.History {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	merged := newMerger(1000)
	for index, data := range segments {
		found := (&storeSearch{filter: filter, yield: func() {}}).searchSegment(data)
		found.Segment.Source.Node, found.IsCurrent = hostid.Node(index), index == len(segments)-1
		merged.addMatches(&found)
	}
	return merged.buildHistory(filter, block.NewPlan(addresses), time.Hour, false)
}

func newThreeOwners() [][]byte {
	return [][]byte{
		encodeSegment(300, newOwnership(Gained, 100, 0), newAllocation(Allocated, 110, "first"),
			newAllocation(Released, 120, ""), newOwnership(Lost, 200, 2)),
		encodeSegment(500, newOwnership(Gained, 210, 2), newAllocation(Allocated, 220, "second"),
			newAllocation(Released, 230, ""), newOwnership(Lost, 400, 3)),
		encodeSegment(900, newOwnership(Gained, 410, 3), newAllocation(Allocated, 420, "third")),
	}
}

func TestGrantsInTransitAreNoGaps(t *testing.T) {
	history := searchSegments(t, Filter{Offset: searchedOffset}, newThreeOwners()...)
	require.True(t, history.IsComplete)
	require.Equal(t, Time(100).ToUTC(), history.RecordedSince)
	require.Len(t, history.Allocations, 3)
	require.Equal(t, api.AllocationHeld, history.Allocations[2].State)
}

// The donor's clock may be an hour behind, and its containers may have had the address during that hour.
func TestTransferBetweenDistantTimesIsAGap(t *testing.T) {
	for adoptedAt, expectedEnd := range map[Time]Time{1200: 1200, 3_600_200: 200} {
		known := listKnownIntervals(nil, []segmentPeriod{
			{period: period{First: newOwnership(Gained, 100, 0), End: 200, HasEnded: true, NextRecordVersion: 2}},
			{period: period{First: newOwnership(Gained, adoptedAt, 2), End: adoptedAt}},
		})
		require.Equal(t, interval{100, expectedEnd}, known[0])
	}
}

func TestLostHistoryOfAnOwnerIsAGap(t *testing.T) {
	segments := newThreeOwners()
	history := searchSegments(t, Filter{Offset: searchedOffset}, segments[0], segments[2])
	require.False(t, history.IsComplete)
	require.Equal(t, []api.Interval{{Start: Time(200).ToUTC(), End: Time(410).ToUTC()}}, history.Gaps)
	for at, isComplete := range map[Time]bool{99: false, 115: true, 150: true, 225: false, 415: true, 1000: true} {
		history := searchSegments(t, Filter{Offset: searchedOffset, At: at}, segments[0], segments[2])
		require.Equal(t, isComplete, history.IsComplete, "at %d", at)
	}
}

func TestAllocationOnASilentHostHasAnUnknownEnd(t *testing.T) {
	history := searchSegments(t, Filter{Offset: searchedOffset}, newThreeOwners()[2], nil)
	require.Equal(t, api.AllocationUnknown, history.Allocations[0].State)
	// The first gap is that of the donor, whose records are missing.
	require.Equal(t, []api.Interval{{Start: Time(1).ToUTC(), End: Time(410).ToUTC()}, {Start: Time(900).ToUTC(), End: Time(1000).ToUTC()}}, history.Gaps)
}

func TestDamagedBatchEndsItsSegment(t *testing.T) {
	first := encodeSegment(200, newOwnership(Gained, 100, 0))
	second := encodeSegment(1000, newAllocation(Allocated, 300, "web"))
	for index := range second {
		damaged := append(append([]byte{}, first...), second...)
		damaged[len(first)+index] ^= 1
		for _, data := range [][]byte{damaged, damaged[:len(first)+index]} {
			history := searchSegments(t, Filter{Offset: searchedOffset, At: 500}, data, nil)
			require.False(t, history.IsComplete, "byte %d", index)
			require.Empty(t, history.Allocations, "byte %d", index)
		}
	}
}

func TestSearchFindsANameThatWasSetLater(t *testing.T) {
	named := newAllocation(Named, 120, "docker/1")
	named.Name = "web"
	history := searchSegments(t, Filter{Name: "web"}, encodeSegment(200, newAllocation(Allocated, 110, "docker/1"), named))
	require.Equal(t, Time(110).ToUTC(), history.Allocations[0].Start)
	require.False(t, history.IsComplete)
}

func TestSearchFindsTheContainerIDThatARuntimePrints(t *testing.T) {
	containerID := "0ef00d2ec7347f5b4d29ef132335232bab52e69ed19c8308739d57105b9da5cf"
	segment := encodeSegment(200, newAllocation(Allocated, 110, "cni/pods/"+containerID+"/eth0"))
	for name, expectedCount := range map[string]int{
		containerID: 1, containerID[:12]: 1, containerID[:11]: 0, containerID[1:]: 0, containerID + "/eth0": 0, "pods": 0, "eth0": 0,
	} {
		require.Len(t, searchSegments(t, Filter{Name: name}, segment).Allocations, expectedCount, name)
	}
}

func FuzzSearchSegment(f *testing.F) {
	for _, data := range newThreeOwners() {
		f.Add(data[frameHeaderBytes:], "")
		f.Add(data[frameHeaderBytes:], "second")
	}
	f.Fuzz(func(t *testing.T, body []byte, name string) {
		history := searchSegments(t, Filter{Offset: searchedOffset, Name: name}, addFrameHeader(body), body)
		for _, gap := range history.Gaps {
			require.False(t, history.IsComplete, "gap %v", gap)
		}
	})
}

// buildChurnSegment returns a segment of about 1 MiB, in which containers have 5,000 addresses in turn.
func buildChurnSegment() (data []byte) {
	data = encodeSegment(0, Event{Kind: Gained, End: 1 << 20})
	for index := Time(0); len(data) < 1<<20; index++ {
		allocated := Event{Kind: Allocated, Time: 2 * index, Offset: block.Offset(index % 5000), Identity: 1<<62 + uint64(index)}
		allocated.Container = Container{ID: fmt.Sprintf("cni/pods/%064x/eth0", index), Name: fmt.Sprintf("shop/web-%d.", index)}
		data = append(data, (&Batch{End: 2*index + 1, Events: []Event{allocated, {Kind: Released, Time: 2*index + 1, Offset: allocated.Offset}}}).Encode()...)
	}
	return data
}

// N526: a search decoded every batch of every segment.
func TestSearchDecodesOnlyTheBatchesThatCanMatch(t *testing.T) {
	data := buildChurnSegment()
	// The offsets have encodings of 1, 2 and 3 bytes.
	for _, filter := range []Filter{{Offset: 9}, {Offset: 200}, {Offset: 4000}, {Name: "shop/web-4000."}} {
		decodedCount, expectedCount := 0, 0
		found := (&storeSearch{filter: filter, yield: func() { decodedCount++ }}).searchSegment(data)
		var end Time
		for batch := range DecodeBatches(data) {
			end = batch.End
			for _, event := range batch.Events {
				if event.Kind == Gained && filter.Name == "" || event.Kind == Allocated && filter.matchesContainer(event.Offset, event.Container) {
					expectedCount++
				}
			}
		}
		require.Len(t, found.Periods, expectedCount, "%+v", filter)
		require.True(t, found.Periods[0].HasEnded)
		require.Equal(t, []int64{int64(len(data)), int64(end)}, []int64{found.Size, int64(found.End)})
		require.Less(t, decodedCount, 50, "%+v", filter)
	}
}

func BenchmarkSearchSegment(b *testing.B) {
	data, search := buildChurnSegment(), storeSearch{filter: Filter{Offset: 4000}, yield: func() {}}
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		search.searchSegment(data)
	}
}

// A release that was not durable, or an old disk, brings an allocation back.
func TestEndedPeriodHidesNoLaterOne(t *testing.T) {
	for _, identity := range []uint64{0, 7} {
		allocated := newAllocation(Allocated, 110, "web")
		allocated.Identity = identity
		merged := newMerger(1000)
		for start, data := range map[Time][]byte{
			100: encodeSegment(300, allocated, newAllocation(Released, 200, "")),
			500: encodeSegment(600, allocated),
			600: encodeSegment(700, allocated),
		} {
			found := (&storeSearch{filter: Filter{Offset: searchedOffset}, yield: func() {}}).searchSegment(data)
			found.Segment.Start = start
			merged.addMatches(&found)
		}
		allocations, _ := merged.listPeriods()
		var intervals []interval
		for _, joined := range joinAllocations(allocations) {
			intervals = append(intervals, joined.getInterval())
		}
		require.Equal(t, []interval{{110, 200}, {500, 700}}, intervals)
	}
}
