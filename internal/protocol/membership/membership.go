// Package membership runs one host's part of the protocol that decides each
// domain's epochs: admission, exports, rounds, evidence, leave and
// reclaim. Package epoch holds the rules that compute an epoch, and
// docs/internals/membership.md describes the protocol.
//
// Each job has its own type, whose fields name the other types that it uses.
// wiring.go connects them, dispatch.go routes messages to them, and
// membership.go passes them the replica's changes in a fixed order.
//
// Messages arrive after their sender's epochs, and some after its ring. So they carry
// neither, and a host stores both by syncing its log before it replies.
// A host with nothing to do sets no timer.
package membership

import (
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// Membership is one host's part in the membership protocol.
type Membership struct {
	process
	fenceHook FenceHook

	identity    *identityKeeper
	staleness   *staleDetector
	admission   *admitter
	exports     *exporter
	unreported  *unreportedAddresses
	leaver      *leaver
	delegator   *delegator
	unreachable *unreachableReporter
	founder     *domainFounder
	freezer     *freezer
	waitList    *waitList
	domains     *domainTable
	machineIDs  *machineIDIndex
	relay       *writeRelay
	releases    *releaser
}

// Start begins to join, as self.
func (m *Membership) Start(self messaging.Peer) {
	m.self = self
	if !m.isRunning() {
		return
	}
	m.unreported.startTracking(m.identity.Phase != phaseNone, m.exports.listPending())
	// A crash may have kept an update of the replica and lost the reaction to it.
	m.exports.completeExports()
	m.updateDrain()
	m.handleClosures()
	m.handleEveryEpoch()
	m.relayStoredCounts()
	if !m.identity.getAdmittedID().IsZero() {
		m.environment.AfterFunc(leaveTimeout, m.leaver.restoreVote)
	}
	if m.isOnlyMember() {
		m.MarkSynchronized()
	}
}

func (m *Membership) isOnlyMember() bool {
	epochs := m.replica.Epochs()
	return len(epochs) == 1 && len(epochs[0].Members) == 1 && epochs[0].Members[0].ID.Node == m.self.Node
}

// Subscribe registers an observer that runs synchronously after Self,
// EligibleEpoch, IsEligible, HasLeft or StaleReason may have changed.
func (m *Membership) Subscribe(observer func()) {
	m.identity.observers = append(m.identity.observers, observer)
}

// IsRunning is false before Start and for a stale host, which neither votes nor answers.
func (m *Membership) IsRunning() bool { return m.self.Node != 0 && m.identity.StaleReason == "" }

func (m *Membership) handleChange(change replica.Change) {
	if !m.isRunning() || m.staleness.detectStaleRecords(change) {
		return
	}
	m.staleness.recordLostRanges(change)
	m.unreported.recordChange(change)
	if len(change.Changed) > 0 {
		m.exports.completeExports()
		m.releases.recordChanges(change.Changed)
	}
	if change.Flags != 0 {
		m.updateDrain()
	}
	if change.Closures != nil {
		m.handleClosures()
	}
	if change.Epoch != nil {
		m.handleEpoch(change.Epoch.Domain, change.Delta)
	}
	m.domains.scheduleTakeovers(change.Changed)
}

// handleEpoch reacts to the newest epoch of a domain. delta may be nil.
func (m *Membership) handleEpoch(id hostid.Domain, delta *epoch.Delta) {
	changed := m.domains.getDomain(id)
	m.identity.updateIdentity(m.replica.Epoch(id))
	m.identity.notifyObservers()
	if !m.isRunning() {
		return
	}
	changed.applyEpoch(delta)
	if m.replica.Epoch(id).Site == m.self.Site || id == m.identity.ID.Domain {
		m.admission.scheduleAdmission()
	}
	if id == m.identity.ID.Domain {
		m.exports.restartExports()
	}
	m.domains.scheduleRounds(m.replica.Epoch(id), delta)
	m.domains.resumeDrainRequests()
	m.unreachable.pruneSuspects()
	m.waitList.recordEpoch(id)
}

func (m *Membership) handleConnected(peer messaging.Peer) {
	m.domains.scheduleVoterReplacements(peer.Site)
}

func (m *Membership) handleSynchronized(messaging.Peer) { m.MarkSynchronized() }

// MarkSynchronized lets a host that has never had an identity take one. The caller
// knows that the replica includes the cluster's current state.
func (m *Membership) MarkSynchronized() {
	wasSynchronized := m.identity.isSynchronized
	m.identity.isSynchronized = true
	if !wasSynchronized && m.identity.Phase == phaseNone {
		m.handleEveryEpoch()
		m.admission.scheduleAdmission()
	}
}

// AllowEarlyAdmission lets a host that is no founder, and whose node ID no record can name, take an identity under the next table of its site.
func (m *Membership) AllowEarlyAdmission() { m.identity.mayJoinEarly = true }

func (m *Membership) handleEveryEpoch() {
	for _, newest := range m.replica.AllEpochs() {
		if m.isRunning() {
			m.handleEpoch(newest.Domain, nil)
		}
	}
}

// SetFenceHook sets the fence hook, before Start. The host calls it, one call at
// a time, for the members of its own domain.
func (m *Membership) SetFenceHook(hook FenceHook) { m.fenceHook = hook }
