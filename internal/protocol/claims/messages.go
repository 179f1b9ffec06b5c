package claims

import (
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
)

// maxBatchSize limits the addresses of one claimRequest.
const maxBatchSize = 1024

// claimRequest asks an owner for specific addresses.
type claimRequest struct {
	Recipient ownership.Recipient `cbor:"1,keyasint"`
	// Addresses has a ContainerID where the sender's container already holds the address.
	Addresses []addressHolder `cbor:"2,keyasint,omitempty"`
	// SentAt is the sender's loop time.
	SentAt time.Duration `cbor:"9,keyasint,omitempty"`
	// Replacing holds those of Addresses whose claim has refill.Request.MayReplace.
	Replacing []block.Offset `cbor:"10,keyasint,omitempty"`
}

// claimReply lists the addresses of a claimRequest that are not granted.
type claimReply struct {
	Held  []addressHolder `cbor:"1,keyasint,omitempty"`
	Moved []addressOwner  `cbor:"2,keyasint,omitempty"`
	// RequestSentAt repeats claimRequest.SentAt. A daemon up to commit a80d4a5 omits it.
	RequestSentAt time.Duration `cbor:"9,keyasint,omitempty"`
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
