package claims

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
)

// Message kinds. Values are part of the wire format.
const (
	kindClaimRequest = messaging.SpaceKinds + 6
	kindClaimReply   = messaging.SpaceKinds + 7
)

// maxBatchSize limits the addresses of one claimRequest.
const maxBatchSize = 1024

// claimRequest asks an owner for specific addresses.
type claimRequest struct {
	Recipient ownership.Recipient `cbor:"1,keyasint"`
	// Addresses has a ContainerID where the sender's container already holds the address.
	Addresses []addressHolder `cbor:"2,keyasint,omitempty"`
	// Guessed lists those of Addresses that are not to be granted if they are pinned.
	Guessed []block.Offset `cbor:"3,keyasint,omitempty"`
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
	// isGuess is sent in claimRequest.Guessed.
	isGuess bool
}

type addressOwner struct {
	_       struct{} `cbor:",toarray"`
	Offset  block.Offset
	Owner   hostid.ID
	Version ring.Version
}
