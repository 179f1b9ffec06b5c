package allocator

import (
	"slices"
	"time"
)

// MaxEventCount limits the events that wait in one EventQueue.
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

type history struct{ queues []*EventQueue }

// EventQueue holds the events for one consumer, so that a blocked one delays no other. It shares
// the allocator's mutex.
type EventQueue struct {
	allocator    *Allocator
	notify       func()
	events       []pendingEvent
	droppedCount int
}

// RecordEvents returns a new queue, and the allocations that precede all its
// events. notify is called when an event is the only one that waits. It must not block.
func (a *Allocator) RecordEvents(notify func()) (*EventQueue, []Allocation) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	queue := &EventQueue{allocator: a, notify: notify}
	a.history.queues = append(a.history.queues, queue)
	return queue, a.copyAllocations()
}

func (a *Allocator) recordEvent(allocation *Allocation, kind EventKind) {
	for _, queue := range a.history.queues {
		if len(queue.events) == MaxEventCount {
			queue.droppedCount++
			continue
		}
		queue.events = append(queue.events, pendingEvent{a.loop.Now(), kind, allocation})
		if len(queue.events) == 1 {
			queue.notify()
		}
	}
}

// TakeEvents moves the oldest events, up to endTime, into buffer until it is full.
// It also returns how many still wait, and how many were dropped since the last call.
func (q *EventQueue) TakeEvents(buffer []Event, endTime time.Duration) (events []Event, waitingCount, droppedCount int) {
	q.allocator.mutex.Lock()
	defer q.allocator.mutex.Unlock()
	events = buffer[:0]
	for _, event := range q.events {
		if len(events) == len(buffer) || event.time > endTime {
			break
		}
		events = append(events, Event{event.time, event.kind, *event.allocation})
	}
	clear(q.events[:len(events)])
	if q.events = q.events[len(events):]; len(q.events) == 0 {
		q.events = nil
	}
	droppedCount, q.droppedCount = q.droppedCount, 0
	return events, len(q.events), droppedCount
}

// Close stops the recording.
func (q *EventQueue) Close() {
	q.allocator.mutex.Lock()
	defer q.allocator.mutex.Unlock()
	q.allocator.history.queues = slices.DeleteFunc(q.allocator.history.queues, func(other *EventQueue) bool { return other == q })
}
