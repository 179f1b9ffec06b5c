package membership

import (
	"slices"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
)

// responder holds the poll that a host other than a voter answers after a
// random delay. Of competing polls it keeps the one with the highest ballot.
type responder struct {
	domainScope
	domains   *domainTable
	identity  *identityKeeper
	voter     *voter
	scheduler *scheduler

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
	if r.isVoter() {
		reply.Vote = new(r.voter.updateVote(func(acceptor *paxos.Acceptor) { acceptor.Prepare(message.Ballot) }))
	}
	r.storePolledEpoch()
	r.countEvent("poll_answered")
	r.network.Send(coordinator, messaging.KindAnswer, reply)
}

// listReportedExports returns the host's own pending exports while a closure is not released.
// One that began before the closure could otherwise complete after the takeover of its range.
func (r *responder) listReportedExports(polled *epoch.Epoch) []storedWrite {
	pending := r.identity.exports.listPending()
	if len(pending) == 0 || r.identity.ID.Domain != r.id || !r.replica.HasUnreleasedClosure() {
		return nil
	}
	return []storedWrite{{createHeader(polled), quorumWrite{Exports: pending}}}
}

func (r *responder) handlePoll(from hostid.Node, message *poll) error {
	isHighest := r.scheduler.recordBallot(message.Ballot)
	switch newest := r.getNewestEpoch(); {
	case message.IsDirect || newest.IsRecentVoter(r.self.Node):
		r.sendAnswer(from, message)
	case isHighest && newest == r.identity.findOwnDomain() && (r.identity.hasIdentity() || r.identity.needsAdmission()):
		r.coordinator, r.poll = from, *message
		r.task.ScheduleWithin(r.drawDelay(computeJitterWindow(newest)))
	}
	return nil
}
