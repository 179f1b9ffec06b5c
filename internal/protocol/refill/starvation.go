package refill

import (
	"slices"
	"sync"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
)

const (
	// heartbeatInterval separates two measurements of the event loop's lateness while requests wait.
	heartbeatInterval = 50 * time.Millisecond
	// maxCappedDelay is the most that one delay adds to Stalls.CappedDuration.
	maxCappedDelay = 100 * time.Millisecond
)

// Stalls sums the delays of an event loop. CappedDuration grows only with repeated ones.
type Stalls struct{ Duration, CappedDuration time.Duration }

// AddDelay returns s with one more delay, if that is positive.
func (s Stalls) AddDelay(delay time.Duration) Stalls {
	delay = max(0, delay)
	return Stalls{s.Duration + delay, s.CappedDuration + min(delay, maxCappedDelay)}
}

// Subtract returns the part of s that other lacks.
func (s Stalls) Subtract(other Stalls) Stalls {
	return Stalls{s.Duration - other.Duration, s.CappedDuration - other.CappedDuration}
}

// Starvation tells a request whose deadline has passed whether that shows anything about the donors.
// It does not if the host has been waiting for a processor, and has no other sign that it lacks one.
// The exported methods are safe for concurrent use, because they are needed when the event loop is late.
type Starvation struct {
	loop env.Loop
	task *env.Task

	mutex sync.Mutex
	// stalls is the total lateness of the heartbeats before the one that is due at dueAt, which may be env.DistantFuture.
	stalls Stalls
	dueAt  time.Duration
	// idleLostTime is the Duration of stalls when no request last waited.
	idleLostTime time.Duration
	// mayHaveDonor is indexed by pool.
	mayHaveDonor map[string]bool
}

func (r *Refill) newStarvation() *Starvation {
	return &Starvation{loop: r.host, task: env.NewTask(r.host, r.runHeartbeat), dueAt: env.DistantFuture, mayHaveDonor: map[string]bool{}}
}

// MeasureStalls returns a running total of the event loop's delays while requests waited.
func (s *Starvation) MeasureStalls() Stalls {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stalls.AddDelay(s.loop.Now() - s.dueAt)
}

// MayHaveDonor reports whether, when the event loop last checked, nothing showed that the host lacks a donor of pool.
func (s *Starvation) MayHaveDonor(pool string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.mayHaveDonor[pool]
}

// runHeartbeat repeats for as long as a request waits.
func (r *Refill) runHeartbeat() {
	s, now := r.Timeouts.Starvation, r.host.Now()
	recentLostTime := s.MeasureStalls().Duration - s.idleLostTime
	mayHaveDonor := make(map[string]bool, len(r.markets))
	for _, current := range r.markets {
		pool := current.host.Pool
		if mayHaveDonor[pool] = !current.lacksDonor(recentLostTime); !mayHaveDonor[pool] && s.MayHaveDonor(pool) && current.waiters.countWaiters() > 0 {
			current.waiters.nextTimeoutAt = now
			current.scheduleUpdate()
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stalls, s.dueAt, s.mayHaveDonor = s.stalls.AddDelay(now-s.dueAt), env.DistantFuture, mayHaveDonor
	if r.HasWaitingRequests() {
		s.dueAt = now + heartbeatInterval
		s.task.Reschedule(heartbeatInterval)
	} else {
		s.idleLostTime = s.stalls.Duration
	}
}

// publishIdleState keeps MayHaveDonor current for the default pool while no heartbeat runs. A late event loop may not reach the next request.
func (r *Refill) publishIdleState() {
	if s := r.Timeouts.Starvation; !s.task.IsScheduled() {
		mayHaveDonor := !r.markets[0].lacksDonor(0)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.mayHaveDonor[block.DefaultPool] = mayHaveDonor
	}
}

// lacksDonor reports whether the host reaches no peer, a last resort has found no address, or the totals
// show under one free address per host. So full a fleet still fills orders, from what containers release.
func (m *market) lacksDonor(recentLostTime time.Duration) bool {
	total := m.demand.sites.sumInventories()
	// A matchmaker that has just started sends the totals of a few hosts.
	isRepresentative := total.HostCount > 0 && (m.pool != nil || total.HostCount >= m.topology.countActive(m.topology.domain))
	// A host that replaces its silent matchmakers asks only its neighbors.
	linked := m.topology.matchmakerLinks.listLinked()
	isConclusive := m.requester.refusedBy != m.topology.self || len(linked) == 0 || slices.Contains(linked, m.topology.self)
	// The handshakes of a starved host may need longer than the silence that isIsolated requires.
	silence := m.host.Now() - max(m.timeouts.startedAt, m.timeouts.contactAt)
	isIsolated := m.timeouts.isIsolated() && (m.host.CountMembers() == 1 || silence-recentLostTime >= RequestTimeout)
	return (isRepresentative && total.computeMeanFree() < 1) || (isConclusive && m.requester.hasNoSource()) || isIsolated
}
