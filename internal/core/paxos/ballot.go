// Package paxos implements the acceptor and the proposer of single-decree Paxos
// as pure state machines. The caller sends the messages, and makes an Acceptor
// durable before it sends any reply.
package paxos

import (
	"cmp"
	"math/rand/v2"
)

// Ballot orders proposals. The zero Ballot is lower than every other.
type Ballot struct {
	_       struct{} `cbor:",toarray"`
	Counter uint64
	// Nonce is random. It keeps ballots unique without durable proposer state.
	Nonce uint64
}

// Next returns a new ballot that is higher than b.
func (b Ballot) Next(random *rand.Rand) Ballot {
	return Ballot{Counter: b.Counter + 1, Nonce: random.Uint64()}
}

// Compare orders ballots by Counter, then Nonce.
func (b Ballot) Compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Counter, other.Counter), cmp.Compare(b.Nonce, other.Nonce))
}

// Max returns the higher of two ballots.
func Max(first, second Ballot) Ballot {
	if first.Compare(second) < 0 {
		return second
	}
	return first
}
