package membership

import (
	"slices"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/ring"
)

// responder holds the poll that a host other than a voter answers after a
// random delay. Of competing polls it keeps the one with the highest ballot.
type responder struct {
	domainScope
	domains    *domainTable
	identity   *identityKeeper
	voter      *voter
	health     *healthTracker
	scheduler  *scheduler
	unreported *unreportedAddresses

	task        *env.Task
	coordinator hostid.Node
	poll        poll
}

func (r *responder) sendDelayedAnswer() {
	if r.domains.findCurrentDomain(r.poll.Header) != nil {
		r.sendAnswer(r.coordinator, &r.poll)
	}
}

func (r *responder) sendAnswer(coordinator hostid.Node, message *poll) {
	newest := r.getNewestEpoch()
	if !r.identity.hasIdentity() && r.identity.needsAdmission() && newest == r.identity.findOwnDomain() {
		r.identity.createIdentity(newest)
	}
	r.voter.pruneWrites()
	reply := answer{Header: message.Header, Ballot: message.Ballot, Host: r.identity.introduceSelf(newest), Writes: r.voter.writes, Abandoned: r.identity.Abandoned}
	reply.Writes = slices.Concat(reply.Writes, r.listReportedExports(newest))
	reply.ExportTokens, reply.HasExportTokens = r.identity.exports.listPendingTokens(), true
	reply.Suspects, reply.BootToken = r.health.listSuspects(newest), r.identity.BootToken
	reply.ChangeCounts = r.collectUnrecordedCounts(newest)
	if r.isVoter() {
		reply.Vote = new(r.voter.updateVote(func(acceptor *paxos.Acceptor) { acceptor.Prepare(message.Ballot) }))
	}
	r.storePolledEpoch()
	r.countEvent("poll_answered")
	if records, isSufficient := r.listUnreportedRecords(reply.Host.ID); isSufficient {
		reply.Records = records
		r.countEvent("poll_answered_without_ring")
		r.network.Send(coordinator, messaging.KindMemberAnswer, reply)
	} else {
		r.network.Send(coordinator, messaging.KindAnswer, reply)
	}
}

// listUnreportedRecords returns the records for an answer as id, or false if the
// answer must bring the whole ring. That of a recent voter holds the checkpoint, and any host
// may hold the only copy of a record of a gap's checkpoint or of a closed domain.
func (r *responder) listUnreportedRecords(id hostid.ID) (records ring.Records, isSufficient bool) {
	if id.Domain != r.id || r.getNewestEpoch().HasGap() || r.getNewestEpoch().IsRecentVoter(r.self.Node) || r.replica.HasUnreleasedClosure() {
		return nil, false
	}
	return r.unreported.listRecords()
}

// listReportedExports returns the host's own pending exports while a closure is not released, or polled has a gap.
// One that began before the closure could otherwise complete after the takeover of its range,
// and one that an epoch has decided could be lost with the gap's checkpoint.
func (r *responder) listReportedExports(polled *epoch.Epoch) []storedWrite {
	if r.identity.ID.Domain != r.id || (!r.replica.HasUnreleasedClosure() && !polled.HasGap()) {
		return nil
	}
	var writes []storedWrite
	for _, export := range r.identity.exports.pending {
		writes = append(writes, storedWrite{createHeader(polled), export.write})
	}
	return writes
}

func (r *responder) handlePoll(from hostid.Node, message *poll) error {
	isHighest := r.scheduler.recordBallot(message.Ballot)
	switch newest := r.getNewestEpoch(); {
	case message.IsDirect || newest.IsRecentVoter(r.self.Node) || newest.IsGapVoter(r.self.Node):
		r.sendAnswer(from, message)
	case isHighest && newest == r.identity.findOwnDomain() && (r.identity.hasIdentity() || r.identity.needsAdmission()):
		r.coordinator, r.poll = from, *message
		r.task.ScheduleWithin(r.environment.DrawDelay(computeJitterWindow(newest)))
	}
	return nil
}
