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

// CompleteHeld returns held, which is of kind Held, with the start and the pod that s has for the same allocation.
func (s *State) CompleteHeld(held Event) Event {
	known, found := s.allocations[held.Offset]
	if !found || known.ID != held.ID {
		return held
	}
	known.Name = cmp.Or(held.Name, known.Name)
	return known
}

// ListCheckpoint returns the events that begin a segment at start, so that it needs no earlier one.
func (s *State) ListCheckpoint(start Time) (events []Event) {
	for span := range s.owned.Spans() {
		events = append(events, Event{Kind: Gained, Time: start, Offset: span.First, End: span.End})
	}
	for _, offset := range slices.Sorted(maps.Keys(s.allocations)) {
		events = append(events, s.allocations[offset])
	}
	return events
}
