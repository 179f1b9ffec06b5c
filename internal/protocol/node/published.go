package node

import (
	"fmt"
	"sync/atomic"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/verification"
)

// publishedState is the part of the State that requests read outside the event loop.
type publishedState struct {
	isVerifying, isStale atomic.Bool
	// hasPendingInheritance means that an inherited allocation is in a block that the state lacks.
	hasPendingInheritance atomic.Bool
	// unconfirmedErr is nil unless the state is Unconfirmed.
	unconfirmedErr atomic.Pointer[error]
}

// IsVerifying reports whether the state is Verifying. It is safe for concurrent use.
func (n *Node) IsVerifying() bool { return n.published.isVerifying.Load() }

// IsStale reports whether the state is Stale. It is safe for concurrent use.
func (n *Node) IsStale() bool { return n.published.isStale.Load() }

// CheckAllocationsUsable returns an error while the saved allocations may be those of an old
// copy, whose addresses other hosts hold by now, or are incomplete. It is safe for concurrent use.
func (n *Node) CheckAllocationsUsable() error {
	if n.IsVerifying() {
		return fmt.Errorf("%w: %w", allocator.ErrNotReady, verification.ErrPending)
	}
	if err := n.published.unconfirmedErr.Load(); err != nil {
		return *err
	}
	return n.CheckAllocationsComplete()
}

// CheckAllocationsComplete returns an error while the allocator lacks an inherited allocation. It is safe for concurrent use.
func (n *Node) CheckAllocationsComplete() error {
	if n.published.hasPendingInheritance.Load() {
		return fmt.Errorf("%w: its previous identity had allocations in an added block, and no peer has sent the address plan yet; retry shortly", allocator.ErrNotReady)
	}
	return nil
}

// publishState runs after the allocator's mode has been set from state.
func (n *Node) publishState(state State) {
	// isStale is first and isVerifying is last, so that no request takes a stale or unconfirmed state for a verified one.
	n.published.isStale.Store(state == Stale)
	if state == Unconfirmed {
		n.published.unconfirmedErr.Store(new(n.newNotReadyError()))
	} else {
		n.published.unconfirmedErr.Store(nil)
	}
	n.published.isVerifying.Store(state == Verifying)
}
