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
	// A request is starved once it has lost minLostTime to a late event loop. If that was a single stall, the
	// request has had most of its time without a delay, so the stall must have lasted minSingleStall.
	minLostTime, minSingleStall = 200 * time.Millisecond, 500 * time.Millisecond
	// GrantRepeatTimeout is how long a caller should repeat its request after ErrGrantPending.
	GrantRepeatTimeout = 8 * time.Second
)

// ErrGrantPending asks the caller to repeat its request.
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
		c.starved.origin = c.starved.origin.Subtract(refill.NewStall(c.path.driver.Now() - c.arrival))
	}
}

func (c *allocationCall) isStarved() bool {
	if !c.starved.hasBegun {
		return false
	}
	lost := c.path.getStarvation().MeasureStalls().Subtract(c.starved.origin)
	return c.starved.wasSkipped || lost.Duration >= minSingleStall || (lost.Duration >= minLostTime && lost.Count != 1)
}

// refuseUnlessStarved ends the wait of queued with refusal. It asks for a repetition instead if the host's
// own lack of processor time explains that, and the host may have a donor of addresses that the request accepts.
func (c *allocationCall) refuseUnlessStarved(queued refill.Request, refusal error) {
	hasTimedOut := errors.Is(refusal, allocator.ErrNoSpace) && c.path.driver.Now() >= queued.Deadline-refill.DeadlineMargin
	if hasTimedOut && !c.IsClaim && c.Allowed == nil && c.isStarved() && c.path.getStarvation().MayHaveDonor(c.Pool) {
		refusal = ErrGrantPending
	}
	c.finishCall(allocator.Allocation{}, refusal)
}
