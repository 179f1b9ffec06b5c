package node

import (
	"errors"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/refill"
)

const (
	// maxDeferredCount limits the requests that wait for the host to become ready.
	maxDeferredCount = 4096
	// deferralTimeout is how long a request waits for that.
	deferralTimeout = 1200 * time.Millisecond
)

// isTransient reports whether state normally ends within a request's deadline.
func isTransient(state State) bool { return state == Waiting || state == Joining || state == Verifying }

// NeedsEnqueue reports whether a request that the allocator failed with err may
// still succeed through Enqueue.
func NeedsEnqueue(err error) bool {
	return errors.Is(err, allocator.ErrNoSpace) || errors.Is(err, allocator.ErrNotOwned) || errors.Is(err, allocator.ErrNotReady)
}

// AwaitAdmission calls done once the host is neither joining nor verifying its state, or after deferralTimeout.
func (n *Node) AwaitAdmission(done func(error)) {
	n.waitForState(isTransient, n.environment.Now()+deferralTimeout, done)
}

// PredictRefusal returns the error with which Enqueue ends request unless the host's state changes, or nil if peers decide that.
func (n *Node) PredictRefusal(request refill.Request) error {
	if state := n.State(); isTransient(state) {
		return n.newNotReadyError()
	} else if state == Serving && !request.IsClaim {
		return n.Refill.Timeouts.PredictShortage(request)
	}
	return nil
}

// Enqueue serves a request that has to wait for admission or for a peer's space.
func (n *Node) Enqueue(request refill.Request) {
	state := n.State()
	switch {
	case request.IsClaim && (state == Serving || state == Importing):
		n.Claims.Enqueue(request)
	case state == Serving:
		n.Refill.Enqueue(request)
	case isTransient(state) && len(n.waiters) < maxDeferredCount:
		n.waitForState(isTransient, min(n.environment.Now()+deferralTimeout, request.Deadline-refill.DeadlineMargin), func(err error) {
			if err != nil {
				request.Done(allocator.Allocation{}, err)
			} else {
				n.Enqueue(request)
			}
		})
	default:
		request.Done(allocator.Allocation{}, n.newNotReadyError())
	}
}
