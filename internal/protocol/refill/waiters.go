package refill

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
)

const (
	// maxWaiterCount limits the queued allocations, and separately the queued claims.
	maxWaiterCount = 1 << 16
	// isolatedTimeout ends a request during which no peer has been heard from.
	isolatedTimeout = 850 * time.Millisecond
	// deadlineMargin absorbs a late timer, so that Done precedes the Deadline.
	deadlineMargin = 100 * time.Millisecond
)

// waiter is a request that waits for a peer.
type waiter struct {
	Request
	enqueuedAt time.Duration
}

// waiterQueue holds the allocations that wait for any address, oldest first.
type waiterQueue struct {
	queue []waiter
	// nextTimeoutAt is no later than any timeout in queue.
	nextTimeoutAt time.Duration
}

func (s *Supply) enqueueWaiter(queued waiter) {
	if len(s.waiters.queue) >= maxWaiterCount {
		s.countEvent("supply.queue_overflows")
		queued.Done(allocator.Allocation{}, fmt.Errorf("%w, and %d requests already wait for space; retry later", allocator.ErrNoSpace, maxWaiterCount))
		return
	}
	s.countEvent("supply.requests_waited")
	s.waiters.queue = append(s.waiters.queue, queued)
	s.waiters.nextTimeoutAt = min(s.waiters.nextTimeoutAt, s.computeTimeout(queued))
	s.postUpdate()
}

func (s *Supply) serveWaiters() {
	for len(s.waiters.queue) > 0 {
		oldest := s.waiters.queue[0]
		allocation, err := s.local.Allocate(oldest.ID)
		if errors.Is(err, allocator.ErrNoSpace) {
			return
		}
		s.waiters.queue = s.waiters.queue[1:]
		oldest.Done(allocation, err)
	}
	s.waiters = waiterQueue{nextTimeoutAt: distantFuture}
}

// computeTimeout returns the loop time at which queued is refused. A host that
// hears from its peers uses all of its time, because an early refusal could be needless.
func (s *Supply) computeTimeout(queued waiter) time.Duration {
	if s.hasContactSince(queued.enqueuedAt) {
		return queued.Deadline - deadlineMargin
	}
	return min(queued.Deadline-deadlineMargin, queued.enqueuedAt+isolatedTimeout)
}

func (s *Supply) hasContactSince(since time.Duration) bool { return s.contactAt > since }

// measureLongestWait returns the age of the oldest waiter, or 0.
func (s *Supply) measureLongestWait() time.Duration {
	if len(s.waiters.queue) == 0 {
		return 0
	}
	return s.environment.Now() - s.waiters.queue[0].enqueuedAt
}

// refuseOverdueWaiters returns the loop time at which it must run again.
func (s *Supply) refuseOverdueWaiters() time.Duration {
	now := s.environment.Now()
	if now < s.waiters.nextTimeoutAt {
		return s.waiters.nextTimeoutAt
	}
	var overdue []waiter
	s.waiters.nextTimeoutAt = distantFuture
	s.waiters.queue = slices.DeleteFunc(s.waiters.queue, func(queued waiter) bool {
		timeoutAt := s.computeTimeout(queued)
		if timeoutAt <= now {
			overdue = append(overdue, queued)
			return true
		}
		s.waiters.nextTimeoutAt = min(s.waiters.nextTimeoutAt, timeoutAt)
		return false
	})
	for _, queued := range overdue {
		s.countEvent("supply.requests_refused")
		queued.Done(allocator.Allocation{}, fmt.Errorf("%w, and %s", allocator.ErrNoSpace,
			s.explainTimeout(queued, "no reachable host has granted one; release addresses, or see `ringlet status` for space on unreachable hosts")))
	}
	return s.waiters.nextTimeoutAt
}

// explainTimeout returns the local cause of a timeout if there is one, or else remoteCause.
func (s *Supply) explainTimeout(queued waiter, remoteCause string) string {
	if _, isEligible := s.owner.DescribeSelf(); !isEligible {
		return "it may not ask its peers until a majority of its site's voters has admitted it again; see `ringlet status`"
	}
	if !s.hasContactSince(queued.enqueuedAt) && s.sumTotals().hostCount > 1 && len(s.network.Neighbors()) == 0 {
		return "it reaches no peer; restore its network links"
	}
	return remoteCause
}
