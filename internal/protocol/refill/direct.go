package refill

import (
	"cmp"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/transfer"
)

// This file holds the donor's side of a search.

func (d *donor) isSampled(samplingPeriod uint32) bool {
	return samplingPeriod <= 1 || d.host.Random.Uint32N(samplingPeriod) == 0
}

func (d *donor) handleSpaceRequest(from hostid.Node, request *spaceRequest) error {
	return d.answerRequest(from, *request, func(reply spaceReply) { d.host.Network.Send(from, messaging.KindSpaceReply, reply) })
}

// answerRequest calls send for each reply. A probe for a subnet may have been
// flooded, so it gets none from a host without an address for it.
func (d *donor) answerRequest(from hostid.Node, request spaceRequest, send func(spaceReply)) error {
	if self := d.host.Member.Self(); self.IsZero() || from == self.Node || !d.isSampled(request.SamplingPeriod) {
		return nil
	}
	if err := cmp.Or(transfer.CheckSender(from, request.Recipient.ID.Node), d.host.CheckSpans(request.Filter.Spans)); err != nil {
		return err
	}
	hasSubnet := len(request.Filter.Spans) > 0
	reply := func(answer result) {
		remaining := d.buildOffer(request.Recipient.ID.Domain, request.Filter.Spans)
		isUnmatchedProbe := hasSubnet && request.Count == 0 && remaining.TotalCount == 0
		if remaining.Node == 0 || answer.ExportCount > 0 || isUnmatchedProbe {
			return
		}
		if request.Count > 0 && answer.Grant.IsEmpty() {
			remaining = offer{Domain: remaining.Domain, Node: remaining.Node}
		}
		send(spaceReply{ID: request.ID, Records: answer.Grant.Records, Delays: answer.Grant.Delays, Remaining: remaining})
	}
	if request.Count == 0 {
		reply(result{})
	} else if space := d.copySpace(request.Filter); hasSubnet && !space.Gated.IsEmpty() && space.Ready.Count()+space.Delayed.Count() < int(request.UrgentCount) {
		d.host.Allocator.Quarantine.AwaitGate(space.Gated, func() { d.fillRequest(request, reply) })
	} else {
		d.fillRequest(request, reply)
	}
	return nil
}

// fillRequest gives at most half of the matching addresses, unless more is urgent.
// No matchmaker keeps a direct requester from asking several donors.
func (d *donor) fillRequest(request spaceRequest, reply func(result)) {
	availableCount := d.countSpace(d.copySpace(request.Filter), request.Filter.AcceptsPinned).AvailableCount
	count := min(int(request.Count), max((availableCount+1)/2, int(request.UrgentCount)))
	d.fillOrder(order{Recipient: request.Recipient, Count: count, UrgentCount: min(count, int(request.UrgentCount))}, request.Filter, reply)
}
