package env

import "time"

// Task is a callback with at most one pending run.
type Task struct {
	loop Loop
	// callback also clears timer. It is built once, so that scheduling allocates no closure.
	callback func()
	timer    Timer
	deadline time.Duration
}

// NewTask returns a task that is not scheduled.
func NewTask(loop Loop, callback func()) *Task {
	t := &Task{loop: loop}
	t.callback = func() {
		t.timer = nil
		callback()
	}
	return t
}

// ScheduleWithin runs the task after delay, unless it is already due sooner.
func (t *Task) ScheduleWithin(delay time.Duration) {
	if t.timer == nil || t.loop.Now()+delay < t.deadline {
		t.Reschedule(delay)
	}
}

// Reschedule runs the task after delay, replacing any pending run.
func (t *Task) Reschedule(delay time.Duration) {
	t.Cancel()
	t.deadline = t.loop.Now() + delay
	t.timer = t.loop.AfterFunc(delay, t.callback)
}

// Cancel removes the pending run, if any.
func (t *Task) Cancel() {
	if t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
}

// IsScheduled reports whether a run is pending.
func (t *Task) IsScheduled() bool { return t.timer != nil }

// MeasureLateness returns, inside the callback, how long after its deadline the task runs.
func (t *Task) MeasureLateness() time.Duration { return t.loop.Now() - t.deadline }
