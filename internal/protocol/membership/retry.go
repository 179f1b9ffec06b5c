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

func (m *Membership) newRetry(initialDelay time.Duration, attempt func()) *retry {
	created := &retry{Task: m.newTask(attempt), environment: m.environment, initialDelay: initialDelay}
	m.resumer.retries = append(m.resumer.retries, created)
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
	task    *env.Task
	retries []*retry
	// stallExpiry is when the last stalled flood stops counting.
	stallExpiry time.Duration
	// earliestResume is the earliest time for another resume flood.
	earliestResume time.Duration
}

func (m *Membership) recordStall(isStalled bool) {
	if isStalled {
		m.resumer.stallExpiry = m.environment.Now() + stallRetention
	}
}

// scheduleResume reacts to a new link. One to a joiner rarely restores a quorum,
// and a mass join makes thousands, so only the joiner itself reacts to it.
func (m *Membership) scheduleResume(peer messaging.Peer) {
	switch now := m.environment.Now(); {
	case now >= m.resumer.stallExpiry || !m.replica.HasMember(peer.Node):
	case m.replica.HasMember(m.self.Node):
		m.resumer.task.ScheduleWithin(max(0, m.resumer.earliestResume-now) + m.drawDelay(resumeInterval/2))
	default:
		m.resumeRetries()
	}
}

func (m *Membership) broadcastResume() {
	m.countEvent("resume_sent")
	m.network.Broadcast(messaging.Fleet, kindResume, resume{})
}

func (m *Membership) handleResume(hostid.Node, *resume) error {
	m.resumer.task.Cancel()
	// A host that is still stalled after its next attempt says so again.
	m.resumer.earliestResume, m.resumer.stallExpiry = m.environment.Now()+resumeInterval, min(m.resumer.stallExpiry, m.environment.Now()+2*resumeInterval)
	m.resumeRetries()
	for _, newest := range m.replica.Epochs() {
		m.getDomain(newest.Domain).resumeRounds()
	}
	return nil
}

func (m *Membership) resumeRetries() {
	for _, pending := range m.resumer.retries {
		if pending.IsScheduled() && pending.isStalled() {
			pending.ScheduleWithin(m.drawDelay(resumeInterval / 2))
		}
	}
}
