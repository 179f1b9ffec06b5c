package refill

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// RequestTimeout is the time from a request's arrival to its Deadline. The rest
	// of the promised 2 s is for scheduling delays on an overloaded machine.
	RequestTimeout = 1500 * time.Millisecond
	// MaxWaiterCount limits the queued allocations, and separately the queued claims.
	MaxWaiterCount = 1 << 16
	// isolatedTimeout ends a request during which no peer has been heard from.
	isolatedTimeout = 850 * time.Millisecond
	// maxTimerDelay is how late a timer can run on a machine that is not overloaded.
	maxTimerDelay = 20 * time.Millisecond
	// DeadlineMargin absorbs a late timer, so that Done precedes the Deadline.
	DeadlineMargin = 50 * time.Millisecond
)

// Request is an allocation that the allocator refused with ErrNoSpace or ErrNotOwned.
type Request struct {
	allocator.Request
	// MayReplace means that a new container makes the claim, so that the owner releases a holder that is gone.
	MayReplace bool
	// Deadline is the loop time at which the caller stops waiting for Done.
	Deadline time.Duration
	// RefusalDueAt, if not 0, precedes Deadline, because the request has waited unread during a pause.
	// It ends only a request for which no address is known to exist.
	RefusalDueAt time.Duration
	// StarvedDeadline, if not 0, replaces Deadline for as long as Starvation.MayHaveDonor.
	StarvedDeadline time.Duration
	// Guard, if not nil, runs each attempt to assign an address, or returns why the request needs none any more.
	Guard func(assign Assignment) (allocator.Allocation, error)
	// Done is called exactly once, on the loop. The error wraps one of package
	// allocator's. The caller syncs Allocation.Sequence.
	Done func(allocator.Allocation, error)
}

// Assignment is a call of the allocator that may create an allocation.
type Assignment func() (allocator.Allocation, error)

// TryAllocation repeats the request on local, unless the Guard refuses.
func (r *Request) TryAllocation(local *allocator.Allocator) (allocator.Allocation, error) {
	assign := func() (allocator.Allocation, error) { return local.Allocate(r.Request) }
	if r.Guard == nil {
		return assign()
	}
	return r.Guard(assign)
}

// Waiter is a request that waits for a peer.
type Waiter struct {
	Request
	EnqueuedAt time.Duration
}

// Timeouts decides when a Waiter is refused, and why.
type Timeouts struct {
	// Starvation lets a request outlast its timeout.
	Starvation *Starvation

	host *transfer.Host
	// contactAt is when a peer was last heard from.
	contactAt time.Duration
	// delayedAt is when a timer last ran over maxTimerDelay late. The silence of
	// the peers proves nothing while the host itself does not get to run.
	delayedAt time.Duration
	startedAt time.Duration
}

// RecordContact notes that a peer has been heard from.
func (t *Timeouts) RecordContact() { t.contactAt = t.host.Now() }

// ComputeTimeout returns the loop time at which queued is refused. A host that
// hears from its peers uses all of its time, because an early refusal could be needless.
// So does a host with a link, for a claim, whose first answer is the grant itself, and in a large fleet,
// where it probes few peers. So does a delayed host that has a peer or a scan to wait for, and one
// that has just started, because a handshake with a distant site can outlast isolatedTimeout.
func (t *Timeouts) ComputeTimeout(queued Waiter) time.Duration {
	if queued.RefusalDueAt > 0 && t.isIsolated() {
		return t.computeEarlyTimeout(queued)
	}
	isDelayed := t.delayedAt > queued.EnqueuedAt && (t.host.CountMembers() != 1 || t.host.Allocator.Quarantine.CountUnconfigured() > 0)
	mayBeUnanswered := queued.IsClaim || t.host.CountMembers() > maxSmallHostCount
	isConnecting := queued.EnqueuedAt < t.startedAt+RequestTimeout && t.host.CountMembers() > 1
	if t.contactAt > queued.EnqueuedAt || isDelayed || isConnecting || (mayBeUnanswered && len(t.host.Network.Neighbors()) > 0) {
		return queued.Deadline - DeadlineMargin
	}
	return min(queued.Deadline-DeadlineMargin, queued.EnqueuedAt+isolatedTimeout)
}

// computeEarlyTimeout is the timeout of a request with a RefusalDueAt that no peer can serve. A scan still may.
func (t *Timeouts) computeEarlyTimeout(queued Waiter) time.Duration {
	if t.host.Allocator.Quarantine.CountUnconfigured() > 0 {
		return queued.Deadline - DeadlineMargin
	}
	return queued.RefusalDueAt - DeadlineMargin
}

// isIsolated reports whether the host already knows that it reaches no peer.
func (t *Timeouts) isIsolated() bool {
	if len(t.host.Network.Neighbors()) > 0 {
		return false
	}
	return t.host.CountMembers() == 1 || (t.host.Now()-max(t.startedAt, t.contactAt) >= RequestTimeout && !t.host.Network.IsResuming())
}

// ExplainTimeout returns the local cause of a timeout if there is one, or else remoteCause.
func (t *Timeouts) ExplainTimeout(queued Waiter, remoteCause string) string {
	if !t.host.IsEligible() {
		return advice.CauseSuspended.Explainf("it is suspended: no majority of its site's voters has admitted it again, or recorded a transfer to it")
	}
	if t.contactAt <= queued.EnqueuedAt && t.host.CountMembers() > 1 && len(t.host.Network.Neighbors()) == 0 {
		return "it reaches no peer; restore its network links"
	}
	return remoteCause
}

// PredictShortage returns the error of request's timeout on a cluster's only host, and else nil.
func (t *Timeouts) PredictShortage(request Request) error {
	if len(t.host.Network.Neighbors()) > 0 || t.host.CountMembers() != 1 {
		return nil
	}
	return t.newShortageError(Waiter{request, t.host.Now()})
}

func (t *Timeouts) newShortageError(queued Waiter) error {
	noSpace := allocator.ErrNoSpace
	if queued.Pool != block.DefaultPool {
		noSpace = fmt.Errorf("%w in pool %q", noSpace, queued.Pool)
	}
	if queued.Allowed != nil {
		noSpace = fmt.Errorf("%w in the subnet", noSpace)
	}
	return fmt.Errorf("%w, and %s", noSpace, t.ExplainTimeout(queued, explainMissingDonor(t.host, queued.Pool)))
}

// waiterQueue holds the allocations that wait for any address of allowed, oldest first.
type waiterQueue struct {
	host     *transfer.Host
	timeouts *Timeouts
	// allowed is nil for all addresses.
	allowed *block.Set
	waiters []Waiter
	// nextTimeoutAt is no later than any timeout in waiters.
	nextTimeoutAt time.Duration
	// exhaustedAt is when the newest order was sent for which the whole fleet had no address.
	exhaustedAt time.Duration
}

func newWaiterQueue(host *transfer.Host, timeouts *Timeouts, allowed *block.Set) *waiterQueue {
	return &waiterQueue{host: host, timeouts: timeouts, allowed: allowed, nextTimeoutAt: env.DistantFuture}
}

func (q *waiterQueue) countWaiters() int { return len(q.waiters) }

func (q *waiterQueue) addWaiter(request Request) {
	if len(q.waiters) >= MaxWaiterCount {
		q.host.Counters.Increment("refill.queue_overflows")
		request.Done(allocator.Allocation{}, fmt.Errorf("%w, and %d requests already wait for space; retry later", allocator.ErrNoSpace, MaxWaiterCount))
		return
	}
	q.host.Counters.Increment("refill.requests_waited")
	queued := Waiter{request, q.host.Now()}
	q.waiters = append(q.waiters, queued)
	q.nextTimeoutAt = min(q.nextTimeoutAt, q.timeouts.ComputeTimeout(queued))
}

// serveOldest serves waiters until the host has no free address for them. It takes
// a pinned address only if neither a peer nor a scan can provide another.
func (q *waiterQueue) serveOldest() {
	for len(q.waiters) > 0 {
		oldest := q.waiters[0]
		oldest.AcceptsPinned = q.timeouts.isIsolated() && q.host.Allocator.Quarantine.CountUnconfigured() == 0
		allocation, err := oldest.TryAllocation(q.host.Allocator)
		if errors.Is(err, allocator.ErrNoSpace) {
			return
		}
		q.waiters = q.waiters[1:]
		oldest.Done(allocation, err)
	}
	q.waiters, q.nextTimeoutAt = nil, env.DistantFuture
}

// recordExhaustion follows the answer that the whole fleet had no address for an order of loop time sentAt.
func (q *waiterQueue) recordExhaustion(sentAt time.Duration) {
	q.exhaustedAt, q.nextTimeoutAt = sentAt, min(q.nextTimeoutAt, q.host.Now())
}

// measureLongestWait returns the age of the oldest waiter, or 0. That includes the time that its RefusalDueAt takes away.
func (q *waiterQueue) measureLongestWait() time.Duration {
	if len(q.waiters) == 0 {
		return 0
	}
	oldest := q.waiters[0]
	return q.host.Now() - oldest.EnqueuedAt + oldest.Deadline - cmp.Or(oldest.RefusalDueAt, oldest.Deadline)
}

// refuseOverdue refuses the waiters whose time is up, unless a deferred address is left for them, or a pinned one
// and no other. A timeout does not show that: hasNoSource, which is the answer of the queue's requester, must.
// It returns the loop time at which it must run again.
func (q *waiterQueue) refuseOverdue(hasNoSource bool) time.Duration {
	now := q.host.Now()
	if now < q.nextTimeoutAt {
		return q.nextTimeoutAt
	}
	var overdue []Waiter
	q.nextTimeoutAt = env.DistantFuture
	q.waiters = slices.DeleteFunc(q.waiters, func(queued Waiter) bool {
		timeoutAt := q.timeouts.ComputeTimeout(queued)
		if queued.RefusalDueAt > 0 && q.exhaustedAt >= queued.EnqueuedAt {
			timeoutAt = min(timeoutAt, q.timeouts.computeEarlyTimeout(queued))
		}
		if queued.StarvedDeadline > 0 && q.timeouts.Starvation.MayHaveDonor(queued.Pool) {
			timeoutAt = queued.StarvedDeadline - DeadlineMargin
		}
		if timeoutAt <= now {
			overdue = append(overdue, queued)
			return true
		}
		q.nextTimeoutAt = min(q.nextTimeoutAt, timeoutAt)
		return false
	})
	for _, queued := range overdue {
		// Past the deadline the host has been paused, and a later answer may be unread.
		queued.AcceptsDeferred, queued.AcceptsPinned = true, q.timeouts.isIsolated() || (hasNoSource && now <= queued.Deadline)
		allocation, err := queued.TryAllocation(q.host.Allocator)
		if !errors.Is(err, allocator.ErrNoSpace) {
			queued.Done(allocation, err)
			continue
		}
		q.host.Counters.Increment("refill.requests_refused")
		queued.Done(allocator.Allocation{}, q.timeouts.newShortageError(queued))
	}
	return q.nextTimeoutAt
}
