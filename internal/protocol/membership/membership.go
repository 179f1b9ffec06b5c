// Package membership runs one host's part of the protocol that decides each
// domain's epochs: admission, exports, rounds, evidence, leave and
// recovery. Package epoch holds the rules that compute an epoch, and
// docs/membership.md describes the protocol.
//
// Messages are delivered causally, so they carry epoch numbers instead of epochs
// and rings, and a host stores both by raising the log's barrier before it replies.
// A host with nothing to do sets no timer.
package membership

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// Membership is one host's part in the membership protocol.
type Membership struct {
	environment *env.Environment
	network     messaging.Network
	replica     *replica.Replica
	self        messaging.Peer
	observers   []func()
	// isSynchronized means that, since the process started, the replica has
	// included that of a peer in the cluster.
	isSynchronized bool
	isLeaving      bool
	fenceHook      FenceHook

	identity   identity
	rangeWatch rangeWatch
	promise    recoveryPromise
	admission  admissionState
	exports    exportState
	resumer    resumer
	domains    map[hostid.Domain]*domain
	suspects   map[hostid.Node]*suspect
	foundings  map[string]bool
	probes     map[uint64]*probeRun
	waiters    []*waiter
	// recentlyRetired lets a repeated operator command still resolve a name.
	recentlyRetired []*epoch.Member
	isRecovering    bool
}

// New returns a component that is idle until Start.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica) *Membership {
	m := &Membership{
		environment: environment, network: network, replica: state,
		domains:   make(map[hostid.Domain]*domain),
		suspects:  make(map[hostid.Node]*suspect),
		foundings: make(map[string]bool),
		probes:    make(map[uint64]*probeRun),
	}
	m.resumer.task = m.newTask(m.broadcastResume)
	m.admission.retry = m.newRetry(admissionRetryDelay, m.requestAdmission)
	m.exports.retry = m.newRetry(exportRetryDelay, m.resendExports)
	m.registerHandlers()
	network.Subscribe(messaging.Observer{Connected: m.handleConnected, Synchronized: m.handleSynchronized, Unreachable: m.handleUnreachable})
	state.SubscribeAt(replica.StageMembership, m.handleChange)
	return m
}

// Start begins to join, as self.
func (m *Membership) Start(self messaging.Peer) {
	m.self = self
	if !m.isRunning() {
		return
	}
	// A crash may have kept an update of the replica and lost the reaction to it.
	m.completeExports()
	m.handleEveryEpoch()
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
func (m *Membership) Subscribe(observer func()) { m.observers = append(m.observers, observer) }

func (m *Membership) notifyObservers() {
	for _, observer := range m.observers {
		observer()
	}
}

// isRunning is false before Start and for a stale host, which neither votes nor answers.
func (m *Membership) isRunning() bool { return m.self.Node != 0 && m.identity.StaleReason == "" }

func (m *Membership) handleChange(change replica.Change) {
	if !m.isRunning() || m.detectStaleRecords(change) || m.detectLostRanges(change) {
		return
	}
	if len(change.Changed) > 0 {
		m.completeExports()
	}
	if change.Epoch != nil {
		m.recordRetired(change)
		m.handleEpoch(change.Epoch.Domain, change.Delta != nil && change.Delta.ChangesNothing())
	}
	m.scheduleTakeovers(change.Changed)
}

// handleEpoch reacts to the newest epoch of a domain. isUnchanged means that it
// differs from its predecessor only in its number.
func (m *Membership) handleEpoch(id hostid.Domain, isUnchanged bool) {
	changed := m.getDomain(id)
	m.updateIdentity(changed.getNewestEpoch())
	m.notifyObservers()
	if !m.isRunning() {
		return
	}
	changed.handleEpoch(isUnchanged)
	if changed.getNewestEpoch().Site == m.self.Site || id == m.identity.ID.Domain {
		m.scheduleAdmission()
	}
	if id == m.identity.ID.Domain {
		m.restartExports()
	}
	// The epoch may have suspended or added a host that a small domain borrows.
	for _, newest := range m.replica.Epochs() {
		if newest.Domain == id || newest.HasBorrowedVoters() || len(newest.Voters) <= epoch.MinVoterCount {
			m.getDomain(newest.Domain).scheduleRound()
		}
	}
	m.pruneSuspects()
	m.scheduleWaiters()
}

func (m *Membership) handleConnected(peer messaging.Peer) {
	delete(m.suspects, peer.Node)
	m.scheduleResume(peer)
	m.scheduleSplitProbe(peer.Node, true)
}

func (m *Membership) handleSynchronized(messaging.Peer) {
	m.confirmLostRanges()
	m.MarkSynchronized()
}

// MarkSynchronized lets a host that has never had an identity take one. The caller
// knows that the replica includes the cluster's current state.
func (m *Membership) MarkSynchronized() {
	wasSynchronized := m.isSynchronized
	m.isSynchronized = true
	if !wasSynchronized && m.identity.Phase == phaseNone {
		m.handleEveryEpoch()
		m.scheduleAdmission()
	}
}

func (m *Membership) handleEveryEpoch() {
	for _, newest := range m.replica.Epochs() {
		if m.isRunning() {
			m.handleEpoch(newest.Domain, false)
		}
	}
}

// newTask returns a task that does nothing once the host is stale.
func (m *Membership) newTask(callback func()) *env.Task {
	return env.NewTask(m.environment.Loop, func() {
		if m.isRunning() {
			callback()
		}
	})
}

// drawDelay returns a uniformly random duration from 0 to limit.
func (m *Membership) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(m.environment.Random.Int64N(int64(limit) + 1))
}

func (m *Membership) countEvent(name string) { m.environment.Counters.Increment("membership." + name) }
