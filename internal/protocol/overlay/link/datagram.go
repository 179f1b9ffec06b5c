package link

import (
	"github.com/zeebo/xxh3"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// Datagram carries a unicast, or its acknowledgement, between two members without a link.
type Datagram struct {
	// PreambleHash replaces the hello and the preamble of a link. Hosts whose hashes differ need a link.
	PreambleHash uint64 `cbor:"1,keyasint"`
	// Endpoint is the sender's.
	Endpoint string   `cbor:"2,keyasint,omitempty"`
	Message  *Message `cbor:"3,keyasint,omitempty"`
	// Without a Message, the datagram acknowledges the one with this Origin and Sequence.
	Origin   hostid.Node `cbor:"4,keyasint,omitempty"`
	Sequence uint64      `cbor:"5,keyasint,omitempty"`
}

// preambleHashCache avoids encoding the address plan for each datagram.
type preambleHashCache struct {
	preamble Preamble
	hash     uint64
}

func (t *Table) computePreambleHash() uint64 {
	if current := buildPreamble(t.State); current != t.preambleHash.preamble {
		t.preambleHash = preambleHashCache{current, xxh3.Hash(codec.Encode([]any{current, t.State.Block()}))}
	}
	return t.preambleHash.hash
}

// SendDatagram completes datagram and sends it behind the log's barrier. It returns false if it cannot.
func (t *Table) SendDatagram(endpoint string, datagram Datagram) bool {
	sender, isSender := t.Transport.(env.DatagramSender)
	if !isSender || !t.State.Supports(replica.FeatureDatagrams) {
		return false
	}
	datagram.PreambleHash, datagram.Endpoint = t.computePreambleHash(), t.Self.Endpoint
	return sender.SendDatagram(endpoint, codec.Encode(datagram), t.Environment.Log.Barrier())
}

// DecodeDatagram returns nil unless frame is valid and its sender has this host's preamble.
func (t *Table) DecodeDatagram(frame []byte) *Datagram {
	var datagram Datagram
	if !t.State.Supports(replica.FeatureDatagrams) || codec.Decode(frame, &datagram) != nil || datagram.PreambleHash != t.computePreambleHash() {
		return nil
	}
	return &datagram
}
