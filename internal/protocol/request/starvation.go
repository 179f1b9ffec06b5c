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
	// A request is starved once it has lost minLostTime to a late event loop, or minRepeatedLostTime to repeated delays.
	// One shorter stall leaves it most of its time, and must not delay its refusal beyond 2 s.
	minLostTime, minRepeatedLostTime = 500 * time.Millisecond, 200 * time.Millisecond
	// maxStarvedWait is the time from a starved request's arrival to the end of its wait.
	maxStarvedWait = 8 * time.Second
)

// ErrGrantPending asks a caller that has stated its send time, and so may be about to give up, to repeat its request.
var ErrGrantPending = fmt.Errorf("%w: %w", allocator.ErrNotReady,
	advice.CauseGrantPending.Errorf("it is short of processor time, and still expects addresses from its peers"))

// starvedWait measures the time that a call loses to a late event loop, from its first wait for space.
type starvedWait struct {
	// origin is refill.Starvation.MeasureStalls at the start of that wait, less the time that was lost before.
	origin   refill.Stalls
	hasBegun bool
	// wasSkipped means that the event loop did not reach the request before its deadline, and so measured nothing.
	wasSkipped bool
}

func (p *Path) getStarvation() *refill.Starvation { return p.node.Refill.Timeouts.Starvation }

func (c *allocationCall) beginStarvedWait() {
	if c.starved.hasBegun {
		return
	}
	c.starved = starvedWait{hasBegun: true, origin: c.path.getStarvation().MeasureStalls()}
	if !c.hasWaited {
		c.starved.origin = c.starved.origin.Subtract(refill.Stalls{}.AddDelay(c.path.driver.Now() - c.arrival))
	}
}

func (c *allocationCall) isStarved() bool {
	if !c.starved.hasBegun {
		return false
	}
	lost := c.path.getStarvation().MeasureStalls().Subtract(c.starved.origin)
	return c.starved.wasSkipped || lost.Duration >= minLostTime || lost.CappedDuration >= minRepeatedLostTime
}

// mayOutlastDeadline reports whether the host is starved, and may have a donor of addresses that the request accepts.
func (c *allocationCall) mayOutlastDeadline() bool {
	return !c.IsClaim && c.Allowed == nil && c.isStarved() && c.path.getStarvation().MayHaveDonor(c.Pool)
}

// refuseUnlessStarved ends the wait of queued with refusal, unless the host's own lack of processor time explains it.
func (c *allocationCall) refuseUnlessStarved(queued refill.Request, refusal error) {
	hasTimedOut := queued.StarvedDeadline == 0 && c.path.driver.Now() >= queued.Deadline-refill.DeadlineMargin
	switch {
	case !hasTimedOut || !errors.Is(refusal, allocator.ErrNoSpace) || !c.mayOutlastDeadline():
		c.finishCall(allocator.Allocation{}, refusal)
	case c.refusalDueAt > 0:
		c.finishCall(allocator.Allocation{}, ErrGrantPending)
	default:
		c.assignAddress(nil)
	}
}
