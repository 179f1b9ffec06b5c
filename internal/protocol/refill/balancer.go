package refill

import (
	"cmp"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// A site starts to order from other sites below rebalanceStartRatio of its target, and stops at rebalanceStopRatio.
	rebalanceStartRatio = 0.75
	rebalanceStopRatio  = 0.9
	rebalanceInterval   = 250 * time.Millisecond
	// A matchmaker orders its share of the deficit once that is half of minRebalanceCount.
	minRebalanceCount = 8
	// maxEmptyOrderCount orders without a grant exclude a source until its next report. Its
	// totals may be outdated, and each refusal schedules the next run.
	maxEmptyOrderCount = 4
)

// balancer moves space to a site ahead of its demand. Each matchmaker fetches its
// share to its own host, which then donates it.
type balancer struct {
	host       *transfer.Host
	sender     *transfer.Sender
	election   *election
	exchange   *totalsExchange
	matchmaker *matchmaker
	task       *env.Task
	isActive   bool
	// pool is nil for the default pool.
	pool *poolRole
	// busyUntil is when the order in flight, if any, times out.
	busyUntil time.Duration
}

func newBalancer(exchange *totalsExchange, local *matchmaker) *balancer {
	b := &balancer{host: local.host, sender: local.sender, election: exchange.topology.election, exchange: exchange, matchmaker: local}
	b.task = env.NewTask(b.host, b.rebalanceSpace)
	return b
}

// scheduleRun must follow every change of a free count.
func (b *balancer) scheduleRun() {
	switch {
	case b.task.IsScheduled():
	case b.pool != nil && b.election.role != roleNone:
		// The other sites' sums then include the previous run's orders.
		b.task.Reschedule(b.host.AddJitter(rebalanceInterval + 2*siteSumDelay))
	case b.election.role >= roleSpoke && len(b.election.epochs) > 1:
		b.task.Reschedule(b.host.AddJitter(rebalanceInterval))
	}
}

func (b *balancer) rebalanceSpace() {
	if b.host.Now() < b.busyUntil {
		b.scheduleRun()
		return
	}
	if b.pool != nil {
		b.rebalancePool()
		return
	}
	sites := b.exchange.buildSiteTotals()
	own, ratio := sites.findInventory(b.election.domain), rebalanceStartRatio
	if b.isActive {
		ratio = rebalanceStopRatio
	}
	target, hostCount := sites.computeTargetMean(own), b.election.countActive(b.election.domain)
	// A matchmaker that knows few of its site's hosts cannot judge the site.
	b.isActive = own.computeMeanFree() < ratio*target && own.HostCount >= hostCount && b.sender.CanTrade() && b.hasQuorumWithout(hostCount-own.HostCount/linkCount)
	if !b.isActive || b.election.role < roleSpoke {
		return
	}
	// Exports are slow, so small CIDRs must start to come before the site is short of space.
	minClass := selectMinClass(own.computeMeanFree() / 2)
	if own.computeMeanFree() < maxReserve {
		minClass = min(minClass, scarceClass)
	}
	countSurplus := func(site inventory) int { return sites.countSurplus(site, minClass) }
	// All roots of the site can order from a counterpart or a parent, but only linkCount from a spoke.
	sources, sharerCount := b.matchmaker.sources, len(b.election.peers)
	selected := cmp.Or(drawSupplier(&sources.sites, countSurplus), drawSupplier(&sources.parents, func(inventory) int { return 1 }))
	if selected == nil {
		selected, sharerCount = drawSupplier(&sources.foreign, countSurplus), 1
	}
	if selected == nil {
		return
	}
	share := int((target-own.computeMeanFree())*float64(hostCount)) / max(len(b.election.peers), 1)
	if selected.scope != scopeFleet {
		// Only a parent knows the surplus of the other spokes.
		share = min(share, countSurplus(selected.inventory)/sharerCount)
	}
	if share >= max(minRebalanceCount, 1<<minClass)/2 {
		b.sendOrder(selected, max(share, 1<<minClass), minClass)
	}
}

// hasQuorumWithout reports whether the site probably has a quorum without its unreportedCount hosts. A site
// without one could not return what it takes. The voters are a sample of the site, so while under a third
// of it is silent, a majority of them runs. Beyond that, every unreported host counts as a dead voter.
func (b *balancer) hasQuorumWithout(unreportedCount int) bool {
	newest := b.host.State.Epoch(b.election.domain)
	if 3*unreportedCount < b.election.countActive(b.election.domain) {
		unreportedCount = 0
	}
	return newest != nil && 2*(len(newest.CollectActiveVoters(b.host.State.Epochs()))-unreportedCount) > len(newest.Voters)
}

// drawSupplier is drawSource without the sources that have reached maxEmptyOrderCount.
func drawSupplier(table *sourceTable, computeWeight func(inventory) int) *source {
	var excluded []*source
	for _, known := range table.sources {
		if known.emptyOrderCount >= maxEmptyOrderCount {
			excluded = append(excluded, known)
		}
	}
	return table.drawSource(excluded, computeWeight)
}

func (b *balancer) sendOrder(selected *source, count, minClass int) {
	b.host.Counters.Increment("refill.rebalancing_orders_sent")
	b.busyUntil = b.host.Now() + callLifetime/2
	self, _ := b.host.Owner.DescribeSelf()
	pendingCount := count
	selected.emptyOrderCount++
	sent := order{Recipient: self, Count: count, MinClass: minClass, MaxPartSize: count, IsRebalancing: b.pool == nil}
	b.matchmaker.forwardOrder(selected, sent, func(answer result) error {
		if pendingCount -= answer.SettledCount; pendingCount <= 0 {
			b.busyUntil = 0
		}
		if !answer.Grant.IsEmpty() {
			selected.emptyOrderCount = 0
			b.host.Counters["refill.addresses_rebalanced"] += uint64(answer.Grant.CountAddresses())
			b.recordPoolGrant(answer.Grant.CountAddresses())
		}
		return b.sender.AdoptGrant(answer.Grant)
	})
}
