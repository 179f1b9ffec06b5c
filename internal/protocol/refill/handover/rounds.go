package handover

import (
	"time"

	"ringlet/internal/core/env"
)

const (
	// quietTime is how long the ring must be constant before a round.
	quietTime = 2 * time.Second
	// roundDelay lets all hosts see the same quiet period before the first ends it.
	roundDelay = time.Second
	// maxRoundWait is how long a round waits for a quiet period.
	maxRoundWait = 10 * time.Second
)

// roundTimer starts a round after the ring has been constant for a while. The
// rounds of an idle fleet thereby fall together, and all hosts agree between them.
type roundTimer struct {
	environment *env.Environment
	task        *env.Task
	run         func(isQuiet bool)

	changedAt, dueAt time.Duration
	isQuiet          bool
}

func newRoundTimer(environment *env.Environment, run func(isQuiet bool)) *roundTimer {
	t := &roundTimer{environment: environment, run: run}
	t.task = env.NewTask(environment, t.handleTimeout)
	return t
}

func (t *roundTimer) recordRingChange() {
	t.changedAt = t.environment.Now()
	t.scheduleRound()
}

func (t *roundTimer) scheduleRound() {
	if !t.task.IsScheduled() {
		t.dueAt, t.isQuiet = t.environment.Now()+t.environment.AddJitter(maxRoundWait), false
		t.task.Reschedule(quietTime)
	}
}

func (t *roundTimer) handleTimeout() {
	switch now := t.environment.Now(); {
	case t.isQuiet || now >= t.dueAt:
		t.run(t.isQuiet)
	case now-t.changedAt >= quietTime:
		t.isQuiet = true
		t.task.Reschedule(t.environment.AddJitter(roundDelay))
	default:
		t.task.Reschedule(min(t.changedAt+quietTime, t.dueAt) - now)
	}
}
