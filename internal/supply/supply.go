// Package supply decides when and where free addresses move between hosts.
package supply

import (
	"time"

	"ringlet/internal/allocator"
	"ringlet/internal/block"
	"ringlet/internal/env"
	"ringlet/internal/membership"
	"ringlet/internal/messaging"
	"ringlet/internal/ownership"
	"ringlet/internal/replica"
)

// RequestTimeout is the time from a request's arrival to its Deadline.
const RequestTimeout = 1800 * time.Millisecond

// Supply obtains and donates free addresses.
type Supply struct{}

// Request is an allocation that the allocator refused with ErrNoSpace or ErrNotOwned.
type Request struct {
	ID string
	// IsClaim selects the specific address at Offset.
	IsClaim bool
	Offset  block.Offset
	// Deadline is the loop time by which Done must have been called.
	Deadline time.Duration
	// Done is called exactly once, on the loop. The error wraps one of package
	// allocator's. The caller syncs Allocation.Sequence.
	Done func(allocator.Allocation, error)
}

// New returns a component that is idle until Start.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica,
	member *membership.Membership, owner *ownership.Ownership, local *allocator.Allocator) *Supply {
	panic("not implemented")
}

// Start begins to refill, as self.
func (s *Supply) Start(self messaging.Peer) {}

// Enqueue serves request as soon as a peer has provided space.
func (s *Supply) Enqueue(request Request) {}

// Drain grants all owned space to reachable peers, stops refilling, and calls
// done once. After an error the host resumes normal operation.
func (s *Supply) Drain(done func(error)) {}

// CancelDrain resumes normal operation after a successful Drain.
func (s *Supply) CancelDrain() {}
