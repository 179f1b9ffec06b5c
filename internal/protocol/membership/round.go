package membership

import (
	"slices"
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/health"
)

const (
	// replyTimeout is how long a coordinator waits after the latest reply before it
	// repeats its request to the silent hosts. It then waits twice as long.
	replyTimeout = 400 * time.Millisecond
	// heartbeatInterval keeps the other voters from preempting a long round.
	heartbeatInterval = roundTimeout / 2
	// joinerTimeout is how long a poll stays open for further joiners after the latest answer.
	joinerTimeout = 100 * time.Millisecond
	// maxWaveCount limits the waves of one round.
	maxWaveCount = 3
)

// round is one attempt of this host to decide the successor of polled.
type round struct {
	coordinator *coordinator
	polled      *epoch.Epoch
	proposer    *paxos.Proposer
	result      epoch.PollResult
	exports     reportedExports
	// answered holds the hosts that have answered, and awaited those that probably will.
	answered, awaited paxos.NodeSet
	// suspected holds the hosts that a responder has failed to dial, or against which there is evidence.
	// awaitedUnsuspected is the difference of awaited and suspected.
	suspected, awaitedUnsuspected paxos.NodeSet
	// spareVoter counts the acceptances.
	spareVoter spareVoterCheck
	// proposal is nil during the poll.
	proposal           *proposal
	timeout, heartbeat *env.Task
	// waveNumber is that of the latest wave, or 0 if the poll was flooded.
	waveNumber uint8
	isRepeated bool
	hasInvited bool
	// hasUnawaitedJoiner means that a host relies on the poll for its admission, so more probably do.
	hasUnawaitedJoiner bool
	// completesTakeover means that the decision releases the other domains.
	completesTakeover bool
	// latency is the time from startedAt to the latest answer.
	startedAt, latency time.Duration
	// declared asks the targets of the evidence in a way that does not depend on their disks.
	declared *health.Probe
	silentHosts
}

// coordinator runs the rounds of one domain that this host starts.
type coordinator struct {
	domainScope
	scheduler *scheduler
	voter     *voter

	// round is the current round, or nil.
	round *round
}

func (c *coordinator) startRound() {
	polled := c.getNewestEpoch()
	ballot := paxos.Max(c.scheduler.highestBallot, c.voter.vote.Acceptor.Promised).Next(c.environment.Random)
	c.scheduler.recordBallot(ballot)
	r := &round{
		coordinator: c, polled: polled, proposer: paxos.NewProposer(ballot, polled.Voters.IsMajority),
		answered: paxos.NodeSet{}, awaited: paxos.NodeSet{}, suspected: paxos.NodeSet{}, startedAt: c.environment.Now(),
		result: epoch.PollResult{Responders: make(map[hostid.ID]epoch.Responder), Evidence: make(map[hostid.ID]bool)},
	}
	r.awaitedUnsuspected = paxos.NodeSet{}
	r.exports.pendingTokens, r.result.BootTokens = make(map[hostid.ID][]uint64), make(map[hostid.Node]uint64)
	r.result.ChangeCounts = make(map[hostid.Node]uint64)
	r.timeout, r.heartbeat = c.newTask(r.handleTimeout), c.newTask(r.sendHeartbeat)
	r.heartbeat.Reschedule(heartbeatInterval)
	c.round, r.result.HookAnswers = r, c.scheduler.copyHookAnswers()
	for _, member := range polled.Members {
		held, hasEvidence := c.scheduler.evidence[member.ID]
		if hasEvidence {
			r.result.Evidence[member.ID] = true
			r.suspectNode(member.ID.Node)
		}
		if held.isFromHost {
			r.result.OwnEvidence = append(r.result.OwnEvidence, member.ID)
		} else if hasEvidence || member.State == epoch.Active {
			r.awaitNode(member.ID.Node)
		}
	}
	for _, voter := range polled.Voters {
		if voter.Domain != c.id {
			r.awaitNode(voter.Node)
		}
	}
	for node, expiry := range c.scheduler.lateWriters {
		if c.environment.Now() < expiry {
			r.awaitNode(node)
		}
	}
	clear(c.scheduler.lateWriters)
	if c.scheduler.gapVoter != 0 {
		r.awaitNode(c.scheduler.gapVoter)
	}
	if c.replica.Supports(replica.FeatureUnicastRounds) {
		r.waveNumber = 1
		c.sendToVoters(listPolledVoters(polled), false, messaging.KindPoll, r.createDirectPoll())
	} else {
		c.network.Broadcast(messaging.Fleet, messaging.KindPoll, poll{Header: createHeader(polled), Ballot: ballot})
	}
	r.declared = c.health.OpenProbe(r.awaitDeclaredHosts())
	r.timeout.Reschedule(r.computeTimeout())
}

func (c *coordinator) stopRound() {
	if c.round != nil {
		c.round.timeout.Cancel()
		c.round.heartbeat.Cancel()
		c.round.declared.Close()
		c.round = nil
	}
}

// hasTimedOut reports whether the round only waits for late replies, until the next replaces it.
func (r *round) hasTimedOut() bool {
	return !r.timeout.IsScheduled()
}

func (r *round) awaitNode(node hostid.Node) {
	if r.answered[node] {
		return
	}
	r.awaited[node] = true
	if !r.suspected[node] {
		r.awaitedUnsuspected[node] = true
	}
}

func (r *round) suspectNode(node hostid.Node) {
	r.suspected[node] = true
	delete(r.awaitedUnsuspected, node)
}

// computeTimeout grows with the latency of the answers. Suspending the slow hosts
// of an overloaded site would add their re-admissions to its load. Suspected hosts
// get only a fixed time, after which the poll waits for those that are not absent.
func (r *round) computeTimeout() time.Duration {
	timeout := replyTimeout
	// The latency of a host that the poll has waited for says nothing about the last few.
	isLatencyOfOneHost := r.isExtended && r.proposal == nil && len(r.awaited) <= maxRepeatCount
	if !r.awaitsOnlySuspects() && !isLatencyOfOneHost {
		timeout = min(max(r.coordinator.scheduler.scaleTimeout(replyTimeout), r.latency), replyTimeout<<maxSlowdownExponent)
	}
	if r.isRepeated {
		timeout *= 2
	}
	return timeout
}

// awaitsOnlySuspects reports whether the poll has its quorum and the answer of every unsuspected host.
func (r *round) awaitsOnlySuspects() bool {
	return len(r.awaitedUnsuspected) == 0 && r.proposal == nil && r.hasQuorum()
}

// finishPoll runs when a quorum and every awaited host have answered.
func (r *round) finishPoll() {
	if r.inviteVoters() {
		r.repeatPoll()
	} else {
		r.sendProposal()
	}
}

func (r *round) recordAnswer(from hostid.Node, message *answer) {
	isJoiner := message.Host.ID.Domain == r.coordinator.id && !r.polled.HasState(message.Host.ID, epoch.Active)
	if isJoiner && !r.awaited[from] {
		r.hasUnawaitedJoiner = true
	}
	r.coordinator.scheduler.holdEvidence(from, message.Abandoned)
	r.answered[from], r.result.BootTokens[from] = true, message.BootToken
	delete(r.awaited, from)
	delete(r.awaitedUnsuspected, from)
	for _, node := range message.Suspects {
		r.suspectNode(node)
	}
	for node, count := range message.ChangeCounts {
		r.result.ChangeCounts[node] = max(r.result.ChangeCounts[node], count)
	}
	addToPollResult(&r.result, message.Host, message.Writes)
	r.exports.recordAnswer(message)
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
	}
}

func (r *round) hasQuorum() bool { return r.proposer.IsPrepared() && r.polled.IsPollQuorum(r.answered) }

// repeatPoll polls a few silent hosts again. If more are silent, a relay of their answers may have
// stopped, so any of the few that runs starts another wave.
func (r *round) repeatPoll() {
	targets, isComplete := r.selectRepeatTargets()
	if !isComplete && r.waveNumber != 0 {
		r.waveNumber = min(r.waveNumber+1, maxWaveCount)
	}
	r.repeatRequest(targets, messaging.KindPoll, r.createDirectPoll())
	r.declared.Repeat()
	r.updatePresences()
}

func (r *round) createDirectPoll() poll {
	return poll{Header: createHeader(r.polled), Ballot: r.proposer.Ballot(), IsDirect: true, WaveNumber: r.waveNumber}
}

func (r *round) repeatRequest(targets []hostid.Node, kind messaging.Kind, body any) {
	r.isRepeated = true
	r.coordinator.sendToVoters(targets, true, kind, body)
	r.timeout.Reschedule(r.computeTimeout())
}

func (r *round) handleTimeout() {
	switch {
	case r.proposal == nil && len(r.awaited) == 0 && r.hasCompleteQuorum():
		r.finishPoll()
	case r.proposal == nil && !r.isRepeated:
		r.inviteVoters()
		r.repeatPoll()
	case r.proposal == nil && r.awaitPresentHosts():
	case r.proposal == nil && r.hasQuorum():
		r.finishPoll()
	case !r.isRepeated:
		r.coordinator.countEvent("proposal_repeated")
		r.repeatRequest(r.polled.Voters.ListNodes(), messaging.KindProposal, r.proposal)
	default:
		r.coordinator.countEvent("round_without_quorum")
		if r.proposal == nil && r.coordinator.scheduler.pollCount >= stalledPollCount {
			r.coordinator.health.PublishSilentMembers(r.polled, r.answered)
		}
		r.heartbeat.Cancel()
		r.coordinator.scheduler.scheduleRound()
		r.awaitQuorum()
	}
}

func (r *round) sendProposal() {
	r.coordinator.countEvent("proposal_sent")
	r.coordinator.environment.Logger.Debug("sending a proposal", "epoch", r.polled.Number+1,
		"answered_count", len(r.answered), "silent_count", len(r.awaited), "last_answer_ms", r.latency.Milliseconds())
	value := r.proposer.SelectValue(func() []byte {
		r.dropEvidenceAgainstRunningHosts()
		r.coordinator.scheduler.completeResult(&r.result)
		r.exports.addToPoll(r.polled, &r.result, r.coordinator.mayWithholdExports())
		r.coordinator.addPlanToPoll(&r.result)
		return codec.Encode(r.polled.ComputeDelta(r.polled.ComputeNext(&r.result)))
	})
	r.spareVoter.isWaived = r.lacksSpareVoter()
	r.completesTakeover = r.coordinator.scheduler.releases.isTakeoverComplete(r.polled)
	r.proposal, r.isRepeated = &proposal{createHeader(r.polled), r.proposer.Ballot(), value}, false
	silent := func(node hostid.Node) bool { return !r.answered[node] }
	r.coordinator.sendToVoters(slices.DeleteFunc(r.polled.Voters.ListNodes(), silent), false, messaging.KindProposal, r.proposal)
	r.timeout.Reschedule(r.computeTimeout())
}

func (r *round) sendHeartbeat() {
	r.coordinator.health.SendAttempt(r.polled.Voters.ListNodes(), false, messaging.KindHeartbeat, heartbeat{createHeader(r.polled), r.proposer.Ballot()})
	r.heartbeat.Reschedule(heartbeatInterval)
}

// awaitQuorum asks only the voters while rounds fail, and ends the back-off once enough of them answer.
func (r *round) awaitQuorum() {
	c := r.coordinator
	isFailed := func() bool { return c.round == r && r.hasTimedOut() && c.scheduler.task.IsScheduled() }
	if !isFailed() || c.scheduler.pollCount < stalledPollCount {
		return
	}
	probe := &health.Probe{Targets: epoch.ListRecentVoters(r.polled), Timeout: health.QuorumTimeout, IsSufficient: r.polled.IsPollQuorum}
	probe.Done = func(answered paxos.NodeSet) {
		if !r.polled.IsPollQuorum(answered) {
			r.awaitQuorum()
		} else if isFailed() {
			c.countEvent("quorum_returned")
			c.scheduler.resumeRounds()
		}
	}
	c.health.StartProbe(probe)
}

func (r *round) handleRejection(promised paxos.Ballot) {
	r.coordinator.countEvent("ballot_rejected")
	r.coordinator.stopRound()
	r.coordinator.scheduler.recordBallot(promised)
	r.coordinator.scheduler.resumeRounds()
}

// continueRound returns the round that a reply belongs to, or nil. A late reply
// restarts the timers: under load, a new ballot would only add more load.
func (c *coordinator) continueRound(ballot paxos.Ballot) *round {
	if c.round == nil || c.round.proposer.Ballot() != ballot {
		return nil
	}
	if r := c.round; r.hasTimedOut() {
		c.countEvent("reply_after_timeout")
		c.scheduler.recordSlowMessage()
		r.isRepeated = false
		r.timeout.Reschedule(r.computeTimeout())
		r.sendHeartbeat()
	}
	return c.round
}

func (c *coordinator) handleAnswer(from hostid.Node, message *answer) error {
	r := c.continueRound(message.Ballot)
	if r == nil || r.proposal != nil || r.answered[from] {
		return nil
	}
	if message.Vote != nil && !r.proposer.RecordPromise(from, *message.Vote) {
		r.handleRejection(message.Vote.Promised)
		return nil
	}
	hadFixedTimeout := r.awaitsOnlySuspects()
	r.recordAnswer(from, message)
	r.latency = c.environment.Now() - r.startedAt
	r.recordLatency(from)
	if !hadFixedTimeout || !r.awaitsOnlySuspects() {
		r.timeout.Reschedule(r.computeTimeout())
	}
	r.resumeExtendedPoll()
	switch {
	case r.proposer.IsPrepared() && r.proposer.HasValue() && !r.lacksSpareVoter():
		c.countEvent("accepted_value_proposed")
		r.sendProposal()
	case len(r.awaited) > 0 || !r.hasCompleteQuorum():
	case r.hasUnawaitedJoiner:
		r.timeout.Reschedule(joinerTimeout + r.latency/4)
	default:
		r.finishPoll()
	}
	return nil
}

func (c *coordinator) handleAcceptance(from hostid.Node, message *acceptance) error {
	r := c.continueRound(message.Ballot)
	switch {
	case r == nil || r.proposal == nil:
	case message.Promised != message.Ballot:
		r.handleRejection(message.Promised)
	case r.recordAcceptance(from, message):
		next, err := r.coordinator.voter.decodeValue(r.proposal.Value)
		if err != nil {
			return err
		}
		c.logDecision(r.polled, next)
		if err := c.storeDecidedEpoch(next); err != nil {
			return err
		}
		if r.completesTakeover {
			c.scheduler.releases.forwardRelease(r.polled)
		}
	}
	return nil
}

// logDecision logs and counts what a round that this host coordinated has decided.
func (c *coordinator) logDecision(polled, next *epoch.Epoch) {
	c.countEvent("epoch_decided")
	for _, previous := range polled.Members {
		state := "retired"
		if member := next.FindMember(previous.ID); member != nil {
			state = member.State.String()
		}
		if state != previous.State.String() {
			c.countEvent("member_" + state)
			c.environment.Logger.Info("a member changed state", "name", previous.Name, "identity", previous.ID, "state", state, "epoch", next.Number)
		}
	}
	for _, id := range next.Refuted {
		c.countEvent("evidence_refuted")
		c.environment.Logger.Warn("a host that was declared destroyed has answered; the evidence is discarded", "identity", id)
	}
	for _, record := range next.Records {
		if record.Kind() == ring.Export {
			c.countEvent("export_decided")
		} else {
			c.countEvent("takeover_decided")
		}
	}
	if polled.CollectSealed() == nil && next.CollectSealed() != nil {
		c.countEvent("ranges_sealed")
	}
	if len(next.PreviousVoters) > 0 {
		c.countEvent("voters_changed")
	}
}
