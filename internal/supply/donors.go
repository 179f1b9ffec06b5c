package supply

import (
	"iter"
	"slices"
	"time"

	"ringlet/internal/hostid"
)

const (
	// silentRetryDelay is how soon urgent demand asks a silent donor again, if no other is left.
	silentRetryDelay = 200 * time.Millisecond
	// ownDomainWeight favors a grant over an export, which costs a quorum write.
	ownDomainWeight = 64
)

// donor is a host with an estimate of what it could give.
type donor struct {
	offer
	// isConfirmed means that the donor itself has stated the offer recently.
	isConfirmed bool
	// expectedCount is the size of the grant that a request should yield.
	expectedCount int
}

// stock names the addresses that a request draws on, in order of preference.
type stock uint8

const (
	spareStock stock = iota
	reserveStock
	delayedStock
)

// donorTier is one class of donors.
type donorTier struct {
	isAllowed bool
	donors    iter.Seq[donor]
	stock     stock
	// minCount excludes the donors whose expected grant is smaller.
	minCount int
}

// selectDonor draws a donor from the first tier that has one.
func (s *Supply) selectDonor(need shortage, allowsExport, lacksUrgentSupply bool) (donor, bool) {
	isUrgent := need.urgentCount > 0
	// Repeated silence suggests a cut through the site, which hints do not show.
	distrustsHints := s.refill.silenceCount >= probingSilenceCount
	prefersExport := distrustsHints && allowsExport && s.environment.Random.IntN(3) == 0
	ownDomain := s.member.Self().Domain
	// A nearby donor is worth choosing for a quarter of the mean free count.
	minNearbyCount := min(s.computeRequestCount(need, ownDomain), s.getOwnTotals().computeMeanFree()/4)
	site, referred := s.iterateDomainDonors(ownDomain), s.iterateOffers(fromHints)
	confirmed := s.iterateOffers(fromRelay)
	if s.isFleetExhausted() {
		return s.drawFromTiers(need, []donorTier{
			{isUrgent && allowsExport, confirmed, reserveStock, 0},
			{lacksUrgentSupply && need.acceptsDelayed, confirmed, delayedStock, 0},
		})
	}
	selected, found := s.drawFromTiers(need, []donorTier{
		{distrustsHints && allowsExport, confirmed, spareStock, 0},
		{distrustsHints && lacksUrgentSupply, confirmed, reserveStock, 0},
		{distrustsHints && lacksUrgentSupply && need.acceptsDelayed, confirmed, delayedStock, 0},
		{prefersExport, s.iterateForeignDonors, spareStock, 0},
		{!need.isPressing, s.iterateAdjacentDonors, spareStock, minNearbyCount},
		{need.isPressing, s.iterateNeighborDonors, spareStock, minNearbyCount},
		{true, site, spareStock, 0},
		{isUrgent && !allowsExport, site, reserveStock, 0},
		{allowsExport, referred, spareStock, 0},
		{lacksUrgentSupply && s.refill.silenceCount > 0, confirmed, reserveStock, 0},
		{allowsExport, s.iterateForeignDonors, spareStock, 0},
		{isUrgent, site, reserveStock, 0},
		{isUrgent && allowsExport, referred, reserveStock, 0},
		{isUrgent && allowsExport && need.acceptsDelayed, confirmed, delayedStock, 0},
	})
	if found {
		return selected, true
	}
	return s.drawDonor(donorTier{lacksUrgentSupply, site, reserveStock, 0}, need, silentRetryDelay)
}

func (s *Supply) drawFromTiers(need shortage, tiers []donorTier) (donor, bool) {
	for _, tier := range tiers {
		if selected, found := s.drawDonor(tier, need, silenceLifetime); found {
			return selected, true
		}
	}
	return donor{}, false
}

// drawDonor draws from tier with a probability proportional to the square of the
// expected grant. The request bounds that grant, so the richest host does not
// attract every request.
func (s *Supply) drawDonor(tier donorTier, need shortage, silencePeriod time.Duration) (selected donor, found bool) {
	if !tier.isAllowed {
		return donor{}, false
	}
	now := s.environment.Now()
	var totalWeight float64
	var requestDomain hostid.Domain
	var requestCount int
	for candidate := range tier.donors {
		if candidate.Domain != requestDomain {
			requestDomain, requestCount = candidate.Domain, s.computeRequestCount(need, candidate.Domain)
		}
		candidate.expectedCount = candidate.computeShare(tier.stock, requestCount, need.urgentCount)
		if candidate.expectedCount < max(tier.minCount, 1) || candidate.Node == s.self.Node ||
			s.offers.isSilent(candidate.Node, now, silencePeriod) || s.isAwaitingReply(candidate.Node) {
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

func (s *Supply) iterateForeignDonors(yield func(donor) bool) {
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
