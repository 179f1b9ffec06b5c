package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/env"
	"ringlet/internal/protocol/refill"
)

const (
	// maxDeferredCount limits the requests that wait for the host to become ready.
	maxDeferredCount = 4096
	// deferralTimeout is how long a request waits for that.
	deferralTimeout = 1200 * time.Millisecond
)

type deferredRequest struct {
	refill.Request
	timer env.Timer
}

// isTransient reports whether state normally ends within a request's deadline.
func isTransient(state State) bool { return state == Waiting || state == Joining || state == Verifying }

// NeedsEnqueue reports whether a request that the allocator failed with err may
// still succeed through Enqueue.
func NeedsEnqueue(err error) bool {
	return errors.Is(err, allocator.ErrNoSpace) || errors.Is(err, allocator.ErrNotOwned) || errors.Is(err, allocator.ErrNotReady)
}

// Enqueue serves a request that has to wait for admission or for a peer's space.
func (n *Node) Enqueue(request refill.Request) {
	state := n.State()
	switch {
	case request.IsClaim && (state == Serving || state == Importing), request.Allowed != nil && state == Serving:
		n.Claims.Enqueue(request)
	case state == Serving:
		n.Refill.Enqueue(request)
	case isTransient(state) && len(n.deferred) < maxDeferredCount:
		deferred := &deferredRequest{Request: request}
		deferred.timer = n.environment.AfterFunc(min(deferralTimeout, request.Deadline-n.environment.Now()), func() {
			n.deferred = slices.DeleteFunc(n.deferred, func(other *deferredRequest) bool { return other == deferred })
			n.refuseRequest(request)
		})
		n.deferred = append(n.deferred, deferred)
	default:
		n.refuseRequest(request)
	}
}

func (n *Node) retryDeferred() {
	requests := n.deferred
	n.deferred = nil
	for _, deferred := range requests {
		deferred.timer.Stop()
		n.Enqueue(deferred.Request)
	}
}

func (n *Node) refuseRequest(request refill.Request) {
	request.Done(allocator.Allocation{}, fmt.Errorf("%w: %s", allocator.ErrNotReady, n.ExplainState()))
}
