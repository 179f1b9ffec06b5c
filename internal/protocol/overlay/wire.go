package overlay

import (
	"net/netip"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// A frame is one frameType byte followed by a CBOR body.
type frameType = byte

const (
	frameHello frameType = iota + 1
	frameClose
	frameSummary
	framePush
	frameQuery
	frameAnswer
	frameMessage
	framePreamble
	frameTreeNotice
)

func encodeFrame(kind frameType, body any) []byte {
	return append([]byte{kind}, codec.Encode(body)...)
}

// purpose is why a link was dialed.
type purpose uint8

const (
	// purposeMember is a gossip link from a member to a successor.
	purposeMember purpose = iota + 1
	// purposeJoiner is a gossip link from a host in no member table to a member.
	purposeJoiner
	// purposeSeed is a gossip link to a seed, or to a host that a seed redirected to.
	purposeSeed
	// purposeDirect is an on-demand link that carries only unicast messages.
	purposeDirect
	// purposeProbe ends after the handshake.
	purposeProbe
	// purposeStanding is a link of messaging.StandingLinks. On the wire it is
	// purposeDirect with hello.IsStanding.
	purposeStanding
)

func (p purpose) isGossip() bool { return purposeMember <= p && p <= purposeSeed }

// hello is the first frame in each direction. The dialer sends first.
type hello struct {
	// MinVersion is the cluster version, and MaxVersion that of Peer. Two hosts link if their ranges overlap.
	MinVersion replica.Version   `cbor:"1,keyasint"`
	MaxVersion replica.Version   `cbor:"2,keyasint"`
	Peer       messaging.Peer    `cbor:"3,keyasint"`
	Block      block.Block       `cbor:"4,keyasint"`
	Cluster    replica.ClusterID `cbor:"5,keyasint,omitempty"`

	// Purpose, ExpectedNode (0 for any) and DialID are set by the dialer.
	Purpose      purpose     `cbor:"6,keyasint,omitempty"`
	ExpectedNode hostid.Node `cbor:"7,keyasint,omitempty"`
	DialID       env.LinkID  `cbor:"8,keyasint,omitempty"`

	// IsFull means that the acceptor has no capacity for the link. Redirect is
	// then the endpoint to try instead, if there is one.
	IsFull   bool   `cbor:"9,keyasint,omitempty"`
	Redirect string `cbor:"10,keyasint,omitempty"`

	Boot messaging.Boot `cbor:"11,keyasint,omitzero"`
	// Clone, with IsFull, is a process that has precedence over the dialer.
	Clone *cloneProcess `cbor:"12,keyasint,omitempty"`
	// RedirectKey, unless 0, makes a full acceptor repeat its Redirect for the same key.
	RedirectKey uint64 `cbor:"13,keyasint,omitempty"`
	// Key 14 is taken by cluster version 4.

	// HasFailedRedirect asks a full acceptor to redirect only to the site of either host, or else to accept the link.
	HasFailedRedirect bool `cbor:"15,keyasint,omitempty"`
	// IsUnsynced asks the acceptor to reply without waiting for its log, whose failure would end the link.
	IsUnsynced bool `cbor:"16,keyasint,omitempty"`

	// RefusesSpokeRedirect exempts the dialer from the redirects of spokeseeds.go.
	RefusesSpokeRedirect bool `cbor:"24,keyasint,omitempty"`

	// MemberCount tells a host without a cluster how long the member tables may take.
	MemberCount uint16 `cbor:"25,keyasint,omitempty"`

	// IsStanding asks the acceptor not to close an idle link of purposeDirect.
	IsStanding bool `cbor:"20,keyasint,omitempty"`
	// CoveringPrefix contains every block of Cluster.
	CoveringPrefix netip.Prefix `cbor:"23,keyasint,omitzero"`
}

// closeNotice ends a link on purpose. Without an Error it is no failure.
type closeNotice struct {
	Error string `cbor:"1,keyasint,omitempty"`
}

// message is a unicast or flooded message of a protocol above the overlay.
type message struct {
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
	Epochs epochNumbers `cbor:"8,keyasint,omitempty"`
	// RouteSequence is a Sequence of the target's process whose reverse path a unicast follows.
	RouteSequence uint64 `cbor:"9,keyasint,omitempty"`
}
