package link

import (
	"net/netip"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// A frame is one FrameType byte followed by a CBOR body.
type FrameType = byte

const (
	FrameHello FrameType = iota + 1
	frameClose
	FrameSummary
	FramePush
	FrameQuery
	FrameAnswer
	FrameMessage
	FramePreamble
	FrameTreeNotice
)

// FrameWave replaces a FramePush with a wave if the peer supports replica.FeatureFrequentWaves. Its body is not CBOR.
const FrameWave FrameType = 16

// EncodeFrame returns the frame of kind with body.
func EncodeFrame(kind FrameType, body any) []byte {
	return append([]byte{kind}, codec.Encode(body)...)
}

// Purpose is why a link was dialed.
type Purpose uint8

const (
	// PurposeMember is a gossip link from a member to a successor.
	PurposeMember Purpose = iota + 1
	// PurposeJoiner is a gossip link from a host in no member table to a member.
	PurposeJoiner
	// PurposeSeed is a gossip link to a seed, or to a host that a seed redirected to.
	PurposeSeed
	// PurposeDirect is an on-demand link that carries only unicast messages.
	PurposeDirect
	// PurposeProbe ends after the handshake.
	PurposeProbe
	// PurposeStanding is a link of messaging.StandingLinks. On the wire it is
	// PurposeDirect with Hello.IsStanding.
	PurposeStanding
)

// IsGossip reports whether a link of purpose p carries the gossip.
func (p Purpose) IsGossip() bool { return PurposeMember <= p && p <= PurposeSeed }

// Hello is the first frame in each direction. The dialer sends first.
type Hello struct {
	// MinVersion is the cluster version, and MaxVersion that of Peer. Two hosts link if their ranges overlap.
	MinVersion replica.Version   `cbor:"1,keyasint"`
	MaxVersion replica.Version   `cbor:"2,keyasint"`
	Peer       messaging.Peer    `cbor:"3,keyasint"`
	Block      block.Block       `cbor:"4,keyasint"`
	Cluster    replica.ClusterID `cbor:"5,keyasint,omitempty"`

	// Purpose, ExpectedNode (0 for any) and DialID are set by the dialer.
	Purpose      Purpose     `cbor:"6,keyasint,omitempty"`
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

	// AcceptsSiteRedirect lets a seed redirect the dialer to a member of the dialer's site. RedirectNode is then that member.
	AcceptsSiteRedirect bool        `cbor:"26,keyasint,omitempty"`
	RedirectNode        hostid.Node `cbor:"27,keyasint,omitempty"`
	// VoterNode, at VoterEndpoint, is the voter that a redirected dialer will ask for its admission.
	VoterNode     hostid.Node `cbor:"30,keyasint,omitempty"`
	VoterEndpoint string      `cbor:"31,keyasint,omitempty"`

	// MemberCount tells a host without a cluster how long the member tables may take.
	MemberCount uint16 `cbor:"25,keyasint,omitempty"`

	// IsStanding asks the acceptor not to close an idle link of PurposeDirect.
	IsStanding bool `cbor:"20,keyasint,omitempty"`
	// CoveringPrefix contains every block of Cluster.
	CoveringPrefix netip.Prefix `cbor:"23,keyasint,omitzero"`
}

// CloseNotice ends a link on purpose. Without an Error it is no failure.
type CloseNotice struct {
	Error string `cbor:"1,keyasint,omitempty"`
}

// DecodeAndHandle decodes data as the second parameter of handle, and calls handle with source.
func DecodeAndHandle[Source, Body any](source Source, data []byte, handle func(Source, *Body) error) error {
	var body Body
	if err := codec.Decode(data, &body); err != nil {
		return err
	}
	return handle(source, &body)
}
