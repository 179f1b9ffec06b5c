package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

// minOfferAge is how long a host must have had available addresses to answer a flooded probe. Matchmaking
// takes them sooner than that, so a search in a full block has no answers.
const minOfferAge = 800 * time.Millisecond

// donor gives the host's free addresses to other hosts.
type donor struct {
	host               *transfer.Host
	sender             *transfer.Sender
	demand             *demand
	handleReserveTaken func(isLast bool)
	// handleTransferEnd runs also if a stalled export is dropped, which changes no free count.
	handleTransferEnd func()
	// hasWaiters reports whether a local request waits for any address.
	hasWaiters func() bool
	// availableSince is since when every inventory has had available addresses, or env.DistantFuture.
	availableSince time.Duration
	// ownedWords is a buffer for countSpace.
	ownedWords []block.Word
}

// buildInventory returns the inventory for the matchmakers.
func (d *donor) buildInventory() inventory {
	current := d.countSpace(d.copySpace(nil))
	if d.availableSince = min(d.availableSince, d.host.Now()); current.AvailableCount == 0 {
		d.availableSince = env.DistantFuture
	}
	self := d.host.Member.Self()
	if newest := d.host.State.Epoch(self.Domain); newest != nil && newest.HasState(self, epoch.Active) {
		current.CoveredCount = 1
		if d.host.Pool != block.DefaultPool {
			current.CoveredCount = d.host.ViewSpace().Counts().Owned
		}
	}
	return current
}

// copySpace returns the host's space, with only those free addresses that it can give, of spans if there are any.
func (d *donor) copySpace(spans []block.Span) allocator.Space {
	space := d.sender.CopyTransferable(d.host.ViewSpace())
	if len(spans) > 0 {
		allowed := block.NewSet(spans...)
		for _, free := range space.ListFreeSets() {
			free.And(&allowed.Bitmap)
		}
		space.Gated.And(&allowed.Bitmap)
	}
	if d.hasWaiters() {
		// Those requests need the pinned addresses as soon as any other host would.
		space.Pinned.Clear()
	}
	if !space.Deferred.IsEmpty() {
		d.selectDeferredOrOthers(&space)
	}
	return space
}

// selectDeferredOrOthers empties Deferred while the host can give any other address. After that,
// the deferred ones replace those in Ready and Delayed, which it withholds for its own starts.
// A host that awaits grants gives none, because the recipient could grant them back. No pinned address precedes them.
func (d *donor) selectDeferredOrOthers(space *allocator.Space) {
	if count := space.Ready.Count() + space.Delayed.Count(); count > d.demand.countWithheld(count) || d.host.ViewSpace().Counts().AwaitsGrants {
		space.Deferred.Clear()
		space.Pinned.Clear()
		return
	}
	space.Ready = space.Deferred.Copy()
	space.Delayed.Clear()
}

// countSpace withholds nothing from the LastResortCount, because a waiting request precedes a predicted one.
func (d *donor) countSpace(space allocator.Space) inventory {
	retainedCount, counts := d.demand.CountRetained(), d.host.ViewSpace().Counts()
	current := inventory{Domain: d.host.Member.Self().Domain, HostCount: 1, HeldCount: counts.Held, FreeCount: counts.Free}
	if d.sender.CanGive() {
		freeCount := counts.Free - counts.Pinned - d.sender.CollectQueued().CopyIntersection(space.Owned).Count()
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
		withheldCount := min(retainedCount, d.demand.countWithheld(freeCount))
		current.AvailableCount = max(0, min(unpinned.Count(), freeCount-withheldCount))
		current.PinnedCount = space.Pinned.Count()
		current.LastResortCount = unpinned.Count() + current.PinnedCount
	}
	return current
}

// buildOffer returns what the host could give to the recipient of received.
func (d *donor) buildOffer(received order) inventory {
	space := d.copySpace(received.Spans)
	current := d.countSpace(space)
	if !d.sender.CanGive() || !d.mayOffer(received) {
		return current.stripOffer()
	}
	if len(received.Spans) > 0 {
		// The host may have other free addresses, and then hurries the gate only on request.
		current.AvailableCount += space.Gated.Count()
		current.LastResortCount += space.Gated.Count()
	}
	return current
}

// mayOffer is false for an order of another domain while exports stall, or while the site seems to have no quorum: each of
// its hosts would cost the recipient one stalled export. A subnet has few owners, and no other source if that estimate is wrong.
func (d *donor) mayOffer(received order) bool {
	if d.host.IsOwnDomain(received.Recipient.ID.Domain) {
		return true
	}
	return d.sender.CanExport() && (len(received.Spans) > 0 || !d.host.IsOwnDomainStalled())
}

// answerProbe answers a flooded probe only if the host is sampled, and has addresses that matchmaking has not
// brought to the prober: it has had minOfferAge for that, or the totals show no path to the prober's domain.
func (d *donor) answerProbe(probe order, reply func(result)) {
	self := d.host.Member.Self()
	if self.IsZero() || d.host.Random.Uint32N(max(probe.SamplingPeriod, 1)) > 0 {
		return
	}
	offer := d.buildOffer(probe)
	if probe.SamplingPeriod > 0 {
		isMatchable := len(probe.Spans) == 0 && d.demand.sites.findInventory(probe.Recipient.ID.Domain).HostCount > 0
		isOverlooked := offer.AvailableCount > 0 && (!isMatchable || d.host.Now()-d.availableSince >= minOfferAge)
		if !isOverlooked && (!probe.IsLastResort || offer.LastResortCount == 0) {
			return
		}
	}
	reply(result{Donor: self.Node}.withInventory(offer))
}

// handleOrder attaches the inventory of own to each result, or for a subnet the host's offer of it.
func (d *donor) handleOrder(received order, own *reporter, reply func(result)) {
	if len(received.Spans) == 0 {
		d.fillOrder(received, own.attachInventory(reply))
		return
	}
	fillOrder := func() {
		d.fillOrder(received, func(answer result) { reply(answer.withInventory(d.buildOffer(received))) })
	}
	space := d.copySpace(received.Spans)
	if !space.Gated.IsEmpty() && space.Ready.Count()+space.Delayed.Count() < received.UrgentCount {
		d.host.Allocator.Quarantine.AwaitGate(space.Gated, fillOrder)
	} else {
		fillOrder()
	}
}

// fillOrder settles all of received, with as many addresses as the host can give.
func (d *donor) fillOrder(received order, reply func(result)) {
	d.demand.recordOrder(received)
	space := d.copySpace(received.Spans)
	if received.SparesPins {
		space.Pinned.Clear()
	}
	current := d.countSpace(space)
	spareCount, urgentCount := current.Spare[0], current.LastResortCount
	if !received.IsLastResort {
		urgentCount = current.AvailableCount
		if received.IsExhaustive {
			urgentCount = max(urgentCount, current.countUnpinned()-d.demand.countWithheldForBurst())
		}
		space.Pinned.Clear()
	}
	if len(received.Spans) > 0 {
		// No reserve protects the host's own share of a subnet.
		spareCount = min(spareCount, (current.AvailableCount+1)/2)
	}
	count := max(min(received.Count, spareCount), min(received.UrgentCount, urgentCount))
	if count == 0 || !d.sender.CanGiveTo(received.Recipient) {
		d.host.Counters.Increment("refill.refusals_sent")
		reply(result{SettledCount: received.Count})
		return
	}
	part, _ := received.splitAtCount(count)
	offsets := selectOffsets(space, d.host.Allocator.ListDelays(space.Delayed), part)
	d.host.Allocator.ExpirePins(offsets.CopyIntersection(space.Pinned))
	if offsets.Count() > current.Spare[0] {
		d.host.Counters.Increment("refill.reserves_given_up")
		d.handleReserveTaken(offsets.Count() >= current.LastResortCount)
	}
	isExport := d.host.IsOwnDomain(received.Recipient.ID.Domain) && d.host.Owner.NeedsExport(received.Recipient)
	if isExport {
		// Neither the recipient nor its matchmaker need know yet that it is suspended.
		reply(result{ExportCount: received.Count, IsSuspended: true})
	}
	d.transferOffsets(offsets, received.Recipient, received.Count, isExport, func(answer result) {
		recipient := received.Recipient.ID.Node
		if _, isLinked := d.host.Network.FindLinkedPeer(recipient); isLinked && received.HasWaiters && !answer.Grant.IsEmpty() {
			// Each matchmaker on the way back may hold the result until a sync of its own log ends.
			d.host.Network.Send(recipient, messaging.KindGrant, answer.Grant)
		}
		reply(answer)
	})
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
