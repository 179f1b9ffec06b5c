package node

import (
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/env"
)

// firstGrantTimeout covers the dial of a matchmaker and one repeated order.
const firstGrantTimeout = 500 * time.Millisecond

// ReportState returns State and ExplainState for a client. A newly admitted host accepts requests, but reports Joining
// until its first grant or firstGrantTimeout, so that a scheduler sends it no start that must wait for a peer.
func (n *Node) ReportState() (state State, explanation string) {
	if n.State() == Serving && n.environment.Now() < n.firstGrantDeadline && n.Allocator.Counts().Owned == 0 {
		return Joining, "the host is admitted, and is fetching its first addresses; retry shortly"
	}
	return n.State(), n.ExplainState()
}

// stateWaiter is a request that waits for the host to become ready.
type stateWaiter struct {
	mustWait func(State) bool
	timer    env.Timer
	done     func(error)
}

// waitForState calls done once mustWait is false for the state, or with an error at deadline.
func (n *Node) waitForState(mustWait func(State) bool, deadline time.Duration, done func(error)) {
	if !mustWait(n.State()) {
		done(nil)
		return
	}
	waiter := &stateWaiter{mustWait: mustWait, done: done}
	waiter.timer = n.environment.AfterFunc(max(0, deadline-n.environment.Now()), func() {
		n.waiters = slices.DeleteFunc(n.waiters, func(other *stateWaiter) bool { return other == waiter })
		done(n.newNotReadyError())
	})
	n.waiters = append(n.waiters, waiter)
}

// resumeWaiters runs after state has been published.
func (n *Node) resumeWaiters(state State) {
	n.waiters = slices.DeleteFunc(n.waiters, func(waiter *stateWaiter) bool {
		if waiter.mustWait(state) {
			return false
		}
		waiter.timer.Stop()
		n.environment.Post(func() { waiter.done(nil) })
		return true
	})
}

// AwaitVerification calls done once the state is not Verifying, or with an error at deadline.
func (n *Node) AwaitVerification(deadline time.Duration, done func(error)) {
	n.waitForState(func(State) bool { return n.IsVerifying() }, deadline, done)
}

func (n *Node) newNotReadyError() error {
	return fmt.Errorf("%w: %s", allocator.ErrNotReady, n.ExplainState())
}
