package allocator

import (
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
)

// MaxEventCount limits the events that wait in one EventQueue.
const MaxEventCount = 1 << 16

// EventKind says what happened to an allocation.
type EventKind string

// The kinds of event. Allocated is the first reply that reports an allocation, so a refused start has no event.
// Held replaces it for an inherited allocation. Named is for a name that becomes known only after the start.
const (
	Allocated EventKind = "allocated"
	Held      EventKind = "held"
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
	queues []*EventQueue
	// identityBase is 0 until EnableIdentities.
	identityBase uint64
	// handleModeChange may be nil.
	handleModeChange func()
}

// WatchModeAndDeferral posts callback to the event loop after each change of the mode or of the deferred addresses.
func (a *Allocator) WatchModeAndDeferral(callback func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.history.handleModeChange = callback
}

func (a *Allocator) postModeChange() {
	if a.history.handleModeChange != nil {
		a.loop.Post(a.history.handleModeChange)
	}
}

// EnableIdentities gives an Identity to each current and later allocation that has none. base must be
// random and positive. It returns the sequence number to sync, or 0 if it has logged nothing.
func (a *Allocator) EnableIdentities(base uint64) (sequence uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.history.identityBase = base
	for _, offset := range a.holds.GetHeld(hold.Allocated).ToArray() {
		if allocation := a.byOffset[offset]; allocation.Identity == 0 {
			allocation.Identity = a.selectIdentity(allocation)
			// No request waits for this entry, whose loss only leaves a gap in the history.
			sequence = a.log.Append(entryAttributes, encodeAttributes(a.buffer[:0], allocation))
		}
	}
	return sequence
}

func (a *Allocator) selectIdentity(allocation *Allocation) uint64 {
	if allocation.Identity != 0 || a.history.identityBase == 0 {
		return allocation.Identity
	}
	return a.history.identityBase + allocation.FirstRevision
}

// ReportAllocation returns the result of send, which tells a caller about allocation and must neither block nor
// use the allocator. No EventQueue is read in between, so none can miss an allocation that a caller knows.
func (a *Allocator) ReportAllocation(allocation Allocation, send func() (isSent bool)) (isSent bool) {
	if !allocation.isUnreported {
		return send()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	sentAt, isSent := a.loop.Now(), send()
	if current := a.byID[allocation.ID]; isSent && current != nil && current.isUnreported && current.FirstRevision == allocation.FirstRevision {
		current.isUnreported = false
		a.recordEventAt(current, Allocated, sentAt)
	}
	return isSent
}

// CopyAccounted returns the owned addresses, and those of them that no container can have without an allocation of this host.
func (a *Allocator) CopyAccounted() (owned, accounted *block.Set) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	owned = a.holds.GetOwned().Copy()
	if a.quarantined.AwaitsFirstScan() {
		return owned, block.NewSet()
	}
	accounted = owned.Copy()
	accounted.Subtract(a.holds.GetHeld(hold.ListedHolder))
	accounted.Subtract(a.holds.GetHeld(hold.Deferred))
	accounted.Subtract(a.quarantined.GetConfigured())
	return owned, accounted
}

// EventQueue holds the events for one consumer, so that a blocked one delays no other. It shares
// the allocator's mutex.
type EventQueue struct {
	allocator    *Allocator
	notify       func()
	events       []pendingEvent
	droppedCount int
}

// RecordEvents returns a new queue, and the reported allocations that precede all its
// events. notify is called when an event is the only one that waits. It must not block.
func (a *Allocator) RecordEvents(notify func()) (*EventQueue, []Allocation) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	queue := &EventQueue{allocator: a, notify: notify}
	a.history.queues = append(a.history.queues, queue)
	return queue, slices.DeleteFunc(a.copyAllocations(), func(allocation Allocation) bool { return allocation.isUnreported })
}

func (a *Allocator) recordEvent(allocation *Allocation, kind EventKind) {
	if !allocation.isUnreported {
		a.recordEventAt(allocation, kind, a.loop.Now())
	}
}

func (a *Allocator) recordEventAt(allocation *Allocation, kind EventKind, loopTime time.Duration) {
	for _, queue := range a.history.queues {
		if len(queue.events) == MaxEventCount {
			queue.droppedCount++
			continue
		}
		queue.events = append(queue.events, pendingEvent{loopTime, kind, allocation})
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
