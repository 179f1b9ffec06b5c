package node

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/env"
)

// publishedState is the part of the State that requests read outside the event loop.
type publishedState struct {
	isVerifying, isStale atomic.Bool
	waiters              []*verificationWaiter
}

type verificationWaiter struct {
	timer env.Timer
	done  func(error)
}

// IsVerifying reports whether the state is Verifying. It is safe for concurrent use.
func (n *Node) IsVerifying() bool { return n.published.isVerifying.Load() }

// IsStale reports whether the state is Stale. It is safe for concurrent use.
func (n *Node) IsStale() bool { return n.published.isStale.Load() }

// AwaitVerification calls done once the state is not Verifying, or with an error at deadline.
func (n *Node) AwaitVerification(deadline time.Duration, done func(error)) {
	if !n.IsVerifying() {
		done(nil)
		return
	}
	waiter := &verificationWaiter{done: done}
	waiter.timer = n.environment.AfterFunc(deadline-n.environment.Now(), func() {
		n.published.waiters = slices.DeleteFunc(n.published.waiters, func(other *verificationWaiter) bool { return other == waiter })
		done(fmt.Errorf("%w: %s", allocator.ErrNotReady, n.ExplainState()))
	})
	n.published.waiters = append(n.published.waiters, waiter)
}

// publishState runs after the allocator's mode has been set from state.
func (n *Node) publishState(state State) {
	// isStale is first, so that no request finds a stale state verified.
	n.published.isStale.Store(state == Stale)
	n.published.isVerifying.Store(state == Verifying)
	if state != Verifying {
		for _, waiter := range n.published.waiters {
			waiter.timer.Stop()
			n.environment.Post(func() { waiter.done(nil) })
		}
		n.published.waiters = nil
	}
}
