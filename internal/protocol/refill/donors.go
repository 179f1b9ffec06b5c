package refill

import (
	"iter"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
)

const (
	// unresponsiveRetryDelay is how soon urgent demand asks an unresponsive donor again, if no other is left.
	unresponsiveRetryDelay = 200 * time.Millisecond
	// ownDomainWeight favors a grant over an export, which costs a quorum write.
	ownDomainWeight = 64
	// One in remoteProbePeriod probes goes to another domain.
	remoteProbePeriod = 3
)

// donor is a host with an estimate of what it could give.
type donor struct {
	offer
	// isConfirmed means that the donor itself has stated the offer recently.
	isConfirmed bool
	// expectedCount is the size of the grant that a request should yield.
	expectedCount int
}

// addressClass names the addresses that a request draws on, in order of preference.
type addressClass uint8

const (
	spareAddresses addressClass = iota
	reserveAddresses
	delayedAddresses
)

// donorTier is one class of donors.
type donorTier struct {
	donors iter.Seq[donor]
	class  addressClass
	// minCount excludes the donors whose expected grant is smaller.
	minCount int
	// retriesUnresponsive includes the donors that have failed to answer before.
	retriesUnresponsive bool
}

// selectDonor draws a donor from the first tier that has one.
func (s *Supply) selectDonor(need shortage, expectedCount int) (donor, bool) {
	for _, tier := range s.listDonorTiers(need, expectedCount) {
		if selected, found := s.drawDonor(tier, need); found {
			return selected, true
		}
	}
	return donor{}, false
}

// listDonorTiers returns the tiers for need in order of preference, given that the
// requests in flight should yield expectedCount addresses.
func (s *Supply) listDonorTiers(need shortage, expectedCount int) (tiers []donorTier) {
	addTierIf := func(condition bool, donors iter.Seq[donor], source addressClass) {
		if condition {
			tiers = append(tiers, donorTier{donors: donors, class: source})
		}
	}
	isUrgent, lacksUrgentSupply, allowsExport := need.urgentCount > 0, expectedCount < need.urgentCount, expectedCount < need.missingCount
	ownDomain := s.member.Self().Domain
	sameDomain, referred, confirmed := s.iterateDomainDonors(ownDomain), s.iterateOffers(fromHints), s.iterateOffers(fromRelay)

	// Hints show neither reuse delays nor a cut through the site, and they lag
	// behind a block that is filling up.
	hasFailedHints := s.measureLongestWait() >= wantDelay || s.refill.failureCount >= maxFailureCount/2
	if hasFailedHints || s.isFleetExhausted() || s.suspectsPartition() {
		addTierIf(allowsExport, confirmed, spareAddresses)
		addTierIf(lacksUrgentSupply, confirmed, reserveAddresses)
		addTierIf(lacksUrgentSupply && need.acceptsDelayed, confirmed, delayedAddresses)
		if s.hasRecentOfferList() && !s.suspectsPartition() && !s.isNearDeadline() {
			return tiers
		}
		addTierIf(allowsExport && s.suspectsPartition() && s.environment.Random.IntN(remoteProbePeriod) == 0, s.iterateRemoteDonors, spareAddresses)
	}

	// An overlay neighbor answers soonest, and an adjacent owner adds the fewest ranges.
	nearby := donorTier{donors: s.iterateAdjacentDonors, minCount: min(s.computeRequestCount(need, ownDomain), s.getOwnTotals().computeMeanFree()/4)}
	if need.isImminent {
		nearby.donors = s.iterateNeighborDonors
	}
	tiers = append(tiers, nearby, donorTier{donors: sameDomain})
	addTierIf(allowsExport, referred, spareAddresses)
	addTierIf(lacksUrgentSupply && s.refill.timeoutCount > 0, confirmed, reserveAddresses)
	addTierIf(allowsExport, s.iterateRemoteDonors, spareAddresses)
	addTierIf(isUrgent, sameDomain, reserveAddresses)
	addTierIf(isUrgent && allowsExport, referred, reserveAddresses)

	// Just after a partition heals, a donor can be reachable before a want can reach it.
	if lacksUrgentSupply {
		tiers = append(tiers,
			donorTier{donors: sameDomain, class: reserveAddresses, retriesUnresponsive: true},
			donorTier{donors: s.iterateRemoteDonors, class: reserveAddresses, retriesUnresponsive: true})
	}
	return tiers
}

// drawDonor draws from tier with a probability proportional to the square of the
// expected grant. The request bounds that grant, so the largest offer does not
// attract every request.
func (s *Supply) drawDonor(tier donorTier, need shortage) (selected donor, found bool) {
	now, backoff := s.environment.Now(), unresponsiveBackoff
	if tier.retriesUnresponsive {
		backoff = unresponsiveRetryDelay
	}
	var totalWeight float64
	var requestDomain hostid.Domain
	var requestCount int
	for candidate := range tier.donors {
		if candidate.Domain != requestDomain {
			requestDomain, requestCount = candidate.Domain, s.computeRequestCount(need, candidate.Domain)
		}
		candidate.expectedCount = candidate.computeShare(tier.class, requestCount, need.urgentCount)
		if candidate.expectedCount < max(tier.minCount, 1) || candidate.Node == s.self.Node ||
			s.offers.isUnresponsive(candidate.Node, now, backoff) || s.isAwaitingReply(candidate.Node) {
			continue
		}
		weight := float64(candidate.expectedCount) * float64(candidate.expectedCount)
		if s.isOwnDomain(candidate.Domain) {
			weight *= ownDomainWeight
		}
		totalWeight += weight
		if s.environment.Random.Float64()*totalWeight < weight {
			selected, found = candidate, true
		}
	}
	return selected, found
}

// estimateDonor returns what is known about id, whose domain has the given totals.
func (s *Supply) estimateDonor(id hostid.ID, totals domainTotals, now time.Duration) donor {
	if stored, found := s.offers.find(id.Node, now); found {
		return donor{offer: stored.offer, isConfirmed: stored.source != fromHints}
	}
	var freeCount int
	if totals.site == s.self.Site {
		freeCount = s.estimateFreeCount(id)
	} else {
		freeCount = s.state.Ring().CountOwned(id) * totals.freeCount / max(totals.ownedCount, 1)
	}
	spareCount := max(0, freeCount-computeRetainedCount(totals.computeMeanFree()))
	return donor{offer: offer{Domain: id.Domain, Node: id.Node, SpareCount: uint32(spareCount), ReadyCount: uint32(freeCount), FreeCount: uint32(freeCount)}}
}

// estimateDonors yields an estimate for each of ids, which belong to domain.
func (s *Supply) estimateDonors(domain hostid.Domain, ids iter.Seq[hostid.ID], yield func(donor) bool) bool {
	totals, now := s.getTotals(domain), s.environment.Now()
	for id := range ids {
		if !yield(s.estimateDonor(id, totals, now)) {
			return false
		}
	}
	return true
}

func (s *Supply) iterateDomainDonors(domain hostid.Domain) iter.Seq[donor] {
	return func(yield func(donor) bool) {
		s.estimateDonors(domain, iterateActiveMembers(s.state.Epoch(domain)), yield)
	}
}

func (s *Supply) iterateRemoteDonors(yield func(donor) bool) {
	for _, newest := range s.state.Epochs() {
		if !s.isOwnDomain(newest.Domain) && !s.estimateDonors(newest.Domain, iterateActiveMembers(newest), yield) {
			return
		}
	}
}

// iterateNeighborDonors yields the hosts of the own domain that need no new connection.
func (s *Supply) iterateNeighborDonors(yield func(donor) bool) {
	s.estimateDonors(s.member.Self().Domain, slices.Values(s.listDomainNeighbors()), yield)
}

// iterateAdjacentDonors yields the hosts of the own domain whose grant could extend an owned range.
func (s *Supply) iterateAdjacentDonors(yield func(donor) bool) {
	var owners []hostid.ID
	for span := range s.local.CopySpace().Owned.Spans() {
		for _, id := range s.listAdjacentOwners(span) {
			if s.isOwnDomain(id.Domain) {
				owners = append(owners, id)
			}
		}
	}
	s.estimateDonors(s.member.Self().Domain, slices.Values(owners), yield)
}

func (s *Supply) iterateOffers(minSource offerSource) iter.Seq[donor] {
	return func(yield func(donor) bool) {
		for _, stored := range s.offers.listUsable(s.environment.Now()) {
			if stored.source >= minSource && !yield(donor{offer: stored.offer, isConfirmed: stored.source != fromHints}) {
				return
			}
		}
	}
}
