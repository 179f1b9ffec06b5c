package membership

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

const (
	noticeRetryDelay     = time.Second
	abandonedNoticeDelay = 15 * time.Second
	// declarationTimeout is how long a host repeats evidence from an operator or
	// the fence hook. Evidence is never queued for longer.
	declarationTimeout = 15 * time.Second
	// evidenceRetention is how long a voter holds evidence after the last notice of it.
	evidenceRetention = 10 * time.Second
)

// noticeState is the sender's state of the notices to one domain.
type noticeState struct {
	retry *retry
	// declarations maps each host that was declared destroyed to the declaration's expiry.
	declarations map[hostid.ID]time.Duration
	reportState
}

// reportState limits the rate of reports about unreachable hosts of one domain.
type reportState struct {
	reportTask *env.Task
	// requestCount polls and requests for one have been seen under the newest epoch.
	requestCount   int
	earliestReport time.Duration
}

// declareDestroyed publishes evidence against a member to its domain.
func (m *Membership) declareDestroyed(id hostid.ID) {
	notices := &m.getDomain(id.Domain).notices
	notices.declarations[id] = m.environment.Now() + declarationTimeout
	notices.retry.restartWithin(0)
}

func isUnfencedMember(newest *epoch.Epoch, id hostid.ID) bool {
	member := newest.FindMember(id)
	return member != nil && member.State != epoch.Fenced
}

// canHoldEvidence reports whether evidence against id outlasts the round that
// decided newest. An answer alone does not refute it: the host may have answered
// just before it was destroyed.
func canHoldEvidence(newest *epoch.Epoch, id hostid.ID) bool {
	return isUnfencedMember(newest, id) && !slices.Contains(newest.Refuted, id)
}

// buildNotice returns what this host still needs the domain to record, or nil.
func (d *domain) buildNotice() *notice {
	newest, now, own := d.getNewestEpoch(), d.environment.Now(), d.identity.ID
	maps.DeleteFunc(d.notices.declarations, func(_ hostid.ID, expiry time.Duration) bool { return expiry <= now })
	evidence := slices.Concat(slices.SortedFunc(maps.Keys(d.notices.declarations), hostid.ID.Compare), d.identity.Abandoned)
	needsRound := (d.isLeaving || d.HasLeft()) && d.mayBeVoter(newest)
	if own.Domain == d.id && d.HasLeft() {
		evidence = append(evidence, own)
		needsRound = needsRound || newest.FindMember(own) == nil && !newest.IsRetired(own)
	} else if own.Domain == d.id && newest.HasState(d.Self(), epoch.Active) {
		needsRound = needsRound || d.needsDescription(newest)
	}
	evidence = slices.DeleteFunc(evidence, func(id hostid.ID) bool { return !isUnfencedMember(newest, id) })
	if !needsRound && len(evidence) == 0 {
		return nil
	}
	return &notice{createHeader(newest), needsRound, evidence, d.notices.retry.isStalled()}
}

func (d *domain) sendNotice() {
	if message := d.buildNotice(); message != nil {
		d.broadcastToVoters(d.getNewestEpoch(), d.notices.retry.attemptCount, kindNotice, message)
		d.notices.retry.recordAttempt()
	}
}

// resetNotices repeats the notice under a new epoch. The back-off continues
// after a round that changed nothing, so that such rounds do not run in a loop.
func (d *domain) resetNotices(isUnchanged bool) {
	newest := d.getNewestEpoch()
	maps.DeleteFunc(d.notices.declarations, func(id hostid.ID, _ time.Duration) bool { return !canHoldEvidence(newest, id) })
	d.notices.reportState = reportState{reportTask: d.notices.reportTask}
	switch message := d.buildNotice(); {
	case message == nil:
		d.notices.retry.Cancel()
	case !message.NeedsRound && !slices.ContainsFunc(message.Evidence, func(id hostid.ID) bool { return !d.isAbandoned(id) }):
		// One epoch can make hundreds of joiners abandon an identity. Their answers
		// carry the evidence, so they flood it only if the rounds have stopped.
		d.notices.retry.Reschedule(abandonedNoticeDelay + d.drawDelay(abandonedNoticeDelay))
	case !isUnchanged || !d.notices.retry.IsScheduled():
		d.notices.retry.restartWithin(0)
	}
}

func (m *Membership) handleNotice(from hostid.Node, message *notice) error {
	m.recordStall(message.IsStalled)
	d := m.findCurrentDomain(message.Header)
	if d == nil {
		return nil
	}
	d.recordRoundRequest()
	if !d.isVoter() {
		return nil
	}
	heldCount := len(d.scheduler.evidence)
	d.holdEvidence(from, message.Evidence)
	if len(d.scheduler.evidence) > heldCount {
		d.resumeRounds()
	}
	if message.NeedsRound {
		d.requestRound()
	}
	return nil
}

// holdEvidence keeps evidence for the polls that this voter starts from now on.
func (d *domain) holdEvidence(from hostid.Node, ids []hostid.ID) {
	for _, id := range ids {
		if isUnfencedMember(d.getNewestEpoch(), id) {
			d.scheduler.evidence[id] = heldEvidence{d.environment.Now() + evidenceRetention, id.Node == from}
		}
	}
}
