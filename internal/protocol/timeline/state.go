package timeline

import (
	"cmp"
	"maps"
	"slices"

	"ringlet/internal/core/block"
)

// State is the result of a host's events so far. The zero value is empty.
type State struct {
	// allocations holds the Allocated or Held event of each allocated offset.
	allocations map[block.Offset]Event
	owned       block.Set
}

// Apply adds event to the state.
func (s *State) Apply(event Event) {
	switch event.Kind {
	case Allocated, Held:
		if s.allocations == nil {
			s.allocations = map[block.Offset]Event{}
		}
		s.allocations[event.Offset] = event
	case Named:
		if allocation, found := s.allocations[event.Offset]; found {
			allocation.Name = event.Name
			s.allocations[event.Offset] = allocation
		}
	case Released:
		delete(s.allocations, event.Offset)
	case Gained:
		s.owned.AddSpan(block.NewSpan(event.Offset, event.End))
	case Lost:
		s.owned.RemoveSpan(block.NewSpan(event.Offset, event.End))
	case Diagnosed:
	}
}

// CopyStarts gives each Held allocation of s the start and the pod that earlier has for the same identity.
// An equal ID and address prove nothing, because another container may have had the address in between.
func (s *State) CopyStarts(earlier *State) {
	for offset, held := range s.allocations {
		known := earlier.allocations[offset]
		if held.Kind == Held && held.Identity != 0 && known.Identity == held.Identity && known.Time <= held.Time {
			known.Name = cmp.Or(held.Name, known.Name)
			s.allocations[offset] = known
		}
	}
}

// ResetStarts makes each allocation one that is Held at start.
func (s *State) ResetStarts(start Time) {
	for offset, allocation := range s.allocations {
		allocation.Kind, allocation.Time = Held, start
		s.allocations[offset] = allocation
	}
}

// ListCheckpoint returns the events that begin a segment at start, so that it needs no earlier one.
// The spans are last, so that no prefix shows an allocated address as free.
func (s *State) ListCheckpoint(start Time) (events []Event) {
	for _, offset := range slices.Sorted(maps.Keys(s.allocations)) {
		events = append(events, s.allocations[offset])
	}
	for span := range s.owned.Spans() {
		events = append(events, Event{Kind: Gained, Time: start, Offset: span.First, End: span.End})
	}
	return events
}
