package claims

import (
	"cmp"
	"fmt"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/refill/transfer"
)

// subnetBatchSize is the size of a grant from an owner that has twice as many. It
// spares the next requests their round trip, and the routing table their routes.
const subnetBatchSize = 16

// inspectSubnet returns the addresses that the host could give for query, now and after a scan.
func (o *owner) inspectSubnet(query subnetQuery) (free, gated *block.Set, err error) {
	if o.host.State.Genesis() == nil {
		return &block.Set{}, &block.Set{}, nil
	}
	for _, span := range query.Spans {
		if err := span.Validate(o.host.State.Plan().Size()); err != nil {
			return nil, nil, fmt.Errorf("claims: subnet %w", err)
		}
	}
	space, subnet := o.sender.CopyTransferable(), block.NewSet(query.Spans...)
	free = space.Ready
	if free.Or(&space.Delayed.Bitmap); query.AcceptsPinned {
		free.Or(&space.Pinned.Bitmap)
	}
	free.And(&subnet.Bitmap)
	space.Gated.And(&subnet.Bitmap)
	return free, space.Gated, nil
}

func (o *owner) handleSubnetWant(from hostid.Node, want *subnetWant) error {
	if from == o.host.Member.Self().Node || want.SamplingPeriod > 1 && o.host.Random.Uint32N(want.SamplingPeriod) != 0 {
		return nil
	}
	free, gated, err := o.inspectSubnet(want.Query)
	if err == nil && free.Count()+gated.Count() > 0 && o.sender.CanGiveTo(want.Recipient) {
		o.host.Network.Send(from, messaging.KindSubnetOffer, subnetOffer{ID: want.Query.ID, Count: uint32(free.Count() + gated.Count())})
	}
	return err
}

func (o *owner) handleSubnetRequest(from hostid.Node, request *subnetRequest) error {
	free, gated, err := o.inspectSubnet(request.Query)
	if err := cmp.Or(err, transfer.CheckSender(from, request.Recipient.ID.Node), transfer.CheckLength("requested addresses", int(request.Count), maxSubnetCount)); err != nil {
		return err
	}
	if free.Count() >= int(request.Count) || gated.IsEmpty() {
		o.grantFrom(free, request)
		return nil
	}
	o.host.Allocator.AwaitScan(func() {
		if free, _, err := o.inspectSubnet(request.Query); err == nil {
			o.grantFrom(free, request)
		}
	})
	return nil
}

func (o *owner) grantFrom(free *block.Set, request *subnetRequest) {
	sendReply := func(grant transfer.Grant, _ bool) {
		o.host.Network.Send(request.Recipient.ID.Node, messaging.KindSubnetReply, subnetReply{ID: request.Query.ID, Grant: grant})
	}
	minCount := min(int(request.Count), free.Count())
	if minCount == 0 {
		sendReply(transfer.Grant{}, true)
		return
	}
	maxCount := max(minCount, min(subnetBatchSize, free.Count()/2))
	o.sender.Give(refill.SelectOffsets(o.host, free, maxCount, minCount), request.Recipient, sendReply)
}
