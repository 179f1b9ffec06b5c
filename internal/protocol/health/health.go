// Package health finds out which hosts and sites are reachable. It decides nothing: package
// membership turns its findings into rounds, and package reclaim reports them.
package health

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/hoststate"
	"ringlet/internal/protocol/query"
)

// Host is the part of the host's membership that a Monitor needs.
type Host interface {
	// GetPeer returns the zero value until the host has started.
	GetPeer() messaging.Peer
	// IsRunning is false before the start, and for a stale host.
	IsRunning() bool
	// GetLatestID returns the host's latest identity. isCurrent is false if that has ended.
	GetLatestID() (id hostid.ID, isCurrent bool)
}

// Monitor is one host's view of the other hosts' health.
type Monitor struct {
	environment *env.Environment
	network     messaging.Network
	replica     *replica.Replica
	host        Host

	storage storageWatch
	// ignoreFailuresUntil is when the dials that failed with this host's own storage stop counting.
	ignoreFailuresUntil time.Duration
	queries             *query.Client[livenessAnswer]
	splits              map[hostid.Domain]*splitDetector
	// linked holds the peers with a gossip link or a standing link.
	linked map[hostid.Node]bool
	// reports holds the reports that this host floods next, by splitReport.getKey.
	reports *hoststate.Publisher[uint64, splitReport]
}

// New returns a monitor that acts once host runs.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica, host Host) *Monitor {
	m := &Monitor{
		environment: environment, network: network, replica: state, host: host,
		queries: query.NewClient[livenessAnswer](environment, network, messaging.KindLivenessRequest),
		splits:  map[hostid.Domain]*splitDetector{}, linked: map[hostid.Node]bool{},
	}
	m.storage = storageWatch{Monitor: m, expiries: map[hostid.Node]time.Duration{}}
	m.storage.announceTask = env.NewTask(environment, m.storage.announceFailure)
	m.storage.unrelayed = hoststate.NewPublisher(environment, announcementInterval, network.DrawFloodDelay, m.storage.relayFailures)
	m.reports = hoststate.NewPublisher(environment, reportInterval, network.DrawFloodDelay, m.floodReports)
	m.registerProbeHandlers()
	messaging.Register(network, messaging.KindStorageFailure, m.storage.handleStorageFailure)
	messaging.Register(network, messaging.KindSplitReport, m.handleSplitReport)
	network.Subscribe(messaging.Observer{
		Connected:           func(peer messaging.Peer) { m.scheduleSplitPoll(peer.Node, true) },
		ReachabilityChanged: m.handleReachabilityChange,
	})
	return m
}

// IsSuspected reports whether this host has failed to dial the member node, although its own storage works.
func (m *Monitor) IsSuspected(node hostid.Node) bool {
	return !m.storage.hasFailed && m.network.IsUnreachable(node) && m.environment.Now() >= m.ignoreFailuresUntil
}

// ListSuspects returns the suspected hosts that are active in newest, sorted.
func (m *Monitor) ListSuspects(newest *epoch.Epoch) []hostid.Node {
	return slices.DeleteFunc(m.network.ListUnreachable(), func(node hostid.Node) bool {
		return !m.IsSuspected(node) || newest.FindActiveMember(node) == nil
	})
}

// HasMemberNeighbor reports whether this host has a gossip link to a member of newest.
func (m *Monitor) HasMemberNeighbor(newest *epoch.Epoch) bool {
	isMember := func(peer messaging.Peer) bool { return len(newest.ListNodeMembers(peer.Node)) > 0 }
	return slices.ContainsFunc(m.network.Neighbors(), isMember)
}

func (m *Monitor) handleReachabilityChange(node hostid.Node) {
	if _, isLinked := m.network.FindLinkedPeer(node); isLinked {
		m.linked[node] = true
	} else {
		delete(m.linked, node)
	}
	if m.IsSuspected(node) {
		m.scheduleSplitPoll(node, false)
	} else {
		m.endSplit(node)
	}
}

// newTask returns a task that does nothing once the host is stale.
func (m *Monitor) newTask(callback func()) *env.Task {
	return env.NewTask(m.environment.Loop, func() {
		if m.host.IsRunning() {
			callback()
		}
	})
}
