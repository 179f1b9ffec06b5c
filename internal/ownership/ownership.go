// Package ownership enforces the rules for adopting and writing ring records.
package ownership

import (
	"ringlet/internal/allocator"
	"ringlet/internal/env"
	"ringlet/internal/membership"
	"ringlet/internal/replica"
)

// Ownership keeps the allocator's adopted addresses consistent with the ring.
type Ownership struct{}

// New returns a component that is idle until Start.
func New(environment *env.Environment, state *replica.Replica, member *membership.Membership, local *allocator.Allocator) *Ownership {
	panic("not implemented")
}

// Restore replays one log entry, before Start.
func (o *Ownership) Restore(kind env.EntryKind, payload []byte) error { return nil }

// Snapshot emits the durable state.
func (o *Ownership) Snapshot(emit env.Emit) {}

// Start reconciles the allocator with the restored ring and identity.
func (o *Ownership) Start() {}
