package health

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

const (
	// splitPollInterval is how often one side of a split polls a remote domain.
	splitPollInterval = 15 * time.Second
	splitPollJitter   = time.Second
	splitRetention    = 3 * splitPollInterval
	// memberPollInterval is the least time from a report of silent members to the next poll without a voter.
	memberPollInterval = 10 * time.Second
	// memberPollerCount members, on average, would start that poll if all had a reason to.
	memberPollerCount = 16
	// silenceRetention exceeds the longest interval between two failed rounds.
	silenceRetention = 40 * time.Second
)

// splitDetector says whether a whole remote domain is unreachable. Only a few hosts
// dial other sites, so they tell the rest. It affects nothing but reports.
type splitDetector struct {
	*Monitor
	domain hostid.Domain

	task                 *env.Task
	expiry, earliestPoll time.Duration
	// unconfirmedCount reports of this host have been sent since a flood last had one about the domain.
	unconfirmedCount int
	// failedPoll is the latest report of a poll without a quorum. It counts until failedPollExpiry.
	failedPoll       splitReport
	failedPollExpiry time.Duration
}

func (m *Monitor) getSplitDetector(domain hostid.Domain) *splitDetector {
	if m.splits[domain] == nil {
		created := &splitDetector{Monitor: m, domain: domain}
		created.task, m.splits[domain] = m.newTask(created.pollVoters), created
	}
	return m.splits[domain]
}

// IsDomainUnreachable reports whether no voter of a remote domain has answered this side of a split.
func (m *Monitor) IsDomainUnreachable(domain hostid.Domain) bool {
	return m.splits[domain] != nil && m.environment.Now() < m.splits[domain].expiry
}

// HasMissedPoll reports whether node was silent in a recent poll of newest that had no quorum.
// Without such a poll, the silence of all voters stands for that of every member.
func (m *Monitor) HasMissedPoll(newest *epoch.Epoch, node hostid.Node) bool {
	s := m.splits[newest.Domain]
	if s == nil || s.failedPoll.PolledEpoch != newest.Number || m.environment.Now() >= s.failedPollExpiry {
		return m.IsDomainUnreachable(newest.Domain)
	}
	_, isSilent := slices.BinarySearch(s.failedPoll.Silent, node)
	return isSilent
}

// scheduleSplitPoll polls the remote domain of node if a dial to it contradicts
// what is known about that domain, or if that knowledge is getting old.
func (m *Monitor) scheduleSplitPoll(node hostid.Node, isConnected bool) {
	self := m.host.GetPeer()
	for _, newest := range m.replica.Epochs() {
		if newest.Site == self.Site || newest.FindActiveMember(node) == nil || !m.replica.HasMember(self.Node) {
			continue
		}
		s := m.getSplitDetector(newest.Domain)
		if (isConnected && m.IsDomainUnreachable(s.domain)) || (!isConnected && m.environment.Now() >= s.earliestPoll) {
			s.task.ScheduleWithin(m.environment.DrawDelay(splitPollJitter))
		}
	}
}

// endSplit ends the split from the domain of node, unless the last dial to node has failed.
func (m *Monitor) endSplit(node hostid.Node) {
	for _, newest := range m.replica.Epochs() {
		if m.IsDomainUnreachable(newest.Domain) && newest.FindActiveMember(node) != nil && !m.network.IsUnreachable(node) {
			m.splits[newest.Domain].publishSplit(false)
			m.splits[newest.Domain].expiry = 0
		}
	}
}

func (s *splitDetector) pollVoters() {
	polled := s.replica.Epoch(s.domain)
	s.earliestPoll = s.environment.Now() + splitPollInterval
	if s.HasMemberNeighbor(polled) || s.hasLinkedMember(polled) {
		s.publishSplit(false)
		return
	}
	s.StartProbe(&Probe{
		Targets: polled.Voters.ListNodes(), Timeout: QuorumTimeout, IsSampled: true,
		IsSufficient: func(paxos.NodeSet) bool { return true },
		Done:         func(answered paxos.NodeSet) { s.publishSplit(len(answered) == 0) },
	})
}

func (m *Monitor) hasLinkedMember(newest *epoch.Epoch) bool {
	for node := range m.linked {
		if len(newest.ListNodeMembers(node)) > 0 {
			return true
		}
	}
	return false
}

func (s *splitDetector) publishSplit(isUnreachable bool) {
	if isUnreachable || s.IsDomainUnreachable(s.domain) {
		s.environment.Counters.Increment("health.split_reported")
		s.publishReport(splitReport{Domain: s.domain, IsUnreachable: isUnreachable})
	}
}

// PublishSilentMembers tells the fleet what no epoch can record while the polls of polled keep failing.
func (m *Monitor) PublishSilentMembers(polled *epoch.Epoch, answered paxos.NodeSet) {
	silent := slices.DeleteFunc(polled.ListActiveNodes(), func(node hostid.Node) bool { return answered[node] })
	report := splitReport{Domain: polled.Domain, PolledEpoch: polled.Number, Silent: silent}
	m.getSplitDetector(polled.Domain).publishReport(report)
}

// PollMembersWithoutVoters publishes the silent members of polled if every dial to a voter fails, because no
// round can then do so. In a large site most calls do nothing, so that the rate of these polls has a limit.
func (m *Monitor) PollMembersWithoutVoters(polled *epoch.Epoch) {
	s, voters := m.getSplitDetector(polled.Domain), polled.Voters.ListNodes()
	isDue := func() bool {
		hasRecentReport := m.environment.Now() < s.failedPollExpiry-silenceRetention+memberPollInterval
		return !hasRecentReport && m.host.IsRunning() && m.replica.Epoch(polled.Domain) == polled && m.network.DrawFloodDelay() == 0
	}
	if !isDue() || m.environment.Random.IntN(max(1, len(polled.Members))) >= memberPollerCount {
		return
	}
	hasVoter := func(answered paxos.NodeSet) bool {
		return slices.ContainsFunc(voters, func(node hostid.Node) bool { return answered[node] })
	}
	askHosts := func(targets []hostid.Node, handleVoterSilence func(answered paxos.NodeSet)) {
		probe := &Probe{Targets: targets, Timeout: QuorumTimeout, IsSufficient: hasVoter}
		probe.Done = func(answered paxos.NodeSet) {
			if !hasVoter(answered) && isDue() {
				handleVoterSilence(answered)
			}
		}
		m.StartProbe(probe)
	}
	askHosts(voters, func(paxos.NodeSet) {
		// A voter that is only slow is no reason to ask every member.
		if !slices.ContainsFunc(voters, func(node hostid.Node) bool { return !m.IsSuspected(node) }) {
			askHosts(polled.ListActiveNodes(), func(answered paxos.NodeSet) { m.PublishSilentMembers(polled, answered) })
		}
	})
}

// applyReport records a report that a flood has delivered.
func (m *Monitor) applyReport(report splitReport) {
	newest, now := m.replica.Epoch(report.Domain), m.environment.Now()
	if newest == nil {
		return
	}
	s := m.getSplitDetector(report.Domain)
	s.unconfirmedCount = 0
	switch {
	case report.PolledEpoch != 0:
		s.failedPoll, s.failedPollExpiry = report, now+silenceRetention
	case newest.Site != m.host.GetPeer().Site:
		s.task.Cancel()
		s.expiry, s.earliestPoll = 0, now+splitPollInterval
		if report.IsUnreachable {
			s.expiry = now + splitRetention
		}
	}
}
