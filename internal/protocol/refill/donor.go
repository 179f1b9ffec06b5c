package refill

import (
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

// donor gives the host's free addresses to other hosts.
type donor struct {
	host               *transfer.Host
	sender             *transfer.Sender
	demand             *demand
	handleReserveTaken func()
	// availableSince is since when every inventory has had available addresses, or distantFuture.
	availableSince time.Duration
}

func (d *donor) buildInventory() inventory {
	retainedCount, counts := d.demand.CountRetained(), d.host.Allocator.Counts()
	current := inventory{Domain: d.host.Member.Self().Domain, HostCount: 1, HeldCount: counts.Held, FreeCount: counts.Free}
	if d.sender.CanGive() {
		space, freeCount := d.sender.CopyTransferable(), counts.Free-d.sender.CollectQueued().Count()
		spareCount := freeCount - counts.Pinned - retainedCount
		current.Ready = countByClass(space.Ready, space.Owned).limitTo(spareCount)
		space.Ready.Or(&space.Delayed.Bitmap)
		current.Spare = countByClass(space.Ready, space.Owned).limitTo(spareCount)
		current.AvailableCount = max(0, min(space.Ready.Count()+space.Pinned.Count(), freeCount-d.demand.rates.predictCount(urgentLeadTime)))
	}
	if d.availableSince = min(d.availableSince, d.host.Now()); current.AvailableCount == 0 {
		d.availableSince = distantFuture
	}
	return current
}

// buildOffer returns what the host could give to a host of domain.
func (d *donor) buildOffer(domain hostid.Domain) offer {
	current := d.buildInventory()
	if !d.host.IsOwnDomain(domain) && !d.sender.CanExport() {
		current = current.stripOffer()
	}
	return offer{Domain: current.Domain, Node: d.host.Member.Self().Node, SpareCount: uint32(current.Spare[0]), AvailableCount: uint32(current.AvailableCount)}
}

// fillOrder settles all of received, with as many addresses as the host can give.
func (d *donor) fillOrder(received order, reply func(result)) {
	current := d.buildInventory()
	count := min(received.Count, current.Spare[0])
	if received.UrgentCount > 0 {
		count = min(received.Count, current.AvailableCount)
	}
	if count == 0 || !d.sender.CanGiveTo(received.Recipient) {
		d.host.Counters.Increment("refill.refusals_sent")
		reply(result{SettledCount: received.Count})
		return
	}
	part, _ := received.split(count)
	offsets := selectOffsets(d.sender.CopyTransferable(), d.host.Allocator.ListDelays(), part)
	if offsets.Count() > current.Spare[0] {
		d.host.Counters.Increment("refill.reserves_given_up")
		d.handleReserveTaken()
	}
	isExport := d.host.IsOwnDomain(received.Recipient.ID.Domain) && d.host.Owner.NeedsExport(received.Recipient)
	if isExport {
		// Neither the recipient nor its matchmaker need know yet that it is suspended.
		reply(result{ExportCount: received.Count})
	}
	d.transferOffsets(offsets, received.Recipient, received.Count, func(answer result) {
		answer.IsExport = isExport
		reply(answer)
	})
}

// transferOffsets transfers offsets, and settles settledCount with its last result.
func (d *donor) transferOffsets(offsets *block.Set, recipient ownership.Recipient, settledCount int, reply func(result)) {
	d.sender.Give(offsets, recipient, func(grant transfer.Grant, isLast bool) {
		answer := result{Donor: d.host.Member.Self().Node, Grant: grant}
		if isLast {
			answer.SettledCount = settledCount
		}
		reply(answer)
	})
}

// handleSpaceRequest gives at most half of the host's addresses, unless more is
// urgent. No matchmaker keeps a direct requester from asking several donors.
func (d *donor) handleSpaceRequest(from hostid.Node, request *spaceRequest) error {
	if err := transfer.CheckSender(from, request.Recipient.ID.Node); err != nil {
		return err
	}
	reply := func(answer result) {
		remaining := d.buildOffer(request.Recipient.ID.Domain)
		if remaining.Node == 0 || answer.ExportCount > 0 {
			return
		}
		if request.Count > 0 && answer.Grant.IsEmpty() {
			remaining = offer{Domain: remaining.Domain, Node: remaining.Node}
		}
		d.host.Network.Send(from, messaging.KindSpaceReply, spaceReply{ID: request.ID, Records: answer.Grant.Records, Delays: answer.Grant.Delays, Remaining: remaining})
	}
	if request.Count == 0 {
		reply(result{})
		return nil
	}
	count := min(int(request.Count), max((d.buildInventory().FreeCount+1)/2, int(request.UrgentCount)))
	d.fillOrder(order{Recipient: request.Recipient, Count: count, UrgentCount: min(count, int(request.UrgentCount))}, reply)
	return nil
}
