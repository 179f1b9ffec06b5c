package paxos

import "ringlet/internal/core/hostid"

// NodeSet is the set of hosts that have replied.
type NodeSet = map[hostid.Node]bool

// Proposer runs one ballot.
type Proposer struct {
	ballot             Ballot
	isQuorum           func(NodeSet) bool
	promised, accepted NodeSet
	// valueBallot is the ballot under which value was accepted or proposed.
	valueBallot Ballot
	value       []byte
}

// NewProposer returns a proposer for a ballot that is used nowhere else. Any
// two sets that satisfy isQuorum must share an acceptor.
func NewProposer(ballot Ballot, isQuorum func(NodeSet) bool) *Proposer {
	return &Proposer{ballot: ballot, isQuorum: isQuorum, promised: NodeSet{}, accepted: NodeSet{}}
}

// Ballot returns the proposer's ballot.
func (p *Proposer) Ballot() Ballot { return p.ballot }

// RecordPromise records an acceptor's reply to Prepare. It returns false if the
// acceptor has promised another ballot.
func (p *Proposer) RecordPromise(from hostid.Node, reply Acceptor) bool {
	if reply.Promised != p.ballot {
		return false
	}
	p.promised[from] = true
	if reply.Accepted.Compare(p.valueBallot) > 0 {
		p.valueBallot, p.value = reply.Accepted, reply.Value
	}
	return true
}

// IsPrepared reports whether a quorum has promised the ballot.
func (p *Proposer) IsPrepared() bool { return p.isQuorum(p.promised) }

// HasValue reports whether SelectValue would return an existing value.
func (p *Proposer) HasValue() bool { return p.valueBallot != Ballot{} }

// SelectValue fixes and returns the value to propose: the accepted value with
// the highest ballot, or else the result of createValue. IsPrepared must be true.
func (p *Proposer) SelectValue(createValue func() []byte) []byte {
	if !p.HasValue() {
		p.value = createValue()
	}
	p.valueBallot = p.ballot
	return p.value
}

// RecordAcceptance records that an acceptor has accepted the proposed value, and
// reports whether the value is decided.
func (p *Proposer) RecordAcceptance(from hostid.Node) bool {
	p.accepted[from] = true
	return p.isQuorum(p.accepted)
}
