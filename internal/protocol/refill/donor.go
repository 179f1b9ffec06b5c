package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

// donor gives the host's free addresses to other hosts.
type donor struct {
	host               *transfer.Host
	sender             *transfer.Sender
	demand             *demand
	handleReserveTaken func()
	// handleTransferEnd runs also if a stalled export is dropped, which changes no free count.
	handleTransferEnd func()
	// availableSince is since when every inventory has had available addresses, or env.DistantFuture.
	availableSince time.Duration
	// ownedWords is a buffer for countSpace.
	ownedWords []block.Word
}

// buildInventory returns the inventory for the matchmakers.
func (d *donor) buildInventory() inventory {
	current := d.countSpace(d.copySpace(addressFilter{}), false)
	if d.availableSince = min(d.availableSince, d.host.Now()); current.AvailableCount == 0 {
		d.availableSince = env.DistantFuture
	}
	return current
}

// copySpace returns the host's space, with only those free addresses that it can give under filter.
func (d *donor) copySpace(filter addressFilter) allocator.Space {
	space := d.sender.CopyTransferable()
	if !filter.AcceptsPinned {
		space.Pinned.Clear()
	}
	if len(filter.Spans) > 0 {
		allowed := block.NewSet(filter.Spans...)
		for _, free := range space.ListFreeSets() {
			free.And(&allowed.Bitmap)
		}
		space.Gated.And(&allowed.Bitmap)
	}
	if !space.Deferred.IsEmpty() {
		d.selectDeferredOrOthers(&space)
	}
	return space
}

// selectDeferredOrOthers empties Deferred while the host can give any other address. After that,
// the deferred ones replace those in Ready and Delayed, which it withholds for its own starts.
// A host that awaits grants gives none, because the recipient could grant them back.
func (d *donor) selectDeferredOrOthers(space *allocator.Space) {
	if count := space.Ready.Count() + space.Delayed.Count(); count > d.demand.countWithheld(count) || d.host.Allocator.Counts().AwaitsGrants {
		space.Deferred.Clear()
		return
	}
	space.Ready = space.Deferred.Copy()
	space.Delayed.Clear()
}

// countSpace withholds nothing if isLastResort, because a waiting request precedes a predicted one.
func (d *donor) countSpace(space allocator.Space, isLastResort bool) inventory {
	retainedCount, counts := d.demand.CountRetained(), d.host.Allocator.Counts()
	current := inventory{Domain: d.host.Member.Self().Domain, HostCount: 1, HeldCount: counts.Held, FreeCount: counts.Free}
	if d.sender.CanGive() {
		freeCount := counts.Free - counts.Pinned - d.sender.CollectQueued().Count()
		if space.Deferred.IsEmpty() {
			freeCount -= counts.Deferred
		}
		spareCount, unpinned := freeCount-retainedCount, space.Ready.Copy()
		unpinned.Or(&space.Delayed.Bitmap)
		d.ownedWords = slices.AppendSeq(d.ownedWords[:0], space.Owned.Words())
		current.Ready = countByClass(space.Ready, d.ownedWords).limitTo(spareCount)
		current.Spare = countByClass(unpinned, d.ownedWords).limitTo(spareCount)
		if !space.Deferred.IsEmpty() {
			// Only urgent demand takes deferred addresses.
			current.sizeClasses = sizeClasses{}
		}
		if current.AvailableCount = unpinned.Count() + space.Pinned.Count(); !isLastResort {
			current.AvailableCount = max(0, min(current.AvailableCount, freeCount-min(retainedCount, d.demand.countWithheld(freeCount))))
		}
	}
	return current
}

// buildOffer returns what the host could give to a host of domain, of spans if there are any.
func (d *donor) buildOffer(domain hostid.Domain, spans []block.Span) offer {
	self := d.host.Member.Self()
	built := offer{Domain: self.Domain, Node: self.Node}
	if !d.sender.CanGive() || (domain != self.Domain && !d.sender.CanExport()) {
		return built
	}
	space := d.copySpace(addressFilter{Spans: spans, AcceptsPinned: true})
	totalCount := space.Ready.Count() + space.Delayed.Count() + space.Pinned.Count()
	space.Pinned.Clear()
	current := d.countSpace(space, false)
	if len(spans) > 0 {
		// The host may have other free addresses, and then hurries the gate only on request.
		current.AvailableCount += space.Gated.Count()
		totalCount += space.Gated.Count()
	}
	built.SpareCount, built.AvailableCount, built.TotalCount = uint32(current.Spare[0]), uint32(current.AvailableCount), uint32(totalCount)
	return built
}

// fillOrder settles all of received, with as many addresses as the host can give under filter.
func (d *donor) fillOrder(received order, filter addressFilter, reply func(result)) {
	space := d.copySpace(filter)
	current := d.countSpace(space, filter.AcceptsPinned)
	count := max(min(received.Count, current.Spare[0]), min(received.UrgentCount, current.AvailableCount))
	if count == 0 || !d.sender.CanGiveTo(received.Recipient) {
		d.host.Counters.Increment("refill.refusals_sent")
		reply(result{SettledCount: received.Count})
		return
	}
	part, _ := received.splitAtCount(count)
	offsets := selectOffsets(space, d.host.Allocator.ListDelays(space.Delayed), part)
	if offsets.Count() > current.Spare[0] {
		d.host.Counters.Increment("refill.reserves_given_up")
		d.handleReserveTaken()
	}
	isExport := d.host.IsOwnDomain(received.Recipient.ID.Domain) && d.host.Owner.NeedsExport(received.Recipient)
	if isExport {
		// Neither the recipient nor its matchmaker need know yet that it is suspended.
		reply(result{ExportCount: received.Count, IsSuspended: true})
	}
	d.transferOffsets(offsets, received.Recipient, received.Count, isExport, reply)
}

// transferOffsets transfers offsets, and settles settledCount with its last result.
func (d *donor) transferOffsets(offsets *block.Set, recipient ownership.Recipient, settledCount int, isExport bool, reply func(result)) {
	d.sender.WriteGrants(offsets, recipient, func(grant transfer.Grant, isLast bool) {
		answer := result{IsExport: isExport, Donor: d.host.Member.Self().Node, Grant: grant}
		if isLast {
			answer.SettledCount = settledCount
			d.handleTransferEnd()
		}
		reply(answer)
	})
}
