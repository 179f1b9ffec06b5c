package request

import (
	"time"

	"ringlet/internal/core/allocator"
)

// minSyncTimeout keeps a request that has queued for long from failing although it has an address.
const minSyncTimeout = Timeout / 2

// maxRefusalLatency is the promised 2 s, less the time for the reply.
const maxRefusalLatency = 1950 * time.Millisecond

// TimedCaller is a Caller whose request may have waited before it reached the Path.
type TimedCaller interface {
	Caller
	// MeasureDelays returns the latency that the caller would see if it were answered now,
	// without the times when the host was paused, and a running total of those times.
	MeasureDelays() (latency, totalPausedTime time.Duration)
}

func measureDelays(caller Caller) (latency, totalPausedTime time.Duration) {
	if timed, isTimed := caller.(TimedCaller); isTimed {
		return timed.MeasureDelays()
	}
	return 0, 0
}

// callDeadlines holds the loop times of a request of any kind.
type callDeadlines struct {
	arrival, syncDeadline time.Duration
	// totalPausedTime is the caller's when the deadlines were set.
	totalPausedTime time.Duration
}

// computeDeadlines accepts a nil caller, whose request arrives now.
func (p *Path) computeDeadlines(caller Caller) callDeadlines {
	latency, totalPausedTime := measureDelays(caller)
	now := p.driver.Now()
	arrival := now - latency
	return callDeadlines{arrival: arrival, syncDeadline: max(arrival+Timeout, now+minSyncTimeout), totalPausedTime: totalPausedTime}
}

// computeRefusalDueAt returns the loop time at which caller's request will have lasted maxRefusalLatency,
// or 0 if the caller has not stated its send time.
func (p *Path) computeRefusalDueAt(caller Caller) time.Duration {
	if queued, isQueued := caller.(QueuedCaller); isQueued && queued.GetQueueTime() > 0 {
		return p.driver.Now() - queued.GetQueueTime() + maxRefusalLatency
	}
	return 0
}

// retryAfterPause reports whether the host was paused during an attempt that has failed, and if
// so repeats it for the time that it had left. The attempt obtained allocation, which may be zero.
func (c *allocationCall) retryAfterPause(allocation allocator.Allocation) bool {
	if _, totalPausedTime := measureDelays(c.Caller); totalPausedTime == c.totalPausedTime {
		return false
	}
	// The attempt counts as a failed request, so that the rollback knows its allocation.
	c.path.rollback.beginRequest(c.ID)
	c.path.rollback.endRequest(c.ID, allocation, false)
	c.callDeadlines = c.path.computeDeadlines(c.Caller)
	c.hasScanned = false
	c.path.awaitVerification(c.arrival, c.checkNamespace)
	return true
}

// syncAcrossPauses is syncResult for a change that is not rolled back. After a pause of the host, it waits again for the time that it had left.
func (p *Path) syncAcrossPauses(caller Caller, deadlines callDeadlines, sequence uint64, resultErr error, done func(error)) {
	p.syncResult(sequence, resultErr, deadlines.syncDeadline, func(err error) {
		if err != nil && resultErr == nil {
			if remaining := p.computeDeadlines(caller); remaining.totalPausedTime != deadlines.totalPausedTime {
				p.syncAcrossPauses(caller, remaining, sequence, nil, done)
				return
			}
		}
		done(err)
	})
}
