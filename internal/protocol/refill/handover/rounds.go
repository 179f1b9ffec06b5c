package handover

import (
	"time"

	"ringlet/internal/core/env"
)

const (
	// quietTime is how long the ring must be constant before a round. With roundDelay the pauses
	// last over 4 s, so an observer that needs 2 s for all digests succeeds by its second attempt.
	quietTime = 3500 * time.Millisecond
	// roundDelay lets all hosts see the same quiet period before the first ends it.
	roundDelay = time.Second
	// maxRoundWait is how long the round of a host whose containers change waits for a quiet period.
	maxRoundWait = 10 * time.Second
	// maxMergeWait is how long any other host waits for one before it merges its adjacent ranges.
	maxMergeWait = maxRoundWait / 2
)

// roundHandler is what a roundTimer calls.
type roundHandler interface {
	// pollActivity reports whether the host's containers have changed since the last call.
	pollActivity() bool
	mergeRanges()
	// runRound gets the time since the round was scheduled.
	runRound(waitDuration time.Duration)
}

// roundTimer starts a round after the ring has been constant for a while. The
// rounds of an idle fleet thereby fall together, and all hosts agree between them.
//
// Any other round starts within quietTime of a change of the host's containers. So
// those rounds end with the load, and do not themselves postpone the quiet period.
type roundTimer struct {
	environment *env.Environment
	task        *env.Task
	handler     roundHandler

	changedAt, scheduledAt, dueAt time.Duration
	isQuiet                       bool
}

func newRoundTimer(environment *env.Environment, handler roundHandler) *roundTimer {
	t := &roundTimer{environment: environment, handler: handler}
	t.task = env.NewTask(environment, t.handleTimeout)
	return t
}

func (t *roundTimer) recordRingChange() {
	t.changedAt = t.environment.Now()
	t.scheduleRound()
}

func (t *roundTimer) scheduleRound() {
	if !t.task.IsScheduled() {
		t.scheduledAt, t.isQuiet = t.environment.Now(), false
		t.dueAt = t.scheduledAt + t.environment.AddJitter(maxRoundWait)
		t.task.Reschedule(quietTime)
	}
}

func (t *roundTimer) handleTimeout() {
	switch now, isActive := t.environment.Now(), t.handler.pollActivity(); {
	case t.isQuiet || (isActive && now >= t.dueAt):
		t.handler.runRound(now - t.scheduledAt)
	case now-t.changedAt >= quietTime:
		t.isQuiet = true
		t.task.Reschedule(t.environment.AddJitter(roundDelay))
	default:
		nextAt := t.changedAt + quietTime
		if now < t.dueAt {
			nextAt = min(nextAt, t.dueAt)
		}
		t.task.Reschedule(nextAt - now)
		if !isActive && now >= t.scheduledAt+maxMergeWait {
			t.handler.mergeRanges()
		}
	}
}
