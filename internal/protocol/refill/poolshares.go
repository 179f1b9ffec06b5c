package refill

import (
	"cmp"
	"slices"

	"ringlet/internal/core/hostid"
)

// poolShares divides the free addresses of a named pool among the sites that may use it. As in the default pool, a
// site's weight is its addresses in use plus its hosts' part of a quarter of the pool. But only some hosts report a
// named pool, so this works on sums instead of means, and takes the host counts from the member tables.
type poolShares struct {
	election *election
	// site is that of block.Pool.
	site                            string
	freeCount, heldCount, hostCount float64
}

func newPoolShares(current *election, site string, sites siteTotals) poolShares {
	shares := poolShares{election: current, site: site}
	for _, total := range sites {
		shares.freeCount += shares.countFree(total)
		shares.heldCount += shares.countHeld(total)
	}
	for _, newest := range current.epochs {
		if shares.isPermitted(newest.Domain) {
			shares.hostCount += float64(current.countActive(newest.Domain))
		}
	}
	return shares
}

func (s poolShares) isPermitted(domain hostid.Domain) bool {
	newest := s.election.host.State.Epoch(domain)
	return newest != nil && (s.site == "" || newest.Site == s.site)
}

func (s poolShares) countFree(total inventory) float64 {
	return float64(total.FreeCount) / float64(s.election.countReports(total.Domain))
}

func (s poolShares) countHeld(total inventory) float64 {
	if !s.isPermitted(total.Domain) {
		return 0
	}
	return float64(total.HeldCount) / float64(s.election.countReports(total.Domain))
}

// computeTarget returns the fair number of free addresses of the site that total describes.
func (s poolShares) computeTarget(total inventory) float64 {
	if !s.isPermitted(total.Domain) || s.freeCount == 0 {
		return 0
	}
	quarter := (s.freeCount + s.heldCount) / 4
	weight := s.countHeld(total) + quarter*float64(s.election.countActive(total.Domain))/max(s.hostCount, 1)
	return s.freeCount * weight / (s.heldCount + quarter)
}

// countSurplus returns how many addresses the site that total describes can give without falling below its target.
func (s poolShares) countSurplus(total inventory) int {
	return min(total.Spare[0]/s.election.countReports(total.Domain), int(s.countFree(total)-s.computeTarget(total)))
}

// rebalancePool is rebalanceSpace for a named pool. A site has its share before any of its hosts uses the pool.
func (b *balancer) rebalancePool() {
	pool, domain := b.host.State.Plan().FindPool(b.host.Pool), b.election.domain
	index := slices.Index(b.election.peers, b.election.self)
	if pool == nil || index < 0 || b.pool.network.isClosed {
		return
	}
	sites := b.exchange.buildSiteTotals()
	shares, own, ratio := newPoolShares(b.election, pool.Site, sites), sites.findInventory(domain), rebalanceStartRatio
	own.Domain = domain
	if pool.Site != "" {
		ratio = 1
	} else if b.isActive {
		ratio = rebalanceStopRatio
	}
	// Only the default pool shows how many of the site's hosts run.
	reportingCount := b.pool.base.reporter.findCurrentTotals().findInventory(domain).HostCount / b.election.base.countReports(domain)
	target := shares.computeTarget(own)
	b.isActive = shares.countFree(own) < ratio*target && b.sender.CanTrade() &&
		b.hasQuorumWithout(b.election.countActive(domain)-reportingCount)
	if !b.isActive {
		return
	}
	sources := b.matchmaker.sources
	selected := cmp.Or(sources.sites.drawSource(nil, shares.countSurplus),
		sources.parents.drawSource(nil, shares.countSurplus), sources.foreign.drawSource(nil, shares.countSurplus))
	if selected == nil {
		return
	}
	// The parts of the site's matchmakers add up exactly, so that even one address moves, and only once.
	count, partCount := min(int(target-shares.countFree(own)), shares.countSurplus(selected.inventory)), len(b.election.peers)
	if part := (count + partCount - 1 - index) / partCount; part > 0 {
		b.sendOrder(selected, part, 0)
	}
}
