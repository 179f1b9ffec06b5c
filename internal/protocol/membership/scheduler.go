package membership

import (
	"maps"
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
)

const (
	// batchDelay lets the reasons that arise together share one round.
	batchDelay = 20 * time.Millisecond
	// coordinatorStagger is how long each voter waits for the poll of the voter before it.
	coordinatorStagger = 300 * time.Millisecond
	// roundTimeout is how long voters wait after a round's poll, heartbeat or proposal.
	roundTimeout = 2 * time.Second
	// rebootRoundDelay lets the hosts that an old disk does not list dial its voter before it starts a round.
	rebootRoundDelay = 8 * time.Second
	// A joiner serves before it has a row, so the joins of joinIntervalPerMember for each member,
	// up to maxJoinInterval, share one round.
	joinIntervalPerMember = 5 * time.Millisecond
	maxJoinInterval       = 2 * time.Second
	// A round that only a request has caused follows the last epoch after requestIntervalPerMember for each member,
	// up to maxRequestInterval. Hosts that return together are reported as unreachable until each has been dialed again.
	requestIntervalPerMember = time.Millisecond
	maxRequestInterval       = time.Second
	// obsoletePollCount failed polls end the rounds of an obsolete domain.
	obsoletePollCount = 8
	// maxIneffectiveDelay limits the back-off between rounds that change nothing.
	maxIneffectiveDelay = time.Minute
)

// roundReason says why a round is needed. It is empty if none is.
type roundReason string

const (
	reasonFollowUp   roundReason = "follow_up"
	reasonUndecided  roundReason = "undecided"
	reasonRequest    roundReason = "request"
	reasonEvidence   roundReason = "evidence"
	reasonAdmission  roundReason = "admission"
	reasonRetirement roundReason = "retirement"
	reasonTakeover   roundReason = "takeover"
	reasonVoters     roundReason = "voters"
	reasonClosure    roundReason = "closure"
	reasonReboot     roundReason = "reboot"
	reasonMachineID  roundReason = "machine_id"
)

// scheduler decides when this host, as a voter, coordinates a round. Only
// liveness depends on it.
type scheduler struct {
	domainScope
	machineIDs  *machineIDIndex
	freezer     *freezer
	voter       *voter
	coordinator *coordinator
	notices     *notifier
	releases    *releaser

	task     *env.Task
	evidence map[hostid.ID]heldEvidence
	// hookAnswers maps each unrecorded answer of the fence hook to its expiry.
	hookAnswers map[epoch.HookAnswer]time.Duration
	slowdown    slowdown
	// slowHosts holds the members that have been re-admitted or have answered late, until they answer this voter in time.
	slowHosts paxos.NodeSet
	// lateWriters holds the hosts whose re-admission has arrived after its epoch's end, with the time until which a poll awaits them.
	lateWriters map[hostid.Node]time.Duration
	// proxies maps each voter that has left without a round to the host that votes in its name.
	proxies map[hostid.Node]hostid.Node
	// releasedCount is the closure count of the last release that this process has received.
	releasedCount uint32
	epochState
}

// epochState is the part of a scheduler that each epoch resets.
type epochState struct {
	isRequested bool
	// hasAdmission means that this voter has stored an admission.
	hasAdmission bool
	// hasOnlyJoins means that the newest epoch has added active members, and changed nothing else.
	hasOnlyJoins bool
	// nextJoinRoundAt is the earliest time for a round that only joins have caused.
	// nextRequestedRoundAt is the same for a request.
	nextJoinRoundAt, nextRequestedRoundAt time.Duration
	// gapVoter, if not zero, has requested a round in which it closes a gap.
	gapVoter hostid.Node
	// highestBallot is the last of the pollCount ballots seen under the newest epoch.
	highestBallot paxos.Ballot
	pollCount     int
	// roundExpiry is when the last of those rounds counts as failed, and
	// backoffExpiry when the next may start unless connectivity changes.
	roundExpiry, backoffExpiry time.Duration
	// ineffectiveCount consecutive rounds have changed nothing and left ineffectiveReason.
	ineffectiveCount  int
	ineffectiveReason roundReason
}

// heldEvidence is volatile. Its source repeats it until an epoch records it.
type heldEvidence struct {
	expiry time.Duration
	// isFromHost means that the host itself gave the evidence, so it will not answer.
	isFromHost bool
}

func (s *scheduler) findRoundReason() roundReason {
	newest, now := s.getNewestEpoch(), s.environment.Now()
	// A voter that has left looks lost, but answers until a round has replaced it.
	isObsolete := s.pollCount >= obsoletePollCount && newest.IsObsolete(s.replica.Epochs(), s.replica.Ring(), s.self.Node)
	if !s.isVoter() || s.freezer.isFrozen(newest) || isObsolete || s.voter.identity.hasEndedVote(s.id) {
		return ""
	}
	maps.DeleteFunc(s.evidence, func(_ hostid.ID, held heldEvidence) bool { return held.expiry <= now })
	switch {
	case newest.NeedsFollowUp && !s.hasOnlyJoins:
		return reasonFollowUp
	case len(s.evidence) > 0:
		return reasonEvidence
	case s.isRequested && !hasUnblockedMember(newest):
		return reasonRequest
	case s.voter.holdsUndecidedValue():
		return reasonUndecided
	case s.machineIDs.needsRecording(newest):
		return reasonMachineID
	case s.needsClosureRound():
		return reasonClosure
	case hasUnblockedMember(newest):
		return reasonRetirement
	case !newest.HasGap() && s.hasReclaimableRange():
		return reasonTakeover
	case s.needsPlanRound():
		return reasonPlan
	case s.canImproveVoters(), len(s.listLocalReplacements()) > 0, s.maxVoterCount > 0 && len(newest.Voters) > s.maxVoterCount:
		return reasonVoters
	case newest.NeedsFollowUp, s.voter.holdsUnrecordedAdmission():
		return reasonAdmission
	case s.pruneHookAnswers():
		return reasonHookAnswer
	case s.voter.identity.isRebootedVoter(newest):
		return reasonReboot
	default:
		return ""
	}
}

func hasUnblockedMember(newest *epoch.Epoch) bool {
	isBlockedByGap := newest.FindMembersBlockedByGap()
	for member, blockers := range newest.FindBlockers() {
		if len(blockers) == 0 && !isBlockedByGap[member.ID] {
			return true
		}
	}
	return false
}

func (s *scheduler) hasReclaimableRange() bool {
	newest, closures, state := s.getNewestEpoch(), s.replica.Closures(), s.replica.Ring()
	if newest.TakesOverLockedRanges(closures) && (s.releases.hasLockedRange() || s.replica.IsClosed(s.replica.Plan().Domain)) {
		return true
	}
	if !state.HasOwner(newest.IsReclaimable) {
		return false
	}
	for record := range state.Ranges(state.Span()) {
		if newest.ShouldTakeOver(record.Register, newest, closures) {
			return true
		}
	}
	return false
}

// canImproveVoters reports whether fewer than three voters are active in their own domains and not drained, while
// such a host exists that is not a voter. Any such host can replace a drained voter, except the spare one.
func (s *scheduler) canImproveVoters() bool {
	voters := s.getNewestEpoch().Voters
	undrainedCount, hasDrainedVoter := 0, false
	for _, voter := range voters {
		switch voterEpoch := s.replica.Epoch(voter.Domain); {
		case voterEpoch == nil || !voterEpoch.HasState(voter, epoch.Active) || s.hasEnded(voter):
		case s.replica.Supports(replica.FeatureDrainedVotes) && voterEpoch.ListDrainedNodes().Contains(voter.Node):
			hasDrainedVoter = hasDrainedVoter || !s.getNewestEpoch().IsSpareVoter(voter.Node)
		default:
			if undrainedCount++; undrainedCount == epoch.MinVoterCount {
				return false
			}
		}
	}
	return (hasDrainedVoter && undrainedCount > 0) || epoch.HasUndrainedMember(s.replica.Epochs(), voters.Contains)
}

// listLocalReplacements considers only neighbors, because a domain without a quorum lists its dead hosts as active.
func (d domainScope) listLocalReplacements() []hostid.ID {
	if !d.getNewestEpoch().HasBorrowedVoters() {
		return nil
	}
	siteEpochs := d.replica.ListSiteEpochs(d.getNewestEpoch().Site)
	return d.getNewestEpoch().SelectLocalReplacements(d.listUndrainedNeighbors(siteEpochs), siteEpochs)
}

// scheduleVoterReplacements runs when the host has a new neighbor in site.
func (t *domainTable) scheduleVoterReplacements(site string) {
	for _, newest := range t.replica.Epochs() {
		if t.isRunning() && newest.Site == site && newest.HasBorrowedVoters() {
			t.getDomain(newest.Domain).scheduler.scheduleRound()
		}
	}
}

func (s *scheduler) scheduleRound() {
	reason := s.findRoundReason()
	if reason == "" {
		s.task.Cancel()
		return
	}
	newest := s.getNewestEpoch()
	earliest := max(s.roundExpiry, s.backoffExpiry)
	switch reason {
	case reasonAdmission, reasonHookAnswer:
		earliest = max(earliest, s.nextJoinRoundAt)
	case reasonRequest:
		earliest = max(earliest, s.nextRequestedRoundAt-batchDelay)
	}
	delay := batchDelay + max(0, earliest-s.environment.Now())
	delay += s.scaleTimeout(coordinatorStagger) * time.Duration(newest.Voters.Index(s.self.Node))
	if reason == reasonReboot {
		delay += rebootRoundDelay
	}
	if reason == s.ineffectiveReason {
		delay += backoff.Policy{Initial: time.Second, Limit: maxIneffectiveDelay}.ComputeDelay(s.ineffectiveCount)
	}
	s.task.ScheduleWithin(delay)
}

func (s *scheduler) startRoundIfNeeded() {
	if reason := s.findRoundReason(); reason != "" && (s.coordinator.round == nil || s.coordinator.round.hasTimedOut()) {
		s.countEvent("round_for_" + string(reason))
		s.environment.Logger.Debug("starting a round", "epoch", s.getNewestEpoch().Number+1, "reason", reason)
		s.coordinator.startRound()
	}
}

func (s *scheduler) requestRound() {
	s.isRequested = true
	s.scheduleRound()
}

// recordAdmission calls resumeRounds unless an earlier admission has had that effect, because findRoundReason reads every owner.
func (s *scheduler) recordAdmission() {
	if !s.hasAdmission || s.backoffExpiry != 0 {
		s.hasAdmission = true
		s.resumeRounds()
	}
}

// resumeRounds ends the back-off after failed rounds.
func (s *scheduler) resumeRounds() {
	s.backoffExpiry = 0
	s.scheduleRound()
}

// recordBallot postpones this host's own round if ballot is the highest under the newest epoch.
func (s *scheduler) recordBallot(ballot paxos.Ballot) {
	now := s.environment.Now()
	order := ballot.Compare(s.highestBallot)
	if order < 0 {
		if now < s.roundExpiry {
			s.recordSlowMessage()
		}
		return
	}
	timeout := s.scaleTimeout(roundTimeout)
	if order > 0 {
		if s.coordinator.round != nil && !s.coordinator.round.hasTimedOut() {
			s.countEvent("round_preempted")
		}
		s.coordinator.stopRound()
		s.highestBallot = ballot
		s.backoffExpiry = now + backoff.Policy{Initial: timeout, Limit: maxRoundDelay}.ComputeDelay(s.pollCount)
		s.pollCount++
		s.notices.recordRoundRequest()
	}
	s.roundExpiry = now + timeout
	s.task.Cancel()
	s.scheduleRound()
}

func (s *scheduler) resetScheduler(delta *epoch.Delta) {
	newest, previous := s.getNewestEpoch(), *s
	previous.task.Cancel()
	maps.DeleteFunc(previous.evidence, func(id hostid.ID, _ heldEvidence) bool { return !canHoldEvidence(newest, id) })
	maps.DeleteFunc(s.slowHosts, func(node hostid.Node, _ bool) bool { return len(newest.ListNodeMembers(node)) == 0 })
	maps.DeleteFunc(s.proxies, func(voter, _ hostid.Node) bool { return !newest.IsRecentVoter(voter) && !newest.IsGapVoter(voter) })
	interval := min(joinIntervalPerMember*time.Duration(len(newest.Members)), maxJoinInterval)
	s.epochState = epochState{hasOnlyJoins: delta.HasOnlyJoins(), nextJoinRoundAt: s.environment.Now() + interval}
	s.nextRequestedRoundAt = s.environment.Now() + min(requestIntervalPerMember*time.Duration(len(newest.Members)), maxRequestInterval)
	s.slowdown.exponent = max(0, previous.slowdown.exponent-1)
	if !delta.ChangesNothing() {
		return
	}
	if reason := s.findRoundReason(); reason == reasonTakeover || reason == reasonVoters || reason == reasonMachineID {
		s.ineffectiveReason, s.ineffectiveCount = reason, previous.ineffectiveCount+1
	}
}

func (s *scheduler) handleHeartbeat(_ hostid.Node, message *heartbeat) error {
	s.recordBallot(message.Ballot)
	return nil
}

// holdEvidence keeps evidence for the polls that this voter starts from now on.
func (s *scheduler) holdEvidence(from hostid.Node, ids []hostid.ID) {
	for _, id := range ids {
		if isUnfencedMember(s.getNewestEpoch(), id) {
			s.evidence[id] = heldEvidence{s.environment.Now() + evidenceRetention, id.Node == from}
		}
	}
}

// completeResult adds to the answers of a poll what the coordinator itself knows.
func (s *scheduler) completeResult(result *epoch.PollResult) {
	result.Checkpoint, result.Epochs = s.replica.Ring(), s.replica.Epochs()
	result.MaxVoterCount, result.MaySeal = s.maxVoterCount, s.replica.Supports(replica.FeatureSeals)
	s.addClosuresToPoll(result)
	result.SharedMachineIDs, result.EarlierHolders = s.machineIDs.getShared(), s.machineIDs.archiver.earlierHolders
}

// isAffectedBy reports whether an epoch of another domain, whose delta may be nil, can be a reason for a round.
// Unlike findRoundReason, it reads neither the ring nor the other domains' tables.
func (s *scheduler) isAffectedBy(changed *epoch.Epoch, delta *epoch.Delta) bool {
	newest := s.getNewestEpoch()
	if delta == nil || delta.Plan != nil || changed.Site == newest.Site || s.pollCount > 0 || s.replica.HasUnreleasedClosure() {
		return true
	}
	machineIDs := make(map[string]bool)
	for _, machineID := range changed.SharedMachineIDs {
		machineIDs[machineID] = true
	}
	for _, added := range delta.Added {
		machineIDs[added.MachineID] = added.MachineID != ""
	}
	return s.canImproveVoters() || (len(machineIDs) > 0 && len(newest.SelectMachineIDs(machineIDs)) > 0)
}
