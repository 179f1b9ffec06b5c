// Package clock provides virtual time: a deterministic event scheduler, and one
// env.Loop per simulated process.
package clock

import "time"

// eventBatchSize is the number of events in one memory allocation.
const eventBatchSize = 32

// Event is a scheduled callback. It implements env.Timer.
type Event struct {
	callback func()
	// loop is nil for an event that belongs to no process.
	loop *Loop
}

// Stop guarantees that the callback does not run afterwards.
func (e *Event) Stop() { e.callback = nil }

// runCallback also clears the callback, which the other events of the batch would keep in memory.
func (e *Event) runCallback() {
	callback := e.callback
	e.callback = nil
	callback()
}

type heapItem struct {
	due      time.Duration
	sequence uint64
	event    *Event
}

func (i heapItem) isBefore(other heapItem) bool {
	return i.due < other.due || (i.due == other.due && i.sequence < other.sequence)
}

// Scheduler runs events in order of due time, then of creation. The zero value
// is ready for use.
type Scheduler struct {
	now          time.Duration
	lastSequence uint64
	stepCount    uint64
	// items is a binary min-heap. container/heap would allocate for each item.
	items []heapItem
	// posted holds, from postedIndex on, the events without a delay. They are already in order.
	posted      []*Event
	postedIndex int
	// unused is the rest of the last batch of events.
	unused []Event
}

// Now returns the virtual time since the start of the simulation.
func (s *Scheduler) Now() time.Duration { return s.now }

// StepCount returns the number of events that have run.
func (s *Scheduler) StepCount() uint64 { return s.stepCount }

// AfterFunc runs callback after delay, outside any process.
func (s *Scheduler) AfterFunc(delay time.Duration, callback func()) *Event {
	return s.pushEvent(delay, callback, nil)
}

// RunNext runs the next event that is due by deadline. If there is none, it
// advances the time to deadline and returns false.
func (s *Scheduler) RunNext(deadline time.Duration) bool {
	for {
		event, due := s.popEvent(deadline)
		if event == nil {
			s.now = max(s.now, deadline)
			return false
		}
		if event.callback == nil {
			continue
		}
		s.now = due
		s.stepCount++
		if event.loop != nil {
			event.loop.dispatchEvent(event)
		} else {
			event.runCallback()
		}
		return true
	}
}

// popEvent removes the first event that is due by deadline, or returns nil.
func (s *Scheduler) popEvent(deadline time.Duration) (event *Event, due time.Duration) {
	// An item of the heap that is due now is older than every posted event.
	if len(s.posted) > 0 && s.now <= deadline && (len(s.items) == 0 || s.items[0].due > s.now) {
		event = s.posted[s.postedIndex]
		if s.postedIndex++; s.postedIndex == len(s.posted) {
			s.posted, s.postedIndex = s.posted[:0], 0
		}
		return event, s.now
	}
	if len(s.items) == 0 || s.items[0].due > deadline {
		return nil, 0
	}
	item := s.popItem()
	return item.event, item.due
}

func (s *Scheduler) pushEvent(delay time.Duration, callback func(), loop *Loop) *Event {
	if len(s.unused) == 0 {
		s.unused = make([]Event, eventBatchSize)
	}
	event := &s.unused[0]
	*event, s.unused = Event{callback, loop}, s.unused[1:]
	if delay <= 0 {
		s.posted = append(s.posted, event)
		return event
	}
	s.lastSequence++
	item := heapItem{s.now + delay, s.lastSequence, event}
	index := len(s.items)
	s.items = append(s.items, item)
	for index > 0 && item.isBefore(s.items[(index-1)/2]) {
		s.items[index] = s.items[(index-1)/2]
		index = (index - 1) / 2
	}
	s.items[index] = item
	return event
}

func (s *Scheduler) popItem() heapItem {
	count := len(s.items) - 1
	first, last := s.items[0], s.items[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && s.items[child+1].isBefore(s.items[child]) {
			child++
		}
		if !s.items[child].isBefore(last) {
			break
		}
		s.items[index] = s.items[child]
		index = child
	}
	s.items[index] = last
	s.items[count] = heapItem{}
	s.items = s.items[:count]
	return first
}
