package membership

import (
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/env"
)

const (
	// maxRetryDelay limits the back-off of a message to one voter. It bounds the delay after a split heals.
	maxRetryDelay = 3 * time.Second
	// maxRoundDelay limits the back-off of a poll, and of the requests for one that nothing waits for.
	maxRoundDelay = 20 * time.Second
	// A domain counts as stalled after stalledPollCount polls under one epoch, for stallRetention after the last.
	stalledPollCount = 2
	stallRetention   = 2 * maxRoundDelay
)

// retry repeats a message with exponential back-off.
type retry struct {
	*env.Task
	environment  *env.Environment
	initialDelay time.Duration
	attemptCount int
}

func (p *process) newRetry(initialDelay time.Duration, attempt func()) *retry {
	return &retry{Task: p.newTask(attempt), environment: p.environment, initialDelay: initialDelay}
}

// restartWithin forgets earlier failures and makes an attempt within delay.
func (r *retry) restartWithin(delay time.Duration) {
	r.attemptCount = 0
	r.ScheduleWithin(delay)
}

// recordAttempt schedules the next attempt.
func (r *retry) recordAttempt() {
	policy := backoff.Policy{Initial: r.initialDelay, Limit: max(r.initialDelay, maxRetryDelay)}
	r.Reschedule(r.environment.AddJitter(policy.ComputeDelay(r.attemptCount)))
	r.attemptCount++
}
