package node

import (
	"sync/atomic"
)

// publishedState is the part of the State that requests read outside the event loop.
type publishedState struct {
	isVerifying, isStale atomic.Bool
}

// IsVerifying reports whether the state is Verifying. It is safe for concurrent use.
func (n *Node) IsVerifying() bool { return n.published.isVerifying.Load() }

// IsStale reports whether the state is Stale. It is safe for concurrent use.
func (n *Node) IsStale() bool { return n.published.isStale.Load() }

// publishState runs after the allocator's mode has been set from state.
func (n *Node) publishState(state State) {
	// isStale is first, so that no request finds a stale state verified.
	n.published.isStale.Store(state == Stale)
	n.published.isVerifying.Store(state == Verifying)
}
