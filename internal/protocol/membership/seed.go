package membership

import (
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// handleInitPoll answers as a waiting host and, on a seed, as an acceptor. A host
// of a cluster never votes: its answer delivers its genesis instead.
func (m *Membership) handleInitPoll(from hostid.Node, message *initPoll) error {
	isHighest := m.recordInitBallot(message.Ballot)
	reply := initAnswer{Ballot: message.Ballot, Peer: m.self}
	switch {
	case m.replica.Genesis() != nil:
	case !message.Block.Equal(m.replica.Block()):
		reply.OtherBlock = m.replica.Block().String()
	case slices.Contains(message.Acceptors, m.self.Node):
		m.bootstrap.vote.Prepare(message.Ballot)
		m.saveInitVote()
		reply.Vote = &m.bootstrap.vote
	case !isHighest:
		return nil
	}
	m.network.Send(from, kindInitAnswer, reply)
	return nil
}

func (m *Membership) handleInitProposal(from hostid.Node, message *proposal) error {
	reply := acceptance{Ballot: message.Ballot}
	if m.replica.Genesis() == nil {
		if _, err := m.decodeFirstState(message.Value); err != nil {
			return err
		}
		m.bootstrap.vote.Accept(message.Ballot, message.Value)
		m.saveInitVote()
		reply.Promised = m.bootstrap.vote.Promised
	}
	m.network.Send(from, kindInitAcceptance, reply)
	return nil
}

func (m *Membership) saveInitVote() {
	m.countEvent("init_voted")
	m.appendDurable(entryInitVote, m.bootstrap.vote)
}

// completeBootstrap runs once the host has a genesis. If that is the genesis of
// the value that this host accepted, the value is decided, and storing it supplies
// any epoch that a crash of the coordinator kept from the fleet.
func (m *Membership) completeBootstrap() {
	if m.replica.Genesis() == nil {
		return
	}
	if value := m.bootstrap.vote.Value; value != nil && m.storeFirstState(value) != nil {
		m.countEvent("init_value_discarded")
	}
	m.bootstrap.vote = paxos.Acceptor{}
	m.finishInit(nil)
}
