package membership

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/ring"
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

// ExplainNotReady says why Self is zero, and the next step.
func (m *Membership) ExplainNotReady() string { return m.reporter.explainNotReady() }

// ListUnreachableHosts reports on every suspended, fenced or unreachable member
// of every domain. It sends nothing.
func (m *Membership) ListUnreachableHosts() []HostReport { return m.reporter.listUnreachableHosts() }

// Reclaim asks the domain of each target, an identity or an unambiguous name,
// what is missing, and records evidence if destroyed is true. It calls done
// once, with an error only for an invalid target or a host that is not ready.
func (m *Membership) Reclaim(targets []string, destroyed bool, done func([]HostReport, error)) {
	m.reclaimer.reclaimHosts(targets, destroyed, done)
}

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

// ListMissingQuorums maps each site that seems to have no quorum to an explanation. It sends nothing.
func (m *Membership) ListMissingQuorums() map[string]string { return m.reporter.listMissingQuorums() }

// ListNotices describes shared machine IDs, and an unfinished recovery.
func (m *Membership) ListNotices() []string { return m.reporter.listNotices() }

// SetStorageFailed tells whether the log cannot be synced. While it cannot, the host
// announces that to its peers, and does not blame them for its failed connections.
func (m *Membership) SetStorageFailed(hasFailed bool) {
	if m.storage.hasFailed != hasFailed {
		m.storage.hasFailed = hasFailed
		m.health.ignoreFailuresUntil = m.environment.Now() + messaging.UnreachableRetention
		m.storage.announceFailure()
	}
}

// ListVoidMembers returns the members that the fence hook has reported as destroyed while they ran.
func (m *Membership) ListVoidMembers() []*epoch.Member { return m.reporter.listVoidMembers() }
