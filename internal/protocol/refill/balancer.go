package refill

import (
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
)

// balancer moves space to a site ahead of its demand. Each matchmaker fetches its
// share to its own host, which then donates it.
type balancer struct {
	host     *transfer.Host
	sender   *transfer.Sender
	sources  *sourceTables
	forward  func(*source, order, func(result) error)
	election election
	task     *env.Task
	isActive bool
	// busyUntil is when the order in flight, if any, times out.
	busyUntil time.Duration
}

func newBalancer(host *transfer.Host, sender *transfer.Sender, sources *sourceTables, forward func(*source, order, func(result) error)) *balancer {
	b := &balancer{host: host, sender: sender, sources: sources, forward: forward}
	b.task = env.NewTask(host, b.rebalanceSpace)
	return b
}

// scheduleRun must follow every change of a free count.
func (b *balancer) scheduleRun() {
	if b.election.isElected && len(b.sources.sites.sources) > 0 && !b.task.IsScheduled() {
		b.task.Reschedule(b.host.AddJitter(rebalanceInterval))
	}
}

func (b *balancer) rebalanceSpace() {
	if b.host.Now() < b.busyUntil {
		b.scheduleRun()
		return
	}
	sites := b.sources.buildSiteTotals()
	own, ratio := sites.findInventory(b.election.domain), rebalanceStartRatio
	if b.isActive {
		ratio = rebalanceStopRatio
	}
	target, hostCount := sites.computeTargetMean(own), b.election.hostCounts[b.election.domain]
	// A matchmaker that knows few of its site's hosts cannot judge the site.
	b.isActive = own.computeMeanFree() < ratio*target && own.HostCount >= hostCount && b.sender.CanTrade() && b.hasQuorumWithout(hostCount-own.HostCount/linkCount)
	if !b.isActive || !b.election.isElected {
		return
	}
	// Exports are slow, so small CIDRs must start to come before the site is short of space.
	minClass := selectMinClass(own.computeMeanFree() / 2)
	if own.computeMeanFree() < maxReserve {
		minClass = min(minClass, scarceClass)
	}
	countSurplus := func(site inventory) int {
		return min(site.Spare[minClass], int((site.computeMeanFree()-sites.computeTargetMean(site))*float64(site.HostCount))) / linkCount
	}
	selected := b.sources.sites.drawSource(nil, countSurplus)
	if selected == nil {
		return
	}
	share := min(int((target-own.computeMeanFree())*float64(hostCount)), countSurplus(selected.inventory)) / len(b.election.matchmakers)
	if share >= max(minRebalanceCount, 1<<minClass)/2 {
		b.sendOrder(selected, max(share, 1<<minClass), minClass)
	}
}

// hasQuorumWithout reports whether the site probably has a quorum without its unreportedCount hosts. A site
// without one could not return what it takes. The voters are a sample of the site, so while under a third
// of it is silent, a majority of them runs. Beyond that, every unreported host counts as a dead voter.
func (b *balancer) hasQuorumWithout(unreportedCount int) bool {
	newest := b.host.State.Epoch(b.election.domain)
	if 3*unreportedCount < b.election.hostCounts[b.election.domain] {
		unreportedCount = 0
	}
	return newest != nil && 2*(len(newest.CollectActiveVoters(b.host.State.Epochs()))-unreportedCount) > len(newest.Voters)
}

func (b *balancer) sendOrder(selected *source, count, minClass int) {
	b.host.Counters.Increment("refill.rebalancing_orders_sent")
	b.busyUntil = b.host.Now() + callLifetime/2
	self, _ := b.host.Owner.DescribeSelf()
	pendingCount := count
	b.forward(selected, order{Recipient: self, Count: count, MinClass: minClass, MaxPartSize: count}, func(answer result) error {
		if pendingCount -= answer.SettledCount; pendingCount <= 0 {
			b.busyUntil = 0
		}
		return b.sender.AdoptGrant(answer.Grant)
	})
}
