package membership

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

const (
	maxRetryDelay = 20 * time.Second
	// A flood is marked stalled after stalledAttemptCount failed attempts, if the next
	// is at least stalledDelay away. Resuming shorter waits would amplify an overload.
	stalledAttemptCount = 2
	stalledDelay        = 4 * time.Second
	// stallRetention exceeds the longest interval between two stalled floods of one sender.
	stallRetention = 2 * maxRetryDelay
	// resumeInterval is the least time between resume floods. The attempts that
	// one causes are spread over half of it.
	resumeInterval = time.Second
)

// computeBackoff returns initial, doubled failureCount times, up to limit.
func computeBackoff(initial time.Duration, failureCount int, limit time.Duration) time.Duration {
	return min(initial<<min(failureCount, 16), limit)
}

// retry repeats a flood with exponential back-off.
type retry struct {
	*env.Task
	environment  *env.Environment
	initialDelay time.Duration
	attemptCount int
}

func (r *resumer) newRetry(initialDelay time.Duration, attempt func()) *retry {
	created := &retry{Task: r.newTask(attempt), environment: r.environment, initialDelay: initialDelay}
	r.retries = append(r.retries, created)
	return created
}

// restartWithin forgets earlier failures and makes an attempt within delay.
func (r *retry) restartWithin(delay time.Duration) {
	r.attemptCount = 0
	r.ScheduleWithin(delay)
}

// recordAttempt schedules the next attempt.
func (r *retry) recordAttempt() {
	r.Reschedule(r.environment.AddJitter(computeBackoff(r.initialDelay, r.attemptCount, maxRetryDelay)))
	r.attemptCount++
}

func (r *retry) isStalled() bool {
	return r.attemptCount >= stalledAttemptCount && computeBackoff(r.initialDelay, r.attemptCount, maxRetryDelay) >= stalledDelay
}

// resumer ends long back-offs when a partition heals. The host that is backing
// off rarely gets one of the new links itself. So its floods are marked stalled,
// and a host that has seen one floods a resume message when it gets a link.
type resumer struct {
	*process
	domains *domainTable

	task    *env.Task
	retries []*retry
	// stallExpiry is when the last stalled flood stops counting.
	stallExpiry time.Duration
	// earliestResume is the earliest time for another resume flood.
	earliestResume time.Duration
}

func (r *resumer) recordStall(isStalled bool) {
	if isStalled {
		r.stallExpiry = r.environment.Now() + stallRetention
	}
}

// scheduleResume reacts to a new link. One to a joiner rarely restores a quorum,
// and a mass join makes thousands, so only the joiner itself reacts to it.
func (r *resumer) scheduleResume(peer messaging.Peer) {
	switch now := r.environment.Now(); {
	case now >= r.stallExpiry || !r.replica.HasMember(peer.Node):
	case r.replica.HasMember(r.self.Node):
		r.task.ScheduleWithin(max(0, r.earliestResume-now) + r.environment.DrawDelay(resumeInterval/2))
	default:
		r.resumeRetries()
	}
}

func (r *resumer) broadcastResume() {
	r.countEvent("resume_sent")
	r.network.Broadcast(messaging.Fleet, messaging.KindResume, resume{})
}

func (r *resumer) handleResume(hostid.Node, *resume) error {
	r.task.Cancel()
	// A host that is still stalled after its next attempt says so again.
	r.earliestResume, r.stallExpiry = r.environment.Now()+resumeInterval, min(r.stallExpiry, r.environment.Now()+2*resumeInterval)
	r.resumeRetries()
	for _, newest := range r.replica.Epochs() {
		r.domains.getDomain(newest.Domain).scheduler.resumeRounds()
	}
	return nil
}

func (r *resumer) resumeRetries() {
	for _, pending := range r.retries {
		if pending.IsScheduled() && pending.isStalled() {
			pending.ScheduleWithin(r.environment.DrawDelay(resumeInterval / 2))
		}
	}
}
