package membership

import (
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/health"
)

// This file is the interface for the other packages. Each method names the component that does the work.

// Self returns the identity under which the host may own space. It is zero until
// the first admission completes, and again from when that identity is known to
// be fenced, retired or left until a new one is admitted.
func (m *Membership) Self() hostid.ID { return m.identity.getAdmittedID() }

// EligibleEpoch returns the highest epoch under which Self is eligible.
func (m *Membership) EligibleEpoch() uint32 { return m.identity.getEligibleEpoch() }

// IsEligible reports whether Self is eligible under the replica's newest epoch of its domain.
func (m *Membership) IsEligible() bool { return m.identity.isEligible() }

// SetJoinCondition postpones the first admission while mayJoin is false. It must precede Start.
func (m *Membership) SetJoinCondition(mayJoin func() bool) { m.identity.mayJoin = mayJoin }

// FindJoiningDomain returns the domain in which a host with a partial replica asks for its admission, or 0.
func (m *Membership) FindJoiningDomain() hostid.Domain {
	if m.replica.IsPartial() && m.identity.needsAdmission() {
		if newest := m.identity.findOwnDomain(); newest != nil {
			return newest.Domain
		}
	}
	return 0
}

// LimitVoters lowers the number of a domain's voters, unless count is zero. It must precede Start.
func (m *Membership) LimitVoters(count int) { m.maxVoterCount = count }

// RetryAdmission evaluates the condition of SetJoinCondition again.
func (m *Membership) RetryAdmission() { m.admission.scheduleAdmission() }

// HasLeft reports whether Leave has passed the point after which it cannot be undone.
func (m *Membership) HasLeft() bool { return m.identity.hasLeft() }

// StaleReason is non-empty once a peer has proved that a later state of this
// data directory exists. The host then neither votes nor answers.
func (m *Membership) StaleReason() string { return m.identity.StaleReason }

// WatchAdoptedRanges makes the loss of an adopted address a proof of stale state.
// countAdopted returns the number of adopted addresses in a span.
func (m *Membership) WatchAdoptedRanges(countAdopted func(block.Span) int) {
	m.staleness.countAdopted = countAdopted
}

// HasLostRange reports whether the loss of an adopted address has made this process mark the host stale.
func (m *Membership) HasLostRange() bool {
	return m.identity.StaleReason != "" && m.identity.StaleReason == m.staleness.lossReason
}

// ConfirmLostRanges marks the host stale if it has lost an adopted address, and no epoch has explained that.
func (m *Membership) ConfirmLostRanges() { m.staleness.confirmLostRanges() }

// Export durably logs export records whose spans the caller has relinquished,
// and retries their quorum write, across restarts, until it completes or a
// decided epoch includes them. It then merges them into the replica and calls
// done, which may be nil. done is not called if the identity is fenced first.
func (m *Membership) Export(records ring.Records, done func()) { m.exports.startExport(records, done) }

// PendingExports returns the logged exports that are not yet in the ring.
func (m *Membership) PendingExports() ring.Records { return m.exports.listPending() }

// CheckLeave returns the error with which Leave would fail at once, if any.
func (m *Membership) CheckLeave() error { return m.leaver.checkLeave() }

// AwaitEligibility calls done once a leaving host may grant its space, or after a timeout.
func (m *Membership) AwaitEligibility(done func()) {
	mayProceed := func() bool { return m.IsEligible() || m.Self().IsZero() }
	m.waitList.waitUntil(leaveTimeout, mayProceed, func(bool) { done() })
}

// Leave waits for replacement as a voter, runs drain unless it is nil, and waits for pending exports.
// It then durably marks the identity as left, publishes that, and calls done once.
func (m *Membership) Leave(drain Drain, done func(error)) { m.leaver.startLeave(drain, done) }

// GetHealth returns the monitor that the membership protocol uses.
func (m *Membership) GetHealth() *health.Monitor { return m.health }

// GetPeer returns the argument of Start.
func (m *Membership) GetPeer() messaging.Peer { return m.self }

// GetLatestID returns the host's latest identity. isCurrent means that it is pending or admitted.
func (m *Membership) GetLatestID() (id hostid.ID, isCurrent bool) {
	return m.identity.ID, m.identity.hasIdentity()
}

// HasReachedQuorum reports whether the hosts that answered can run a round after polled, or after a later epoch.
func (m *Membership) HasReachedQuorum(polled *epoch.Epoch, answered paxos.NodeSet) bool {
	return m.freezer.hasReachedQuorum(polled, answered)
}

// DeclareDestroyed publishes evidence against a member to its domain, for up to DeclarationTimeout.
func (m *Membership) DeclareDestroyed(id hostid.ID) { m.domains.declareDestroyed(id) }

// WithdrawDeclaration stops publishing the evidence of DeclareDestroyed.
func (m *Membership) WithdrawDeclaration(id hostid.ID) {
	delete(m.domains.getDomain(id.Domain).notices.declarations, id)
}

// WaitUntil calls done once, in a later event, when isSatisfied is true after an epoch, or timeout has passed.
func (m *Membership) WaitUntil(timeout time.Duration, isSatisfied func() bool, done func(isSatisfied bool)) {
	m.waitList.waitUntil(timeout, isSatisfied, done)
}

// HasEnded reports whether the replica shows id as fenced, retired or in a closed domain.
func (m *Membership) HasEnded(id hostid.ID) bool { return m.hasEnded(id) }

// HasFenceHook reports whether SetFenceHook has set one.
func (m *Membership) HasFenceHook() bool { return m.fenceHook != nil }

// GetSharedMachineIDs returns the machine IDs that identify no host. The caller must not modify the result.
func (m *Membership) GetSharedMachineIDs() map[string]bool { return m.machineIDs.getShared() }

// HasFailedStorage reports whether node has announced a failed disk within the last seconds.
func (m *Membership) HasFailedStorage(node hostid.Node) bool { return m.health.HasFailedStorage(node) }
