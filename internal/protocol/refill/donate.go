package refill

import (
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
)

const (
	referralCount = 3
	// exportStallTimeout is how long pending exports may make no progress before the
	// host starts no more. An export cannot be cancelled, so a host without a
	// quorum would otherwise lose the use of all its free addresses.
	exportStallTimeout = 500 * time.Millisecond
)

// computeShare returns how many addresses the host of o gives from source, for a
// request of requestCount. It keeps half of its free addresses, unless the request
// is many times larger or urgentCount is higher.
func (o offer) computeShare(source addressClass, requestCount, urgentCount int) int {
	share := min(int(o.SpareCount), max(int(o.FreeCount)/2, requestCount/4))
	if source != spareAddresses {
		availableCount := int(o.ReadyCount)
		if source == delayedAddresses {
			availableCount = int(o.FreeCount)
		}
		share = min(availableCount, max(share, urgentCount, (availableCount+1)/2, requestCount/8))
	}
	return min(share, requestCount)
}

// canDonateTo reports whether the host may start a transfer to a host of domain.
func (s *Supply) canDonateTo(domain hostid.Domain) bool {
	// The allocator is Closed while a rebooted host checks whether its state is stale.
	if _, isEligible := s.owner.DescribeSelf(); !isEligible || s.local.Mode() == allocator.Closed && !s.drain.isActive {
		return false
	}
	return s.isOwnDomain(domain) || len(s.member.PendingExports()) == 0 || s.environment.Now()-s.exportProgressAt < exportStallTimeout
}

// buildOffer returns what the host could give now, from space.
func (s *Supply) buildOffer(space allocator.Space) offer {
	s.observeDemand()
	freeCount := space.Ready.Count() + space.Delayed.Count()
	spareCount := max(0, freeCount-s.computeOwnRetainedCount())
	return offer{
		Domain: s.member.Self().Domain, Node: s.self.Node,
		SpareCount: uint32(spareCount), ReadyCount: uint32(freeCount), FreeCount: uint32(freeCount),
	}
}

// computeOwnRetainedCount returns the free addresses that only urgent demand can take from this host.
func (s *Supply) computeOwnRetainedCount() int {
	return computeRetainedCount(s.getOwnTotals().computeMeanFree()) + s.demand.predictCount(time.Second)
}

// handleSpaceRequest answers at once, unless it starts an export.
func (s *Supply) handleSpaceRequest(from hostid.Node, request *spaceRequest) error {
	recipient := request.Recipient
	if err := checkSender(from, recipient.ID.Node); err != nil {
		return err
	}
	s.serveWaiters()
	available := offer{Domain: s.member.Self().Domain, Node: s.self.Node}
	if s.canDonateTo(recipient.ID.Domain) && s.owner.CanTransferTo(recipient) {
		space := s.local.CopySpace()
		available = s.buildOffer(space)
		grantedCount := s.transferSpans(s.selectDonation(space, available, request), recipient, func(records ring.Records, delays []allocator.Delay) {
			s.sendSpaceReply(request, records, delays, s.buildOffer(s.local.CopySpace()))
		})
		if grantedCount > int(available.SpareCount) {
			s.countEvent("supply.reserves_given_up")
			s.refill.pausedUntil = s.environment.Now() + s.environment.AddJitter(reserveRefillDelay)
		}
		if grantedCount > 0 {
			return nil
		}
	}
	if request.Count > 0 {
		s.countEvent("supply.refusals_sent")
		available.SpareCount = 0
	}
	s.sendSpaceReply(request, nil, nil, available)
	return nil
}

func (s *Supply) selectDonation(space allocator.Space, available offer, request *spaceRequest) []block.Span {
	source := spareAddresses
	if request.UrgentCount > 0 {
		source = reserveAddresses
	}
	share := available.computeShare(source, int(request.Count), int(request.UrgentCount))
	if request.IsBalancing {
		share = min(share, s.countExportable())
	}
	return s.selectSpans(selectOldest(space, s.local.ListDelays(), max(share/2, min(share, int(request.UrgentCount)))), request, share)
}

func (s *Supply) sendSpaceReply(request *spaceRequest, records ring.Records, delays []allocator.Delay, remaining offer) {
	reply := spaceReply{ID: request.ID, Records: records, Delays: delays, Remaining: remaining}
	// A host of another site has no hints about the hosts of this one.
	if len(records) == 0 || !s.isOwnDomain(request.Recipient.ID.Domain) {
		tier := donorTier{donors: s.iterateDomainDonors(s.member.Self().Domain), class: reserveAddresses}
		for range referralCount {
			if referral, found := s.drawDonor(tier, shortage{missingCount: int(request.Count)}); found {
				reply.Referrals = append(reply.Referrals, referral.offer)
			}
		}
	}
	s.network.Send(request.Recipient.ID.Node, kindSpaceReply, reply)
}

// transferSpans is Ownership.Transfer with this package's accounting.
func (s *Supply) transferSpans(spans []block.Span, recipient ownership.Recipient, done func(ring.Records, []allocator.Delay)) int {
	if len(spans) == 0 || !s.canDonateTo(recipient.ID.Domain) {
		return 0
	}
	isExport := !s.isOwnDomain(recipient.ID.Domain)
	if isExport && len(s.member.PendingExports()) == 0 {
		s.exportProgressAt = s.environment.Now()
	}
	delays := s.local.ListDelays()
	return s.owner.Transfer(spans, recipient, func(records ring.Records) {
		s.countEvent("supply.grants_sent")
		if isExport {
			s.countEvent("supply.exports_sent")
			s.exportProgressAt = s.environment.Now()
		}
		done(records, filterDelays(delays, records))
	})
}

// deliverSpans transfers spans and sends their records to recipient in a message of their own.
func (s *Supply) deliverSpans(spans []block.Span, recipient ownership.Recipient) int {
	return s.transferSpans(spans, recipient, func(records ring.Records, delays []allocator.Delay) {
		// Gossip delivers any records beyond the limit.
		s.network.Send(recipient.ID.Node, kindRecords, recordList{records[:min(len(records), ring.BatchSize)], delays})
	})
}
