package membership

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/query"
)

const (
	// splitPollInterval is how often one side of a split polls a remote domain.
	splitPollInterval = 15 * time.Second
	splitPollJitter   = time.Second
	splitRetention    = 3 * splitPollInterval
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
	if r.proposal != nil || c.scheduler.pollCount < stalledAttemptCount || c.storage.hasFailed || c.network.DrawFloodDelay() > 0 {
		return
	}
	report := splitReport{Domain: c.id, PolledEpoch: r.polled.Number}
	for _, member := range listMembersInState(r.polled, epoch.Active) {
		if !r.answered[member.ID.Node] {
			report.Silent = append(report.Silent, member.ID.Node)
		}
	}
	c.network.Broadcast(messaging.Fleet, messaging.KindSplitReport, report)
}

func (s *splitDetector) recordSilentMembers(report *splitReport) {
	s.failedPoll, s.failedPollExpiry = *report, s.environment.Now()+stallRetention
}

// hasMissedPoll reports whether node was silent in a recent poll without a quorum, which no epoch has followed.
func (s *splitDetector) hasMissedPoll(node hostid.Node) bool {
	_, isSilent := slices.BinarySearch(s.failedPoll.Silent, node)
	return isSilent && s.failedPoll.PolledEpoch == s.getNewestEpoch().Number && s.environment.Now() < s.failedPollExpiry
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

// askVoters publishes whether any of voters answers. An older daemon knows only the
// liveness poll, which makes every host that relays it pull the ring.
func (s *splitDetector) askVoters(voters []hostid.Node) {
	isSufficient := func(paxos.NodeSet) bool { return true }
	if !s.replica.Supports(replica.FeatureEpochOnlyMessages) {
		s.poller.startPoll(&LivenessPoll{
			Targets: voters, Timeout: quorumTimeout, IsSufficient: isSufficient,
			Done: func(answers LivenessAnswers) { s.publishSplit(len(answers) == 0) },
		})
		return
	}
	s.queries.Start(query.Query[splitPoll]{
		Targets: voters, Timeout: quorumTimeout, IsSufficient: isSufficient,
		BuildRequest: func(id uint64, _ time.Duration) any { return splitPoll{id} },
		HandleAnswer: func(hostid.Node, *splitPoll) (bool, error) { return true, nil },
		Done:         func(result query.Result) { s.publishSplit(len(result.Answered) == 0) },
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
