package bootstrap

import (
	"fmt"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/paxos"
)

// initPoll finds the waiting hosts, and is the prepare request to Acceptors.
type initPoll struct {
	Ballot    paxos.Ballot  `cbor:"1,keyasint"`
	Block     block.Block   `cbor:"2,keyasint"`
	Acceptors []hostid.Node `cbor:"3,keyasint"`
}

type initAnswer struct {
	Ballot paxos.Ballot    `cbor:"1,keyasint"`
	Peer   messaging.Peer  `cbor:"2,keyasint"`
	Vote   *paxos.Acceptor `cbor:"3,keyasint,omitempty"`
	// OtherBlock describes the host's block if it differs from the polled one.
	OtherBlock string `cbor:"4,keyasint,omitempty"`
	// Refusal is why the host takes no part in founding a cluster.
	Refusal string `cbor:"5,keyasint,omitempty"`
	// Overlaps lists the host's other uses of the block.
	Overlaps overlap.Findings `cbor:"6,keyasint,omitempty"`
	HasToken bool             `cbor:"7,keyasint,omitempty"`
}

func (a *initAnswer) checkFields(from hostid.Node) error {
	if a.Peer.Node != from {
		return fmt.Errorf("the init answer of node %s describes node %s", from, a.Peer.Node)
	}
	if len(a.Peer.Site) > epoch.MaxFieldBytes {
		return fmt.Errorf("a site of %d bytes exceeds the limit of %d", len(a.Peer.Site), epoch.MaxFieldBytes)
	}
	return describeFounder(a.Peer, hostid.ID{Domain: 1, Node: from}).Validate()
}

// proposal is the accept request of Paxos. Value is an encoded firstState.
type proposal struct {
	Ballot paxos.Ballot `cbor:"2,keyasint"`
	Value  []byte       `cbor:"3,keyasint"`
}

// acceptance answers a proposal, which was accepted if Promised equals Ballot.
type acceptance struct {
	Ballot   paxos.Ballot `cbor:"2,keyasint"`
	Promised paxos.Ballot `cbor:"3,keyasint"`
}
