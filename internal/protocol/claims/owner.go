package claims

import (
	"cmp"
	"fmt"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/duplicates"
	"ringlet/internal/protocol/refill/transfer"
)

// owner answers the claims of other hosts.
type owner struct {
	host     *transfer.Host
	sender   *transfer.Sender
	resolver *duplicates.Resolver
	refusals refusalTable
}

// SetLeakRelease makes release precede the answer to another host's claim of allocated addresses.
func (c *Claims) SetLeakRelease(release func(offsets []block.Offset, done func())) {
	c.host.ReleaseLeaks = release
}

func (o *owner) handleClaimRequest(from hostid.Node, request *claimRequest) error {
	if err := cmp.Or(transfer.CheckSender(from, request.Recipient.ID.Node), transfer.CheckLength("claims", max(len(request.Addresses), len(request.Replacing), len(request.Static)), maxBatchSize)); err != nil {
		return err
	}
	if count := len(request.EnqueuedAt); count != len(request.Addresses) {
		return fmt.Errorf("claims: a request has %d times for %d addresses", count, len(request.Addresses))
	}
	if o.host.State.Genesis() == nil {
		return nil // A host without a cluster owns nothing, and lacks the added blocks.
	}
	if slices.ContainsFunc(request.Addresses, func(address addressHolder) bool { return address.Offset >= o.host.State.Plan().Size() }) {
		return fmt.Errorf("claims: a claimed offset is outside %s", o.host.State.Plan().FormatPrefixes())
	}
	if err := adoptTransfers(o.host, o.sender, request.Transfers); err != nil {
		return err
	}
	request = o.repeatRefusals(from, request)
	var held []block.Offset
	for _, address := range request.Addresses {
		if _, isHeld := o.host.Allocator.LookupOffset(address.Offset); isHeld && slices.Contains(request.Replacing, address.Offset) {
			held = append(held, address.Offset)
		}
	}
	if len(held) > 0 && o.host.ReleaseLeaks != nil && o.sender.CanGiveTo(request.Recipient) {
		o.host.ReleaseLeaks(held, func() { o.answerAfterGate(from, request) })
	} else {
		o.answerAfterGate(from, request)
	}
	return nil
}

// adoptTransfers handles each of records that names this host, and is new to it, as a grant.
func adoptTransfers(host *transfer.Host, sender *transfer.Sender, records ring.Records) error {
	for _, record := range records {
		isNew := record.Version.Compare(host.State.Ring().Lookup(record.First).Version) > 0
		if !isNew || record.Owner != host.Member.Self() {
			continue
		}
		if err := sender.AdoptGrant(transfer.Grant{Records: ring.Records{record}}); err != nil {
			return err
		}
	}
	return nil
}

func (o *owner) answerAfterGate(from hostid.Node, request *claimRequest) {
	var gated block.Set
	for _, address := range request.Addresses {
		if _, isGated := o.host.Allocator.Quarantine.LookupGated(address.Offset); isGated {
			gated.Add(address.Offset)
		}
	}
	if !gated.IsEmpty() {
		o.host.Allocator.Quarantine.AwaitGate(&gated, func() { o.answerClaims(from, request) })
	} else {
		o.answerClaims(from, request)
	}
}

func (o *owner) answerClaims(from hostid.Node, request *claimRequest) {
	request = o.repeatRefusals(from, request) // Another copy may have overtaken one that waited for a scan.
	reply := claimReply{RequestSentAt: request.SentAt}
	var free block.Set
	reply.HolderNames = map[block.Offset]string{}
	for index, address := range request.Addresses {
		register := o.host.State.Ring().Lookup(address.Offset)
		if holder, isHeld := o.host.Allocator.LookupHolder(address.Offset); isHeld {
			reply.Held = append(reply.Held, addressHolder{Offset: address.Offset, ContainerID: holder})
			if allocation, _ := o.host.Allocator.LookupOffset(address.Offset); allocation.Name != "" {
				reply.HolderNames[address.Offset] = allocation.Name
			}
			o.refusals.addRefusal(request.getKey(index), refusal{holder, request.SentAt})
			if address.ContainerID != "" {
				o.host.Owner.RecordRemoteHolder(address.Offset, findHostName(o.host, from), address.ContainerID)
				o.resolver.ProveHolder(address.Offset, func(proof duplicates.Proof) {
					o.host.Network.Send(from, messaging.KindClaimReply, claimReply{RequestSentAt: request.SentAt, Proof: &proof})
				})
			}
		} else if register.Owner != o.host.Member.Self() {
			reply.Moved = append(reply.Moved, addressOwner{Offset: address.Offset, Owner: register.Owner, Version: register.Version})
			reply.Transfers = appendTransfer(reply.Transfers, address.Offset, register)
		} else if o.host.Allocator.HasHold(hold.Cleanup, address.Offset) {
			reply.Retained = append(reply.Retained, address.Offset)
		} else {
			free.Add(address.Offset)
		}
	}
	if !free.IsEmpty() && o.sender.CanGrantClaim(request.Recipient) {
		o.host.Counters.Increment("claims.granted")
		if o.host.State.Supports(replica.FeaturePinnedRecords) {
			// The claimant then needs no record of its own for the pin.
			var static block.Set
			static.AddMany(request.Static)
			o.host.Allocator.PinOwned(static.CopyIntersection(&free))
		}
		o.sender.SendGrants(&free, request.Recipient)
	}
	if len(reply.Held)+len(reply.Moved)+len(reply.Retained) > 0 {
		o.host.Network.Send(from, messaging.KindClaimReply, reply)
	}
}
