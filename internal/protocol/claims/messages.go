package claims

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

// maxBatchSize limits the addresses of one claimRequest.
const maxBatchSize = 1024

// maxSubnetCount limits the Count of one subnetRequest.
const maxSubnetCount = 256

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

// subnetQuery describes the addresses that the search with ID accepts.
type subnetQuery struct {
	ID            uint32       `cbor:"1,keyasint,omitempty"`
	Spans         []block.Span `cbor:"2,keyasint,omitempty"`
	AcceptsPinned bool         `cbor:"3,keyasint,omitempty"`
}

// subnetWant is flooded. Each host that has an address for Query sends a subnetOffer.
type subnetWant struct {
	Query     subnetQuery         `cbor:"1,keyasint"`
	Recipient ownership.Recipient `cbor:"2,keyasint"`
	// SamplingPeriod n asks a random one in n hosts. 0 asks all.
	SamplingPeriod uint32 `cbor:"3,keyasint,omitempty"`
}

// subnetOffer reserves nothing.
type subnetOffer struct {
	ID    uint32 `cbor:"1,keyasint,omitempty"`
	Count uint32 `cbor:"2,keyasint,omitempty"`
}

// subnetRequest asks one host for Count addresses. It may grant fewer, or a few more.
type subnetRequest struct {
	Query     subnetQuery         `cbor:"1,keyasint"`
	Recipient ownership.Recipient `cbor:"2,keyasint"`
	Count     uint32              `cbor:"3,keyasint,omitempty"`
}

// subnetReply with an empty Grant is a refusal.
type subnetReply struct {
	ID    uint32         `cbor:"1,keyasint,omitempty"`
	Grant transfer.Grant `cbor:"2,keyasint,omitzero"`
}
