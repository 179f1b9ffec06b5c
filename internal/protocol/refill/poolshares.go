package refill

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// spokeCollectorCount is how many roots may collect the same surplus at once: each parent of each of its matchmakers.
const spokeCollectorCount = linkCount * linkCount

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
	if len(current.epochs) > maxMeshedDomainCount {
		// The totals omit the spokes, whose part of the pool counts as equally full.
		size := float64(countUsable(current.host.State.Plan(), current.host.Pool))
		shares.heldCount *= size / max(shares.freeCount+shares.heldCount, 1)
		shares.freeCount = max(0, size-shares.heldCount)
	}
	for _, newest := range current.epochs {
		if shares.isPermitted(newest.Domain) {
			shares.hostCount += float64(current.countActive(newest.Domain))
		}
	}
	return shares
}

// countUsable returns how many addresses of pool an ordinary request can get.
func countUsable(plan *block.Plan, pool string) int {
	reserved, static := plan.ListUnavailable()
	return plan.CollectPoolOffsets(pool).CopyDifference(plan.CollectChangingOffsets()).
		CopyDifference(reserved).CopyDifference(static).Count()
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

// countSpokeSurplus is countSurplus for the group of one matchmaker of a spoke, which counts each host once.
// It leaves a margin, because the spoke computes its target from other totals.
func (s poolShares) countSpokeSurplus(group inventory) int {
	site := group
	site.HeldCount *= s.election.countReports(group.Domain)
	return min(group.Spare[0], int(float64(group.FreeCount)-s.computeTarget(site)/rebalanceStartRatio))
}

// rebalancePool is rebalanceSpace for a named pool. A site has its share before any of its hosts uses the pool.
func (b *balancer) rebalancePool() {
	pool, domain := b.host.State.Plan().FindPool(b.host.Pool), b.election.domain
	index := slices.Index(b.election.peers, b.election.self)
	if pool == nil || b.pool.network.isClosed {
		return
	}
	isOverloaded := b.host.Now()-b.pool.refill.Timeouts.delayedAt < 2*overloadDelay
	if isOverloaded && b.matchmaker.sources.sumSite(0).HeldCount > 0 {
		// The reports are late, so the site only seems to have lost the addresses that its hosts have ordered.
		b.scheduleRun()
		return
	}
	hasOrdered := b.collectStock()
	if hasOrdered || index < 0 {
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
	mayOrder := b.sender.CanTrade() && b.hasQuorumWithout(b.election.countActive(domain)-reportingCount)
	b.isActive = mayOrder && shares.countFree(own) < ratio*target
	sources := b.matchmaker.sources
	// The other sites see a spoke's surplus only once a hub has it.
	if spoke := drawSupplier(&sources.foreign, shares.countSpokeSurplus); spoke != nil && mayOrder {
		b.sendOrder(spoke, (shares.countSpokeSurplus(spoke.inventory)+spokeCollectorCount-1)/spokeCollectorCount, 0)
		return
	}
	if !b.isActive {
		return
	}
	selected, surplus := drawSupplier(&sources.sites, shares.countSurplus), 0
	if selected != nil {
		surplus = shares.countSurplus(selected.inventory)
	} else if selected = drawSupplier(&sources.parents, func(inventory) int { return 1 }); selected != nil {
		// A parent stands for all hubs. Their totals lack recent small changes, so a spoke may take them a little
		// below their targets. That does not make them order.
		for _, hub := range sites {
			if hub.Domain != domain {
				surplus += max(0, int(shares.countFree(hub)-rebalanceStopRatio*shares.computeTarget(hub)))
			}
		}
	}
	// The parts of the site's matchmakers add up exactly, so that even one address moves, and only once.
	count, partCount := min(int(target-shares.countFree(own)), surplus), len(b.election.peers)
	if part := (count + partCount - 1 - index) / partCount; part > 0 {
		b.sendOrder(selected, part, 0)
	}
}

// recordPoolGrant follows each grant of count addresses to the balancer. The donor reports its loss at once, so a late
// report of the gain would make the site order again. A large grant is usually only a part of the deficit.
func (b *balancer) recordPoolGrant(count int) {
	if b.pool == nil {
		return
	}
	b.pool.reporter.scheduleRepeat(0)
	if count >= minRebalanceCount {
		b.task.ScheduleWithin(b.host.AddJitter(rebalanceInterval))
	}
}
