package clock

import (
	"math"
	"slices"
	"time"

	"ringlet/internal/core/env"
)

// Loop is the event loop and the clock of one process. It implements env.Loop.
type Loop struct {
	// HandleResume, if not nil, is the first event after a pause, and receives its duration.
	HandleResume func(time.Duration)

	scheduler  *Scheduler
	startedAt  time.Duration
	rate       float64
	afterEvent func()

	// busyUntil is the scheduler time at which the charged computation ends.
	busyUntil time.Duration

	isPaused, isStopped bool
	pausedAt            time.Duration
	// backlog holds the events that became due while the process was paused or busy.
	backlog []*Event
}

// NewLoop returns a loop whose clock starts at zero and runs at rate times the
// speed of the scheduler's. It calls afterEvent after each of its events.
func NewLoop(scheduler *Scheduler, rate float64, afterEvent func()) *Loop {
	return &Loop{scheduler: scheduler, startedAt: scheduler.now, rate: rate, afterEvent: afterEvent}
}

// Now returns the process's own time.
func (l *Loop) Now() time.Duration {
	return time.Duration(float64(l.scheduler.now-l.startedAt) * l.rate)
}

// Post runs callback after the current event.
func (l *Loop) Post(callback func()) { l.PostAfter(0, callback) }

// AfterFunc runs callback after delay on the process's own clock.
func (l *Loop) AfterFunc(delay time.Duration, callback func()) env.Timer {
	if l.rate != 1 {
		// Rounding up ensures that Now has reached the deadline in callback.
		delay = time.Duration(math.Ceil(float64(delay+1) / l.rate))
	}
	return l.PostAfter(delay, callback)
}

// PostAfter runs callback after delay on the scheduler's clock.
func (l *Loop) PostAfter(delay time.Duration, callback func()) *Event {
	return l.scheduler.pushEvent(delay, callback, l)
}

// Pause defers all events until Resume. The clock keeps running.
func (l *Loop) Pause() {
	if !l.isPaused {
		l.isPaused, l.pausedAt = true, l.Now()
	}
}

// IsPaused reports whether the loop is between Pause and Resume.
func (l *Loop) IsPaused() bool { return l.isPaused }

// Resume runs the deferred events in their original order, one per scheduler step.
func (l *Loop) Resume() {
	if duration := l.Now() - l.pausedAt; l.isPaused && !l.isStopped && l.HandleResume != nil {
		l.backlog = slices.Insert(l.backlog, 0, &Event{callback: func() { l.HandleResume(duration) }, loop: l})
	}
	l.isPaused = false
	l.scheduler.AfterFunc(0, l.drainBacklog)
}

// ChargeTime makes the loop busy for duration, which delays its following events.
func (l *Loop) ChargeTime(duration time.Duration) {
	l.busyUntil = max(l.busyUntil, l.scheduler.now) + duration
}

// Stop discards all pending and future events.
func (l *Loop) Stop() { l.isStopped, l.backlog = true, nil }

func (l *Loop) dispatchEvent(event *Event) {
	switch {
	case l.isStopped:
	case l.isPaused || len(l.backlog) > 0:
		l.backlog = append(l.backlog, event)
	case l.busyUntil > l.scheduler.now:
		l.backlog = append(l.backlog, event)
		l.drainBacklog()
	default:
		l.runEvent(event)
	}
}

func (l *Loop) drainBacklog() {
	if l.isPaused || len(l.backlog) == 0 {
		return
	}
	if l.busyUntil > l.scheduler.now {
		l.scheduler.AfterFunc(l.busyUntil-l.scheduler.now, l.drainBacklog)
		return
	}
	event := l.backlog[0]
	l.backlog = l.backlog[1:]
	l.scheduler.AfterFunc(0, l.drainBacklog)
	l.runEvent(event)
}

func (l *Loop) runEvent(event *Event) {
	if event.callback != nil {
		event.runCallback()
		l.afterEvent()
	}
}
