package membership

import (
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// responderState holds the poll that a host other than a voter answers after a
// random delay. Of competing polls it keeps the one with the highest ballot.
type responderState struct {
	task        *env.Task
	coordinator hostid.Node
	poll        poll
}

func (m *Membership) handlePoll(from hostid.Node, message *poll) error {
	m.recordStall(message.IsStalled)
	d := m.findCurrentDomain(message.Header)
	if d == nil {
		return nil
	}
	isHighest := d.recordBallot(message.Ballot)
	switch newest := d.getNewestEpoch(); {
	case message.IsDirect || newest.IsRecentVoter(m.self.Node):
		d.sendAnswer(from, message)
	case isHighest && newest == m.findOwnDomain() && (m.hasIdentity() || m.needsAdmission()):
		d.responder.coordinator, d.responder.poll = from, *message
		d.responder.task.ScheduleWithin(m.drawDelay(computeJitterWindow(newest)))
	}
	return nil
}

func (d *domain) sendDelayedAnswer() {
	if d.findCurrentDomain(d.responder.poll.Header) != nil {
		d.sendAnswer(d.responder.coordinator, &d.responder.poll)
	}
}

func (d *domain) sendAnswer(coordinator hostid.Node, message *poll) {
	newest := d.getNewestEpoch()
	if !d.hasIdentity() && d.needsAdmission() && newest == d.findOwnDomain() {
		d.createIdentity(newest)
	}
	d.pruneWrites()
	reply := answer{Header: message.Header, Ballot: message.Ballot, Host: d.introduceSelf(newest), Writes: d.voter.writes, Abandoned: d.identity.Abandoned}
	if d.isVoter() {
		reply.Vote = new(d.updateVote(func(acceptor *paxos.Acceptor) { acceptor.Prepare(message.Ballot) }))
	}
	d.storePolledEpoch()
	d.countEvent("poll_answered")
	d.network.Send(coordinator, kindAnswer, reply)
}

// storePolledEpoch makes the replica durable before an answer leaves, so that
// the host never again grants or adopts under an earlier epoch.
func (m *Membership) storePolledEpoch() { m.environment.Log.RaiseBarrier() }

// introduceSelf describes the host in an answer to a poll of polled, and logs that it answered.
func (m *Membership) introduceSelf(polled *epoch.Epoch) introduction {
	result := introduction{ID: m.Self(), Responder: epoch.Responder{IsLeaving: m.isLeaving}}
	if !result.ID.IsZero() && result.ID.Domain != polled.Domain && !m.isLeaving {
		m.recordVoterOffer(polled)
	}
	isRefused := m.identity.Phase == phasePending && polled.IsFull()
	if !m.hasIdentity() || m.identity.ID.Domain != polled.Domain || isRefused {
		return result
	}
	result.ID = m.identity.ID
	if m.needsDescription(polled) {
		result.Responder.Description = describePeer(m.self, result.ID)
	}
	if m.identity.AnsweredEpoch < polled.Number {
		m.identity.AnsweredEpoch = polled.Number
		m.saveIdentity()
	}
	return result
}

// recordVoterOffer keeps the host from leaving until it knows whether the round has made it a voter.
func (m *Membership) recordVoterOffer(polled *epoch.Epoch) {
	if m.identity.OfferedEpochs == nil {
		m.identity.OfferedEpochs = make(map[hostid.Domain]uint32)
	}
	if m.identity.OfferedEpochs[polled.Domain] != polled.Number {
		m.identity.OfferedEpochs[polled.Domain] = polled.Number
		m.saveIdentity()
	}
}

// mayBeVoter reports whether the host votes in newest, or has offered to vote in its successor.
func (m *Membership) mayBeVoter(newest *epoch.Epoch) bool {
	return newest.Voters.Contains(m.self.Node) || m.identity.OfferedEpochs[newest.Domain] == newest.Number
}
