package membership

import (
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// recoveryPromise is what an earlier release has promised to a recovery of cluster version 1 or 2.
type recoveryPromise struct {
	// Domains holds the highest ballot promised for each domain. The domain is frozen until an
	// epoch that was recovered under that ballot or a higher one arrives, or until it is closed.
	Domains map[hostid.Domain]paxos.Ballot `cbor:"2,keyasint,omitempty"`
}

// freezer keeps a stored recoveryPromise. The daemon makes no new one.
type freezer struct {
	*process

	promise recoveryPromise
}

// isFrozen reports whether the host takes no part in rounds and quorum writes under newest.
func (f *freezer) isFrozen(newest *epoch.Epoch) bool {
	return f.promise.Domains[newest.Domain].Compare(newest.Recovery.Ballot) > 0
}

// ListFrozenDomains returns the open domains that a stored promise freezes on this host.
func (m *Membership) ListFrozenDomains() (frozen []hostid.Domain) {
	for _, newest := range m.replica.Epochs() {
		if m.freezer.isFrozen(newest) {
			frozen = append(frozen, newest.Domain)
		}
	}
	return frozen
}

// hasReachedQuorum reports whether the hosts that answered can run a round after
// polled, or after an epoch that was decided during the poll.
func (f *freezer) hasReachedQuorum(polled *epoch.Epoch, answered paxos.NodeSet) bool {
	newest := f.replica.Epoch(polled.Domain)
	return !f.isFrozen(newest) && (polled.IsPollQuorum(answered) || newest.IsPollQuorum(answered))
}
