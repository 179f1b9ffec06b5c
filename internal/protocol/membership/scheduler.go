package membership

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/ring"
)

const (
	// batchDelay lets the reasons that arise together share one round.
	batchDelay = 20 * time.Millisecond
	// coordinatorStagger is how long each voter waits for the poll of the voter before it.
	coordinatorStagger = 300 * time.Millisecond
	// roundTimeout is how long voters wait after a round's poll, heartbeat or proposal.
	roundTimeout = 2 * time.Second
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
)

// scheduler decides when this host, as a voter, coordinates a round. Only
// liveness depends on it.
type scheduler struct {
	task        *env.Task
	isRequested bool
	evidence    map[hostid.ID]heldEvidence
	// highestBallot is the last of the pollCount ballots seen under the newest epoch.
	highestBallot paxos.Ballot
	pollCount     int
	// roundExpiry is when the last of those rounds counts as failed, and
	// backoffExpiry when the next may start unless connectivity changes.
	roundExpiry, backoffExpiry time.Duration
	slowdown                   slowdown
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

func (d *domain) findRoundReason() roundReason {
	newest, now := d.getNewestEpoch(), d.environment.Now()
	if !d.isVoter() || d.isFrozen(newest) {
		return ""
	}
	maps.DeleteFunc(d.scheduler.evidence, func(_ hostid.ID, held heldEvidence) bool { return held.expiry <= now })
	switch {
	case newest.NeedsFollowUp:
		return reasonFollowUp
	case d.scheduler.isRequested:
		return reasonRequest
	case len(d.scheduler.evidence) > 0:
		return reasonEvidence
	case d.holdsUndecidedValue():
		return reasonUndecided
	case d.holdsUnrecordedAdmission():
		return reasonAdmission
	case hasUnblockedMember(newest):
		return reasonRetirement
	case d.hasReclaimableRange():
		return reasonTakeover
	case d.canImproveVoters():
		return reasonVoters
	default:
		return ""
	}
}

// holdsUndecidedValue reports whether this voter has accepted a successor of the
// newest epoch. The reason for that round may have expired since.
func (d *domain) holdsUndecidedValue() bool {
	return d.voter.vote.Header == createHeader(d.getNewestEpoch()) && d.voter.vote.Acceptor.Accepted != paxos.Ballot{}
}

func (d *domain) holdsUnrecordedAdmission() bool {
	return slices.ContainsFunc(d.voter.writes, func(held storedWrite) bool {
		return held.Write.Admission != nil && !d.getNewestEpoch().HasRecorded(held.getAdmission())
	})
}

func hasUnblockedMember(newest *epoch.Epoch) bool {
	for _, blockers := range newest.FindBlockers() {
		if len(blockers) == 0 {
			return true
		}
	}
	return false
}

func (d *domain) hasReclaimableRange() bool {
	return slices.ContainsFunc(d.replica.Ring().ListOwners(), d.getNewestEpoch().IsReclaimable)
}

// canImproveVoters reports whether fewer than three voters are active in their
// own domains while an active host that is not a voter exists.
func (d *domain) canImproveVoters() bool {
	voters := d.getNewestEpoch().Voters
	activeCount := 0
	for _, voter := range voters {
		if voterEpoch := d.replica.Epoch(voter.Domain); voterEpoch != nil && voterEpoch.HasState(voter, epoch.Active) {
			activeCount++
		}
	}
	return activeCount < epoch.MinVoterCount && slices.ContainsFunc(d.replica.Epochs(), func(other *epoch.Epoch) bool {
		return slices.ContainsFunc(other.Members, func(member *epoch.Member) bool {
			return member.State == epoch.Active && !voters.Contains(member.ID.Node)
		})
	})
}

func (d *domain) scheduleRound() {
	reason := d.findRoundReason()
	if reason == "" {
		d.scheduler.task.Cancel()
		return
	}
	newest := d.getNewestEpoch()
	delay := batchDelay + max(0, max(d.scheduler.roundExpiry, d.scheduler.backoffExpiry)-d.environment.Now())
	delay += d.scaleTimeout(coordinatorStagger+computeJitterWindow(newest)/2) * time.Duration(newest.Voters.Index(d.self.Node))
	if reason == d.scheduler.ineffectiveReason {
		delay += computeBackoff(time.Second, d.scheduler.ineffectiveCount, maxIneffectiveDelay)
	}
	d.scheduler.task.ScheduleWithin(delay)
}

func (d *domain) startRoundIfNeeded() {
	if reason := d.findRoundReason(); reason != "" && (d.round == nil || d.round.hasTimedOut()) {
		d.countEvent("round_for_" + string(reason))
		d.startRound()
	}
}

func (d *domain) requestRound() {
	d.scheduler.isRequested = true
	d.scheduleRound()
}

// resumeRounds ends the back-off after failed rounds.
func (d *domain) resumeRounds() {
	d.scheduler.backoffExpiry = 0
	d.scheduleRound()
}

// recordBallot reports whether ballot is the highest under the newest epoch, and
// if so postpones this host's own round in its favor.
func (d *domain) recordBallot(ballot paxos.Ballot) bool {
	state, now := &d.scheduler, d.environment.Now()
	order := ballot.Compare(state.highestBallot)
	if order < 0 {
		if now < state.roundExpiry {
			d.recordSlowMessage()
		}
		return false
	}
	timeout := d.scaleTimeout(roundTimeout) + computeJitterWindow(d.getNewestEpoch())
	if order > 0 {
		if d.round != nil && !d.round.hasTimedOut() {
			d.countEvent("round_preempted")
		}
		d.stopRound()
		state.highestBallot = ballot
		state.backoffExpiry = now + computeBackoff(timeout, state.pollCount, maxRetryDelay)
		state.pollCount++
		d.recordRoundRequest()
	}
	state.roundExpiry = now + timeout
	state.task.Cancel()
	d.scheduleRound()
	return true
}

func (m *Membership) handleHeartbeat(_ hostid.Node, message *heartbeat) error {
	if d := m.findCurrentDomain(message.Header); d != nil {
		d.recordBallot(message.Ballot)
	}
	return nil
}

func (d *domain) resetScheduler(isUnchanged bool) {
	newest, previous := d.getNewestEpoch(), d.scheduler
	previous.task.Cancel()
	maps.DeleteFunc(previous.evidence, func(id hostid.ID, _ heldEvidence) bool { return !canHoldEvidence(newest, id) })
	d.scheduler = scheduler{task: previous.task, evidence: previous.evidence, slowdown: previous.slowdown}
	d.scheduler.slowdown.exponent = max(0, previous.slowdown.exponent-1)
	if !isUnchanged {
		return
	}
	if reason := d.findRoundReason(); reason == reasonTakeover || reason == reasonVoters {
		d.scheduler.ineffectiveReason, d.scheduler.ineffectiveCount = reason, previous.ineffectiveCount+1
	}
}

// scheduleTakeovers schedules a round if a changed record names a pool or a retired identity.
func (m *Membership) scheduleTakeovers(changed ring.Records) {
	for _, newest := range m.replica.Epochs() {
		isReclaimable := func(record ring.Record) bool { return newest.IsReclaimable(record.Owner) }
		if newest.Voters.Contains(m.self.Node) && slices.ContainsFunc(changed, isReclaimable) {
			m.getDomain(newest.Domain).scheduleRound()
		}
	}
}
