package refill

import (
	"fmt"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
)

// Message kinds. Values are part of the wire format.
const (
	kindSpaceRequest = messaging.SupplyKinds + iota
	kindSpaceReply
	kindWant
	kindOffer
	kindOfferList
	kindHints
	kindClaimRequest
	kindClaimReply
	kindBalanceOrder
	kindHandoverProposal
	kindHandoverConsent
	kindRecords
)

// spaceRequest asks a donor for any free addresses.
type spaceRequest struct {
	ID        uint32              `cbor:"1,keyasint,omitempty"`
	Recipient ownership.Recipient `cbor:"2,keyasint"`
	// Count is the most addresses to grant. 0 asks only for the donor's offer.
	Count uint32 `cbor:"3,keyasint,omitempty"`
	// UrgentCount is what queued and imminent allocations need. For them a donor gives up its reserve.
	UrgentCount uint32 `cbor:"4,keyasint,omitempty"`
	// AcceptsDelayed means that the sender has found no address past its reuse delay.
	AcceptsDelayed bool `cbor:"5,keyasint,omitempty"`
	// IsBalancing limits the grant to what the donor's domain can spare.
	IsBalancing bool `cbor:"6,keyasint,omitempty"`
	// MinCountPerRange is the fewest addresses, beyond UrgentCount, that justify one more range in the ring.
	MinCountPerRange uint32 `cbor:"7,keyasint,omitempty"`
}

// spaceReply answers a spaceRequest. Without Records it is a refusal.
type spaceReply struct {
	ID      uint32       `cbor:"1,keyasint,omitempty"`
	Records ring.Records `cbor:"2,keyasint,omitempty"`
	// Remaining is what the donor could still give to the requester.
	Remaining offer `cbor:"3,keyasint"`
	// Referrals are other donors, from the donor's hints.
	Referrals []offer           `cbor:"4,keyasint,omitempty"`
	Delays    []allocator.Delay `cbor:"5,keyasint,omitempty"`
}

// offer states what a host could give. It reserves nothing.
type offer struct {
	_      struct{} `cbor:",toarray"`
	Domain hostid.Domain
	Node   hostid.Node
	// SpareCount excludes the host's reserve, ReadyCount includes it, and
	// FreeCount also includes the addresses in their reuse delay.
	SpareCount, ReadyCount, FreeCount uint32
}

// want is flooded by a host whose hints have failed.
type want struct {
	Domain hostid.Domain `cbor:"1,keyasint,omitempty"`
	// SamplingPeriod n asks a random one in n hosts to offer. 0 asks all.
	SamplingPeriod uint32 `cbor:"2,keyasint,omitempty"`
}

// offerList is flooded by the sender of a want, for the hosts that have suppressed theirs.
type offerList struct {
	Offers []offer `cbor:"1,keyasint,omitempty"`
}

type hintList struct {
	Hints []hint `cbor:"1,keyasint,omitempty"`
}

// claimRequest asks an owner for specific addresses.
type claimRequest struct {
	Recipient ownership.Recipient `cbor:"1,keyasint"`
	// Addresses has a ContainerID where the sender's container already holds the address.
	Addresses []addressHolder `cbor:"2,keyasint,omitempty"`
}

// claimReply lists the addresses of a claimRequest that are not granted.
type claimReply struct {
	Held  []addressHolder `cbor:"1,keyasint,omitempty"`
	Moved []addressOwner  `cbor:"2,keyasint,omitempty"`
}

type addressHolder struct {
	_           struct{} `cbor:",toarray"`
	Offset      block.Offset
	ContainerID string
}

type addressOwner struct {
	_       struct{} `cbor:",toarray"`
	Offset  block.Offset
	Owner   hostid.ID
	Version ring.Version
}

// balanceOrder tells a host to request Count addresses from another Domain.
type balanceOrder struct {
	Domain hostid.Domain `cbor:"1,keyasint,omitempty"`
	Count  uint32        `cbor:"2,keyasint,omitempty"`
}

// handoverProposal asks a host whether it takes space that it has not requested.
type handoverProposal struct {
}

type handoverConsent struct {
	Recipient ownership.Recipient `cbor:"1,keyasint"`
}

// recordList delivers a claim or a handover sooner than gossip does.
type recordList struct {
	Records ring.Records      `cbor:"1,keyasint,omitempty"`
	Delays  []allocator.Delay `cbor:"2,keyasint,omitempty"`
}

func (s *Supply) registerHandlers() {
	registerHandler(s, kindSpaceRequest, s.handleSpaceRequest)
	registerHandler(s, kindSpaceReply, s.handleSpaceReply)
	registerHandler(s, kindWant, s.handleWant)
	registerHandler(s, kindOffer, s.handleOffer)
	registerHandler(s, kindOfferList, s.handleOfferList)
	registerHandler(s, kindHints, s.handleHints)
	registerHandler(s, kindClaimRequest, s.handleClaimRequest)
	registerHandler(s, kindClaimReply, s.handleClaimReply)
	registerHandler(s, kindBalanceOrder, s.handleBalanceOrder)
	registerHandler(s, kindHandoverProposal, s.handleHandoverProposal)
	registerHandler(s, kindHandoverConsent, s.handleHandoverConsent)
	registerHandler(s, kindRecords, func(from hostid.Node, list *recordList) error { return s.receiveGrant(from, list.Records, list.Delays) })
}

// registerHandler records each contact with a peer, and drops the host's own floods.
func registerHandler[Body any](s *Supply, kind messaging.Kind, handle func(hostid.Node, *Body) error) {
	messaging.Register(s.network, kind, func(from hostid.Node, body *Body) error {
		if from == s.self.Node {
			return nil
		}
		s.contactAt = s.environment.Now()
		return handle(from, body)
	})
}

func checkSender(from, named hostid.Node) error {
	if from != named {
		return fmt.Errorf("supply: a message from node %s names node %s as its sender", from, named)
	}
	return nil
}

func checkLength(name string, length, limit int) error {
	if length > limit {
		return fmt.Errorf("supply: %d %s exceed the limit of %d per message", length, name, limit)
	}
	return nil
}
