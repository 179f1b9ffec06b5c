package router

import (
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/overlay/expiring"
	"ringlet/internal/protocol/overlay/link"
)

const (
	// FloodWindowSize is the number of an origin's later floods that may overtake one.
	FloodWindowSize = 128
	// floodLifetime is how long a host remembers an origin after its last new flood.
	// It exceeds the time for which an overloaded fleet can delay a message.
	floodLifetime = 10 * time.Minute
)

// floodFilter recognizes the floods that a host has routed. A flood that it forgot
// would circulate again and multiply at each hop, so its capacity counts origins, not floods.
type floodFilter struct {
	// windows holds the newest sequences of each source, in ascending order.
	windows expiring.Cache[floodSource, []uint32]
}

// floodSource is one process of an origin, since each starts at a random Sequence.
type floodSource struct {
	origin       hostid.Node
	sequenceHigh uint32
}

func getFloodSource(m *link.Message) floodSource {
	return floodSource{m.Origin, uint32(m.Sequence >> 32)}
}

// hasFlood reports whether m was added, or precedes a full window of its source.
func (f *floodFilter) hasFlood(m *link.Message) bool {
	window, _ := f.windows.GetEntry(getFloodSource(m))
	index, found := slices.BinarySearch(window, uint32(m.Sequence))
	precedesWindow := index == 0 && len(window) == FloodWindowSize
	return found || precedesWindow
}

// addFlood requires that hasFlood(m) is false.
func (f *floodFilter) addFlood(m *link.Message) {
	window, _ := f.windows.GetEntry(getFloodSource(m))
	if len(window) == FloodWindowSize {
		window = slices.Delete(window, 0, 1)
	}
	index, _ := slices.BinarySearch(window, uint32(m.Sequence))
	f.windows.PutEntry(getFloodSource(m), slices.Insert(window, index, uint32(m.Sequence)))
}
