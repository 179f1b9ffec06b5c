package oldallocator

import (
	"time"
)

// MaxEventCount limits the events that wait for TakeEvents.
const MaxEventCount = 1 << 16

// EventKind says what happened to an allocation.
type EventKind string

// The kinds of event. Named is for a name that becomes known only after the start.
const (
	Allocated EventKind = "allocated"
	Named     EventKind = "named"
	Released  EventKind = "released"
)

// Event is one step in the life of an allocation.
type Event struct {
	// Time is on the loop's clock.
	Time time.Duration
	Kind EventKind
	Allocation
}

// pendingEvent refers to its allocation, whose attributes are set after its start.
type pendingEvent struct {
	time       time.Duration
	kind       EventKind
	allocation *Allocation
}

type history struct {
	// notify is nil while no events are recorded.
	notify       func()
	events       []pendingEvent
	droppedCount int
}

// RecordEvents starts recording, and returns the allocations that precede all
// events. notify is called when an event is the only one that waits. It must not block.
func (a *Allocator) RecordEvents(notify func()) []Allocation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.history.notify = notify
	return a.copyAllocations()
}

func (a *Allocator) recordEvent(allocation *Allocation, kind EventKind) {
	switch h := &a.history; {
	case h.notify == nil:
	case len(h.events) == MaxEventCount:
		h.droppedCount++
	default:
		if h.events = append(h.events, pendingEvent{a.loop.Now(), kind, allocation}); len(h.events) == 1 {
			h.notify()
		}
	}
}

// TakeEvents moves the oldest events, up to endTime, into buffer until it is full.
// It also returns how many still wait, and how many were dropped since the last call.
func (a *Allocator) TakeEvents(buffer []Event, endTime time.Duration) (events []Event, waitingCount, droppedCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	h := &a.history
	events = buffer[:0]
	for _, event := range h.events {
		if len(events) == len(buffer) || event.time > endTime {
			break
		}
		events = append(events, Event{event.time, event.kind, *event.allocation})
	}
	clear(h.events[:len(events)])
	if h.events = h.events[len(events):]; len(h.events) == 0 {
		h.events = nil
	}
	droppedCount, h.droppedCount = h.droppedCount, 0
	return events, len(h.events), droppedCount
}
