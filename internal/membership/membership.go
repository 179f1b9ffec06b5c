// Package membership runs bootstrap, admission, quorum writes, rounds and recovery.
package membership

import (
	"ringlet/internal/env"
	"ringlet/internal/hostid"
	"ringlet/internal/messaging"
	"ringlet/internal/replica"
	"ringlet/internal/ring"
)

// Membership is one host's part in the membership protocol.
type Membership struct{}

// New returns a component that is idle until Start.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica) *Membership {
	panic("not implemented")
}

// Restore replays one log entry, before Start.
func (m *Membership) Restore(kind env.EntryKind, payload []byte) error { return nil }

// Snapshot emits the durable state.
func (m *Membership) Snapshot(emit env.Emit) {}

// Start begins to join, as self.
func (m *Membership) Start(self messaging.Peer) {}

// Subscribe registers an observer that runs synchronously after Self,
// EligibleEpoch, IsEligible, HasLeft or StaleReason may have changed.
func (m *Membership) Subscribe(observer func()) {}

// Self returns the identity under which the host may own space. It is zero until
// the first admission completes, and again from when that identity is known to
// be fenced, retired or left until a new one is admitted.
func (m *Membership) Self() hostid.ID { return hostid.ID{} }

// EligibleEpoch returns the highest epoch under which Self is eligible.
func (m *Membership) EligibleEpoch() uint32 { return 0 }

// IsEligible reports whether Self is eligible under the replica's newest epoch of its domain.
func (m *Membership) IsEligible() bool { return false }

// HasLeft reports whether Leave has passed the point after which it cannot be undone.
func (m *Membership) HasLeft() bool { return false }

// StaleReason is non-empty once a peer has proved that a later state of this
// data directory exists. The host then neither votes nor answers.
func (m *Membership) StaleReason() string { return "" }

// ExplainNotReady says why Self is zero, and the next step.
func (m *Membership) ExplainNotReady() string { return "" }

// AcceptsFrom reports whether the host may act on ring records that arrive in a
// message from node. It is false for hosts that a recovery has excluded.
func (m *Membership) AcceptsFrom(node hostid.Node) bool { return true }

// Export durably logs export records whose spans the caller has relinquished,
// and retries their quorum write, across restarts, until it completes or a
// decided epoch includes them. It then merges them into the replica and calls
// done, which may be nil.
func (m *Membership) Export(records ring.Records, done func()) {}

// PendingExports returns the logged exports that are not yet in the ring.
func (m *Membership) PendingExports() ring.Records { return nil }

// Leave waits for pending exports and for replacement as a voter, durably marks
// the identity as left, publishes that, and calls done once.
func (m *Membership) Leave(done func(error)) {}
