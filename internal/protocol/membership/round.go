package membership

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
)

const (
	// replyTimeout is how long a coordinator waits after the latest reply before it
	// repeats its request through the whole fleet. It then waits twice as long.
	replyTimeout = 400 * time.Millisecond
	// heartbeatInterval keeps the other voters from preempting a long round.
	heartbeatInterval = roundTimeout / 2
	// joinerTimeout is how long a poll stays open for further joiners after the latest answer.
	joinerTimeout = 100 * time.Millisecond
	// maxInvitedDomainCount limits the domains from which one poll invites hosts to become voters.
	maxInvitedDomainCount = 4
)

// round is one attempt of this host to decide the successor of polled.
type round struct {
	*domain
	polled   *epoch.Epoch
	proposer *paxos.Proposer
	result   epoch.PollResult
	// answered holds the hosts that have answered, and awaited those that probably will.
	answered, awaited paxos.NodeSet
	// proposal is nil during the poll.
	proposal           *proposal
	timeout, heartbeat *env.Task
	isRepeated         bool
	// hasUnawaitedJoiner means that a host relies on the poll for its admission, so more probably do.
	hasUnawaitedJoiner bool
	// latency is the time from startedAt to the latest answer.
	startedAt, latency time.Duration
}

func (d *domain) startRound() {
	polled, attemptCount := d.getNewestEpoch(), d.scheduler.pollCount
	ballot := paxos.Max(d.scheduler.highestBallot, d.voter.vote.Acceptor.Promised).Next(d.environment.Random)
	d.recordBallot(ballot)
	r := &round{
		domain: d, polled: polled, proposer: paxos.NewProposer(ballot, polled.Voters.IsMajority),
		answered: paxos.NodeSet{}, awaited: paxos.NodeSet{}, startedAt: d.environment.Now(),
		result: epoch.PollResult{Responders: make(map[hostid.ID]epoch.Responder), Evidence: make(map[hostid.ID]bool)},
	}
	r.timeout, r.heartbeat = d.newTask(r.handleTimeout), d.newTask(r.sendHeartbeat)
	r.heartbeat.Reschedule(heartbeatInterval)
	d.round = r
	for _, member := range polled.Members {
		held, hasEvidence := d.scheduler.evidence[member.ID]
		if hasEvidence {
			r.result.Evidence[member.ID] = true
		}
		if (hasEvidence || member.State == epoch.Active) && !held.isFromHost {
			r.awaitNode(member.ID.Node)
		}
	}
	for _, voter := range polled.Voters {
		if voter.Domain != d.id {
			r.awaitNode(voter.Node)
		}
	}
	d.broadcastToVoters(polled, attemptCount, kindPoll, poll{Header: createHeader(polled), Ballot: ballot, IsStalled: attemptCount >= stalledAttemptCount})
	r.timeout.Reschedule(r.computeTimeout())
}

func (d *domain) stopRound() {
	if d.round != nil {
		d.round.timeout.Cancel()
		d.round.heartbeat.Cancel()
		d.round = nil
	}
}

// continueRound returns the round that a reply belongs to, or nil. A late reply
// restarts the timers: under load, a new ballot would only add more load.
func (m *Membership) continueRound(message header, ballot paxos.Ballot) *round {
	d := m.findCurrentDomain(message)
	if d == nil || d.round == nil || d.round.proposer.Ballot() != ballot {
		return nil
	}
	if r := d.round; r.hasTimedOut() {
		m.countEvent("reply_after_timeout")
		d.recordSlowMessage()
		r.isRepeated = false
		r.timeout.Reschedule(r.computeTimeout())
		r.sendHeartbeat()
	}
	return d.round
}

// hasTimedOut reports whether the round only waits for late replies, until the next replaces it.
func (r *round) hasTimedOut() bool {
	return !r.timeout.IsScheduled()
}

func (r *round) awaitNode(node hostid.Node) {
	if !r.answered[node] {
		r.awaited[node] = true
	}
}

// computeTimeout grows with the latency of the answers. Suspending the slow hosts
// of an overloaded site would add their re-admissions to its load.
func (r *round) computeTimeout() time.Duration {
	timeout := max(r.scaleTimeout(replyTimeout), r.latency-computeJitterWindow(r.polled))
	timeout = min(timeout, replyTimeout<<maxSlowdownExponent)
	if r.isRepeated {
		timeout *= 2
	}
	return timeout + computeJitterWindow(r.polled)
}

func (m *Membership) handleAnswer(from hostid.Node, message *answer) error {
	r := m.continueRound(message.Header, message.Ballot)
	if r == nil || r.proposal != nil || r.answered[from] {
		return nil
	}
	if message.Vote != nil && !r.proposer.RecordPromise(from, *message.Vote) {
		r.handleRejection(message.Vote.Promised)
		return nil
	}
	r.recordAnswer(from, message)
	r.latency = m.environment.Now() - r.startedAt
	r.timeout.Reschedule(r.computeTimeout())
	switch {
	case r.proposer.IsPrepared() && r.proposer.HasValue():
		m.countEvent("accepted_value_proposed")
		r.sendProposal()
	case len(r.awaited) > 0 || !r.hasQuorum():
	case r.hasUnawaitedJoiner:
		r.timeout.Reschedule(joinerTimeout + r.latency/4)
	default:
		r.finishPoll()
	}
	return nil
}

// finishPoll runs when a quorum and every awaited host have answered.
func (r *round) finishPoll() {
	if !r.isRepeated && r.inviteVoters() {
		r.repeatPoll()
	} else {
		r.sendProposal()
	}
}

func (r *round) recordAnswer(from hostid.Node, message *answer) {
	r.hasUnawaitedJoiner = r.hasUnawaitedJoiner || !r.awaited[from] && message.Host.ID.Domain == r.id && !r.polled.HasState(message.Host.ID, epoch.Active)
	r.holdEvidence(from, message.Abandoned)
	r.answered[from] = true
	delete(r.awaited, from)
	addToPollResult(&r.result, message.Host, message.Writes)
	for _, stored := range message.Writes {
		if stored.Write.Admission != nil {
			r.awaitNode(stored.Write.Admission.ID.Node)
		}
	}
}

func addToPollResult(result *epoch.PollResult, host introduction, writes []storedWrite) {
	if !host.ID.IsZero() {
		result.Responders[host.ID] = host.Responder
	}
	for _, stored := range writes {
		if stored.Write.Admission != nil {
			result.Admissions = append(result.Admissions, stored.getAdmission())
		}
		result.Exports = append(result.Exports, stored.Write.Exports...)
	}
}

func (r *round) hasQuorum() bool { return r.proposer.IsPrepared() && r.polled.IsPollQuorum(r.answered) }

// inviteVoters awaits hosts of other domains if too few responders could be
// voters, and reports whether it found any.
func (r *round) inviteVoters() bool {
	stayingCount := 0
	for _, responder := range r.result.Responders {
		if !responder.IsLeaving {
			stayingCount++
		}
	}
	if stayingCount >= epoch.MinVoterCount {
		return false
	}
	for _, id := range r.listActiveNeighbors() {
		if id.Domain != r.id {
			r.awaitNode(id.Node)
		}
	}
	epochs, random, domainCount := r.replica.Epochs(), r.environment.Random, 0
	for _, epochIndex := range random.Perm(len(epochs)) {
		active := listMembersInState(epochs[epochIndex], epoch.Active)
		if epochs[epochIndex] == r.polled || len(active) == 0 || domainCount == maxInvitedDomainCount {
			continue
		}
		domainCount++
		for _, index := range random.Perm(len(active))[:min(len(active), epoch.MinVoterCount)] {
			r.awaitNode(active[index].ID.Node)
		}
	}
	return len(r.awaited) > 0
}

// repeatPoll polls the silent hosts again, over any path.
func (r *round) repeatPoll() {
	targets := maps.Clone(r.awaited)
	for _, voter := range slices.Concat(r.polled.Voters, r.polled.PreviousVoters) {
		if !r.answered[voter.Node] {
			targets[voter.Node] = true
		}
	}
	r.repeatRequest(slices.Sorted(maps.Keys(targets)), kindPoll,
		poll{Header: createHeader(r.polled), Ballot: r.proposer.Ballot(), IsDirect: true})
}

func (r *round) repeatRequest(targets []hostid.Node, kind messaging.Kind, body any) {
	r.isRepeated = true
	r.network.Multicast(messaging.Fleet, targets, kind, body)
	r.timeout.Reschedule(r.computeTimeout())
}

func (r *round) handleTimeout() {
	switch {
	case r.proposal == nil && len(r.awaited) == 0 && r.hasQuorum():
		r.finishPoll()
	case r.proposal == nil && !r.isRepeated:
		r.inviteVoters()
		r.repeatPoll()
	case r.proposal == nil && r.hasQuorum():
		r.sendProposal()
	case !r.isRepeated:
		r.countEvent("proposal_repeated")
		r.repeatRequest(listNodes(r.polled.Voters), kindProposal, r.proposal)
	default:
		r.countEvent("round_without_quorum")
		r.heartbeat.Cancel()
		r.scheduleRound()
	}
}

func (r *round) sendProposal() {
	r.countEvent("proposal_sent")
	value := r.proposer.SelectValue(func() []byte {
		r.result.Checkpoint, r.result.Epochs = r.replica.Ring(), r.replica.Epochs()
		return codec.Encode(r.polled.ComputeDelta(r.polled.ComputeNext(&r.result)))
	})
	r.proposal, r.isRepeated = &proposal{createHeader(r.polled), r.proposer.Ballot(), value}, false
	r.sendToVoters(kindProposal, r.proposal)
	r.timeout.Reschedule(r.computeTimeout())
}

func (r *round) sendHeartbeat() {
	r.sendToVoters(kindHeartbeat, heartbeat{createHeader(r.polled), r.proposer.Ballot()})
	r.heartbeat.Reschedule(heartbeatInterval)
}

// sendToVoters reaches the voters that have answered, along the paths of their answers.
func (r *round) sendToVoters(kind messaging.Kind, body any) {
	for _, voter := range r.polled.Voters {
		if r.answered[voter.Node] {
			r.network.Send(voter.Node, kind, body)
		}
	}
}

func (m *Membership) handleAcceptance(from hostid.Node, message *acceptance) error {
	r := m.continueRound(message.Header, message.Ballot)
	switch {
	case r == nil || r.proposal == nil:
	case message.Promised != message.Ballot:
		r.handleRejection(message.Promised)
	case r.proposer.RecordAcceptance(from):
		next, err := r.decodeValue(r.proposal.Value)
		if err != nil {
			return err
		}
		m.logDecision(r.polled, next)
		return m.storeDecidedEpoch(next)
	}
	return nil
}

func (r *round) handleRejection(promised paxos.Ballot) {
	r.countEvent("ballot_rejected")
	r.stopRound()
	r.recordBallot(promised)
	r.resumeRounds()
}

func listNodes(ids []hostid.ID) []hostid.Node {
	nodes := make([]hostid.Node, len(ids))
	for index, id := range ids {
		nodes[index] = id.Node
	}
	return nodes
}
