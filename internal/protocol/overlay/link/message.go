package link

import (
	"errors"
	"fmt"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// maxTargetCount keeps a multicast of the largest payload within env.MaxFrameBytes.
const maxTargetCount = 1 << 16

// Message is a unicast or flooded message of a protocol above the overlay.
type Message struct {
	Origin hostid.Node `cbor:"1,keyasint"`
	// Sequence increases with each message of Origin, from a random value at each start.
	Sequence uint64         `cbor:"2,keyasint"`
	Kind     messaging.Kind `cbor:"3,keyasint"`
	// Scope is 0 for a unicast, which has exactly one target.
	Scope messaging.Scope `cbor:"4,keyasint,omitempty"`
	// Targets is empty for a broadcast.
	Targets  []hostid.Node `cbor:"5,keyasint,omitempty"`
	HopCount uint8         `cbor:"6,keyasint,omitempty"`
	Payload  []byte        `cbor:"7,keyasint"`
	// Epochs holds the origin's epochs if the message needs only those, and is otherwise empty.
	Epochs EpochNumbers `cbor:"8,keyasint,omitempty"`
	// RouteSequence is a Sequence of the target's process whose reverse path a unicast follows.
	RouteSequence uint64 `cbor:"9,keyasint,omitempty"`
}

// EpochNumbers holds the number of each domain's newest epoch.
type EpochNumbers map[hostid.Domain]uint32

// CheckFields returns an error if m must not be sent or routed.
func (m *Message) CheckFields() error {
	switch {
	case m.Origin == 0:
		return errors.New("the message has no origin")
	case m.Scope > messaging.Fleet, m.Scope == 0 && len(m.Targets) != 1, len(m.Targets) > maxTargetCount:
		return fmt.Errorf("a message of scope %d cannot have %d targets", m.Scope, len(m.Targets))
	case len(m.Epochs) > 0 && !m.Kind.NeedsOnlyEpochs():
		return fmt.Errorf("a message of kind %#x cannot name epochs", m.Kind)
	case len(m.Payload) > messaging.MaxPayloadBytes:
		return fmt.Errorf("a payload of %d bytes exceeds the limit of %d", len(m.Payload), messaging.MaxPayloadBytes)
	}
	return nil
}

// NeedsRing reports whether m may be handled only after its sender's whole replica.
func (m *Message) NeedsRing() bool { return m.Kind.IsCausal() && len(m.Epochs) == 0 }

// IsAddressedTo reports whether m is a broadcast or has node as a target.
func (m *Message) IsAddressedTo(node hostid.Node) bool {
	return len(m.Targets) == 0 || slices.Contains(m.Targets, node)
}
