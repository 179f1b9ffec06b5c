package refill

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
)

const (
	// A domain starts to pull space below balanceStartRatio of its target free
	// count, and stops at balanceStopRatio.
	balanceStartRatio = 0.75
	balanceStopRatio  = 0.9
	// balanceInterval lets gossip deliver one round's exports before the next round.
	balanceInterval = 3 * time.Second
	// maxBalanceOrderCount limits the exports of one round.
	maxBalanceOrderCount = 24
	balanceOrderInterval = 80 * time.Millisecond
	// minBalanceCount is the smallest export for balancing. A fleet with fewer free
	// addresses per host moves them only on demand.
	minBalanceCount = 8
	// After maxStalledRoundCount rounds without an export, as in a split,
	// balancing pauses for balancePause and then needs an event to start again.
	maxStalledRoundCount = 2
	balancePause         = 20 * time.Second
)

type balanceState struct {
	task     *env.Task
	isActive bool
	// ownedCount is what the domain owned in the previous round.
	ownedCount        int
	stalledRoundCount int
	pausedUntil       time.Duration
}

// computeTargetFree returns a domain's fair share of the fleet's free addresses.
// Its weight is its addresses in use plus a quarter of an even share for each
// host, so hosts decide in an empty block and demand in a full one.
func (s *Supply) computeTargetFree(totals domainTotals) float64 {
	fleet := s.sumTotals()
	computeWeight := func(part domainTotals) float64 {
		return float64(part.ownedCount-part.freeCount) + float64(part.hostCount)*float64(fleet.ownedCount)/float64(4*max(fleet.hostCount, 1))
	}
	return float64(fleet.freeCount) * computeWeight(totals) / max(computeWeight(fleet), 1)
}

// countExportable returns what the own domain can give away without starting to
// pull space itself. Domains estimate each other's totals differently, so only the
// donor's estimate prevents space from moving back and forth.
func (s *Supply) countExportable() int {
	own := s.getOwnTotals()
	own.freeCount += min(0, s.measureOwnHintError())
	return max(0, own.freeCount-int(math.Ceil(balanceStopRatio*s.computeTargetFree(own))))
}

// measureOwnHintError returns by how much the host's hint overstates its free count.
// A donor uses the lower of the two counts and the reporter the higher, so that
// hint errors cannot make one domain pull and export space at the same time.
func (s *Supply) measureOwnHintError() int {
	return s.estimateFreeCount(s.member.Self()) - s.local.Counts().Free
}

func (s *Supply) scheduleBalancing() {
	s.balance.task.ScheduleWithin(max(balanceInterval, s.balance.pausedUntil-s.environment.Now()))
}

// balanceSites is one round of the reporter's balancing.
func (s *Supply) balanceSites() {
	own, wasActive := s.getOwnTotals(), s.balance.isActive
	own.freeCount += max(0, s.measureOwnHintError())
	target, ratio := s.computeTargetFree(own), balanceStartRatio
	if wasActive {
		ratio = balanceStopRatio
	}
	s.balance.isActive = false
	if !s.isReporter() || !s.canMoveSpace() || float64(own.freeCount) >= ratio*target || s.sumTotals().computeMeanFree() < minBalanceCount {
		return
	}
	s.balance.stalledRoundCount++
	if !wasActive || own.ownedCount > s.balance.ownedCount {
		s.balance.stalledRoundCount = 0
	}
	if s.balance.stalledRoundCount >= maxStalledRoundCount {
		s.countEvent("supply.balancing_paused")
		s.balance.pausedUntil = s.environment.Now() + balancePause
		return
	}
	s.balance.isActive, s.balance.ownedCount = true, own.ownedCount
	s.sendBalanceOrders(target - float64(own.freeCount))
	s.scheduleBalancing()
}

// sendBalanceOrders divides deficit among the domains in proportion to their
// surplus, and has the hosts with the fewest free addresses request it.
func (s *Supply) sendBalanceOrders(deficit float64) {
	computeSurplus := func(totals domainTotals) float64 {
		return max(0, float64(totals.freeCount)-s.computeTargetFree(totals))
	}
	totalSurplus := 0.0
	for _, totals := range s.listTotals() {
		totalSurplus += computeSurplus(totals)
	}
	recipients := slices.Collect(iterateActiveMembers(s.state.Epoch(s.member.Self().Domain)))
	slices.SortStableFunc(recipients, func(left, right hostid.ID) int {
		return cmp.Compare(s.estimateFreeCount(left), s.estimateFreeCount(right))
	})
	sentCount := 0
	for _, source := range s.listTotals() {
		fraction := computeSurplus(source) / max(totalSurplus, 1)
		addressCount := int(deficit * fraction)
		if addressCount < minBalanceCount {
			continue
		}
		orderSize := min(addressCount, max(2*source.computeMeanFree(), minBalanceCount))
		for range min(addressCount/orderSize, max(1, int(maxBalanceOrderCount*fraction))) {
			// Each export floods the donor's site, so the orders are paced.
			node, order := recipients[sentCount%len(recipients)].Node, balanceOrder{Domain: source.domain, Count: uint32(orderSize)}
			s.environment.AfterFunc(time.Duration(sentCount)*balanceOrderInterval, func() { s.sendBalanceOrder(node, order) })
			sentCount++
		}
	}
}

func (s *Supply) sendBalanceOrder(node hostid.Node, order balanceOrder) {
	s.countEvent("supply.balance_orders_sent")
	if node == s.self.Node {
		s.executeBalanceOrder(order)
	} else {
		s.network.Send(node, kindBalanceOrder, order)
	}
}

func (s *Supply) handleBalanceOrder(_ hostid.Node, order *balanceOrder) error {
	s.executeBalanceOrder(*order)
	return nil
}

func (s *Supply) executeBalanceOrder(order balanceOrder) {
	s.expireAttempts()
	if !s.canMoveSpace() || len(s.refill.attempts) >= maxParallelAttempts/2 {
		return
	}
	tier := donorTier{donors: s.iterateDomainDonors(order.Domain), class: spareAddresses}
	if selected, found := s.drawDonor(tier, shortage{missingCount: int(order.Count)}); found {
		// The host's own refill must not rely on this request.
		selected.expectedCount = 0
		s.sendSpaceRequest(attempt{donor: selected}, spaceRequest{Count: order.Count, IsBalancing: true})
	}
}
