package membership

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/protocol/query"
)

const (
	// splitPollInterval is how often one side of a split polls a remote domain.
	splitPollInterval = 15 * time.Second
	splitPollJitter   = time.Second
	splitRetention    = 3 * splitPollInterval
	// memberPollInterval is the least time from a report of silent members to the next poll without a voter.
	memberPollInterval = 10 * time.Second
	// ignoredRequestCount requests for a round under one epoch precede such a poll.
	ignoredRequestCount = 4
)

// splitPoll asks a remote voter whether it is reachable, and is also its answer.
type splitPoll struct {
	ID uint64 `cbor:"1,keyasint"`
}

// splitDetector says whether a whole remote domain is unreachable. Only a few hosts
// dial other sites, so they tell the rest. It affects nothing but reports.
type splitDetector struct {
	domainScope
	poller  *poller
	queries *query.Client[splitPoll]
	storage *storageWatch

	task                 *env.Task
	expiry, earliestPoll time.Duration
	// failedPoll is the latest report of a poll without a quorum. It counts until failedPollExpiry.
	failedPoll       splitReport
	failedPollExpiry time.Duration
}

func (s *splitDetector) isUnreachable() bool { return s.environment.Now() < s.expiry }

// endSplit ends the split from the domain of node, unless the last dial to node has failed.
func (t *domainTable) endSplit(node hostid.Node) {
	for _, newest := range t.replica.Epochs() {
		if findActiveMember(newest, node) != nil && !t.network.IsUnreachable(node) {
			split := t.getDomain(newest.Domain).split
			split.publishSplit(false)
			split.expiry = 0
		}
	}
}

// publishSilentMembers tells the fleet what no epoch can record while the domain's polls keep failing.
func (r *round) publishSilentMembers() {
	c := r.coordinator
	if r.proposal == nil && c.scheduler.pollCount >= stalledPollCount && !c.storage.hasFailed {
		c.broadcastSilentMembers(r.polled, r.answered)
	}
}

func (d domainScope) broadcastSilentMembers(polled *epoch.Epoch, answered paxos.NodeSet) {
	if d.network.DrawFloodDelay() > 0 {
		return
	}
	silent := slices.DeleteFunc(listActiveNodes(polled), func(node hostid.Node) bool { return answered[node] })
	d.network.Broadcast(messaging.Fleet, messaging.KindSplitReport, splitReport{Domain: d.id, PolledEpoch: polled.Number, Silent: silent})
}

func listActiveNodes(newest *epoch.Epoch) (nodes []hostid.Node) {
	for _, member := range listMembersInState(newest, epoch.Active) {
		nodes = append(nodes, member.ID.Node)
	}
	return nodes
}

// pollMembersWithoutVoters publishes the silent members if no voter answers, because no round can then do so.
func (s *splitDetector) pollMembersWithoutVoters() {
	polled, now := s.getNewestEpoch(), s.environment.Now()
	hasRecentReport := now < s.failedPollExpiry-stallRetention+memberPollInterval
	if hasRecentReport || s.network.DrawFloodDelay() > 0 {
		return
	}
	askHosts := func(targets []hostid.Node, handleVoterSilence func(answered paxos.NodeSet)) {
		hasVoter := func(answered paxos.NodeSet) bool {
			return slices.ContainsFunc(polled.Voters, func(voter hostid.ID) bool { return answered[voter.Node] })
		}
		s.startSplitPoll(targets, hasVoter, func(answered paxos.NodeSet) {
			if !hasVoter(answered) && s.isRunning() && !s.storage.hasFailed && s.getNewestEpoch() == polled {
				handleVoterSilence(answered)
			}
		})
	}
	askHosts(listNodes(polled.Voters), func(paxos.NodeSet) {
		askHosts(listActiveNodes(polled), func(answered paxos.NodeSet) { s.broadcastSilentMembers(polled, answered) })
	})
}

func (s *splitDetector) recordSilentMembers(report *splitReport) {
	s.failedPoll, s.failedPollExpiry = *report, s.environment.Now()+stallRetention
}

// hasMissedPoll reports whether node was silent in a recent poll without a quorum, which no epoch has followed.
// Without such a poll, the silence of all voters stands for that of every member.
func (s *splitDetector) hasMissedPoll(node hostid.Node) bool {
	if s.failedPoll.PolledEpoch != s.getNewestEpoch().Number || s.environment.Now() >= s.failedPollExpiry {
		return s.isUnreachable()
	}
	_, isSilent := slices.BinarySearch(s.failedPoll.Silent, node)
	return isSilent
}

func (s *splitDetector) pollVoters() {
	polled := s.getNewestEpoch()
	s.earliestPoll = s.environment.Now() + splitPollInterval
	if s.hasMemberNeighbor(polled) {
		s.publishSplit(false)
		return
	}
	s.askVoters(listNodes(polled.Voters))
	// The other hosts learn of the poll at once, so that they start none.
	s.network.Broadcast(messaging.Fleet, messaging.KindSplitReport, splitReport{Domain: s.id, IsUnreachable: s.isUnreachable()})
}

// askVoters publishes whether any of voters answers.
func (s *splitDetector) askVoters(voters []hostid.Node) {
	isSufficient := func(paxos.NodeSet) bool { return true }
	s.startSplitPoll(voters, isSufficient, func(answered paxos.NodeSet) { s.publishSplit(len(answered) == 0) })
}

func (s *splitDetector) startSplitPoll(targets []hostid.Node, isSufficient func(paxos.NodeSet) bool, done func(answered paxos.NodeSet)) {
	s.queries.Start(query.Query[splitPoll]{
		Targets: targets, Timeout: quorumTimeout, IsSufficient: isSufficient,
		BuildRequest: func(id uint64, _ time.Duration) any { return splitPoll{id} },
		Send:         s.selectSender(targets, messaging.KindSplitPoll),
		HandleAnswer: func(hostid.Node, *splitPoll) (bool, error) { return true, nil },
		Done:         func(result query.Result) { done(result.Answered) },
	})
}

// newSplitQueries registers the handlers of split polls, and returns their client.
func newSplitQueries(m *Membership) *query.Client[splitPoll] {
	queries := query.NewClient[splitPoll](m.environment, m.network, messaging.KindSplitPoll)
	registerHandler(m, messaging.KindSplitPoll, func(from hostid.Node, message *splitPoll) error {
		m.network.Send(from, messaging.KindSplitAnswer, message)
		return nil
	})
	registerHandler(m, messaging.KindSplitAnswer, func(from hostid.Node, message *splitPoll) error {
		return queries.HandleAnswer(message.ID, from, message)
	})
	return queries
}

func (s *splitDetector) publishSplit(isUnreachable bool) {
	if isUnreachable != s.isUnreachable() && !s.storage.hasFailed {
		s.countEvent("split_reported")
		s.network.Broadcast(messaging.Fleet, messaging.KindSplitReport, splitReport{Domain: s.id, IsUnreachable: isUnreachable})
	}
}
