package bootstrap

import (
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
)

// handleInitPoll answers as a waiting host and, on a seed, as an acceptor. A host
// of a cluster never votes: its answer delivers its genesis instead.
func (f *Founder) handleInitPoll(from hostid.Node, message *initPoll) error {
	isHighest := f.recordInitBallot(message.Ballot)
	reply := initAnswer{Ballot: message.Ballot, Peer: f.self}
	isAcceptor := slices.Contains(message.Acceptors, f.self.Node)
	switch refusal := f.config.CheckFounding(); {
	case f.replica.Genesis() != nil:
	case !message.Block.Equal(f.replica.Block()):
		reply.OtherBlock = f.replica.Block().String()
	case refusal != nil:
		reply.Refusal = refusal.Error()
	case !isAcceptor && !isHighest:
		return nil
	default:
		// A host that is no seed saves its promise too, for HasVoted.
		f.vote.Prepare(message.Ballot)
		f.saveInitVote()
		reply.Overlaps = f.config.FindOverlaps()
		reply.HasToken = f.hasToken()
		if isAcceptor {
			reply.Vote = &f.vote
		}
	}
	f.network.Send(from, messaging.KindInitAnswer, reply)
	return nil
}

func (f *Founder) handleInitProposal(from hostid.Node, message *proposal) error {
	reply := acceptance{Ballot: message.Ballot}
	if f.replica.Genesis() == nil {
		if _, err := f.decodeFirstState(message.Value); err != nil {
			return err
		}
		if f.config.CheckFounding() != nil {
			return nil
		}
		f.vote.Accept(message.Ballot, message.Value)
		f.saveInitVote()
		reply.Promised = f.vote.Promised
	}
	f.network.Send(from, messaging.KindInitAcceptance, reply)
	return nil
}

func (f *Founder) saveInitVote() {
	f.countEvent("init_voted")
	f.environment.Log.AppendDurable(EntryInitVote, codec.Encode(f.vote))
}

// completeBootstrap runs once the host has a genesis. If that is the genesis of
// the value that this host accepted, the value is decided, and storing it supplies
// any epoch that a crash of the coordinator kept from the fleet.
func (f *Founder) completeBootstrap() {
	if f.replica.Genesis() == nil {
		return
	}
	if value := f.vote.Value; value != nil && f.storeFirstState(value) != nil {
		f.countEvent("init_value_discarded")
	}
	f.vote = paxos.Acceptor{}
	f.DeleteUsedToken()
	f.finishInit(nil)
}
