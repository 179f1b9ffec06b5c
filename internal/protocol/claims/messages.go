package claims

import (
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/duplicates"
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
	// EnqueuedAt has the claimedAddress.enqueuedAt of each of Addresses.
	EnqueuedAt []time.Duration `cbor:"11,keyasint,omitempty"`
	// Transfers have made their owners those of Addresses. A claim can reach an owner before gossip does.
	Transfers ring.Records `cbor:"12,keyasint,omitempty"`
	// Static holds those of Addresses whose claim is a static request. Their grants carry a pin.
	Static []block.Offset `cbor:"13,keyasint,omitempty"`
}

// claimedAddress is the sender's form of one element of a claimRequest.
type claimedAddress struct {
	addressHolder
	mayReplace, isStatic bool
	// enqueuedAt identifies the claim. It is 0 for one that continues after a refusal.
	enqueuedAt time.Duration
	// register is the newest that the sender knows for the address, or zero.
	register ring.Register
}

// appendTransfer appends the record of offset if register is that of a grant or an export.
func appendTransfer(records ring.Records, offset block.Offset, register ring.Register) ring.Records {
	if kind := register.Kind(); kind != ring.Grant && kind != ring.Export {
		return records
	}
	return append(records, ring.Record{Span: block.NewSpan(offset, offset+1), Register: register})
}

func newClaimRequest(self ownership.Recipient, now time.Duration, addresses []claimedAddress) claimRequest {
	request := claimRequest{Recipient: self, SentAt: now}
	for _, address := range addresses {
		request.Addresses, request.EnqueuedAt = append(request.Addresses, address.addressHolder), append(request.EnqueuedAt, address.enqueuedAt)
		request.Transfers = appendTransfer(request.Transfers, address.Offset, address.register)
		if address.isStatic {
			request.Static = append(request.Static, address.Offset)
		}
		if address.mayReplace {
			request.Replacing = append(request.Replacing, address.Offset)
		}
	}
	return request
}

// getKey identifies the claim of Addresses[index].
func (r *claimRequest) getKey(index int) claimKey {
	return claimKey{claimant: r.Recipient.ID.Node, offset: r.Addresses[index].Offset, enqueuedAt: r.EnqueuedAt[index]}
}

// claimReply lists the addresses of a claimRequest that are not granted.
type claimReply struct {
	Held  []addressHolder `cbor:"1,keyasint,omitempty"`
	Moved []addressOwner  `cbor:"2,keyasint,omitempty"`
	// RequestSentAt repeats claimRequest.SentAt.
	RequestSentAt time.Duration `cbor:"9,keyasint,omitempty"`
	// Retained holds the free addresses that wait for the removal of published ports. It only explains a timeout.
	Retained []block.Offset `cbor:"10,keyasint,omitempty"`
	// Proof is the only content of a further reply to a claim whose sender holds the address too.
	Proof *duplicates.Proof `cbor:"11,keyasint,omitempty"`
	// Transfers holds the records behind Moved.
	Transfers ring.Records `cbor:"12,keyasint,omitempty"`
	// Withdrawal is the only content of a flood that answers no request. Commit 6a547762 relays and ignores it.
	Withdrawal *ownership.Withdrawal `cbor:"13,keyasint,omitempty"`
	// HolderNames has the names of those containers of Held that have one.
	HolderNames map[block.Offset]string `cbor:"20,keyasint,omitempty"`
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
