package request

import (
	"errors"
	"fmt"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/refill"
)

const (
	// minLostTime is the time that a request must have lost to a late event loop, for its host to count as starved.
	minLostTime = 200 * time.Millisecond
	// shortStarvedWait still lets a refusal leave within 2 s. A request waits for maxStarvedWait only after it has lost longLostTime.
	shortStarvedWait, maxStarvedWait = 1950 * time.Millisecond, 8 * time.Second
	longLostTime                     = 500 * time.Millisecond
)

// ErrGrantPending asks a caller that has stated its send time, and so may be about to give up, to repeat its request.
var ErrGrantPending = fmt.Errorf("%w: %w", allocator.ErrNotReady,
	advice.CauseGrantPending.Errorf("it is short of processor time, and still expects addresses from its peers"))

// starvedWait measures the time that a call loses to a late event loop, from its first wait for space.
type starvedWait struct {
	// lostTimeOrigin is refill.Starvation.MeasureLostTime at the start of that wait, less the time that was lost before.
	lostTimeOrigin time.Duration
	hasBegun       bool
	// wasSkipped means that the event loop did not reach the request before its deadline, and so measured nothing.
	wasSkipped bool
}

func (p *Path) getStarvation() *refill.Starvation { return p.node.Refill.Timeouts.Starvation }

func (c *allocationCall) beginStarvedWait() {
	if c.starved.hasBegun {
		return
	}
	c.starved = starvedWait{hasBegun: true, lostTimeOrigin: c.path.getStarvation().MeasureLostTime()}
	if !c.hasWaited {
		c.starved.lostTimeOrigin -= c.path.driver.Now() - c.arrival
	}
}

func (c *allocationCall) isStarved() bool { return c.hasLostTime(minLostTime) }

func (c *allocationCall) hasLostTime(duration time.Duration) bool {
	return c.starved.wasSkipped || (c.starved.hasBegun && c.path.getStarvation().MeasureLostTime()-c.starved.lostTimeOrigin >= duration)
}

func (c *allocationCall) computeStarvedDeadline() time.Duration {
	if c.hasLostTime(longLostTime) {
		return c.arrival + maxStarvedWait
	}
	return c.arrival + shortStarvedWait
}

// mayOutlastDeadline reports whether the host is starved, and may have a donor of addresses that the request accepts.
func (c *allocationCall) mayOutlastDeadline() bool {
	return !c.IsClaim && c.Allowed == nil && c.isStarved() && c.path.getStarvation().MayHaveDonor(c.Pool)
}

// refuseUnlessStarved ends the wait of queued with refusal, unless the host's own lack of processor time explains it.
func (c *allocationCall) refuseUnlessStarved(queued refill.Request, refusal error) {
	hasTimedOut := queued.StarvedDeadline < c.computeStarvedDeadline() && c.path.driver.Now() >= queued.Deadline-refill.DeadlineMargin
	switch {
	case !hasTimedOut || !errors.Is(refusal, allocator.ErrNoSpace) || !c.mayOutlastDeadline():
		c.finishCall(allocator.Allocation{}, refusal)
	case c.refusalDueAt > 0:
		c.finishCall(allocator.Allocation{}, ErrGrantPending)
	default:
		c.assignAddress(nil)
	}
}
