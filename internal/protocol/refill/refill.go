// Package refill gets free addresses to the hosts that need them. It is all
// policy: package ownership checks every transfer, so no decision, lost message
// or stale count here can cause a duplicate.
//
// Every host reports its inventory (inventory.go, reporter.go) to two of its site's
// matchmakers (election.go, links.go), which exchange their sums (totals.go). When it runs
// low (demand.go), it sends one of them an order (requester.go). The matchmaker splits
// the order among donors and other matchmakers (matchmaker.go, matching.go, selection.go),
// large CIDRs first (classes.go, tiers.go), and trades with other sites (balancer.go).
// A donor chooses the addresses (donor.go, spans.go). A matchmaker without a source
// looks for the donors that do not report (search.go). Each named pool repeats all of
// that on the hosts that take part in it (pools.go, poolshares.go).
//
// Every timer follows from an event, so an idle host has none.
package refill

import (
	"math"
	"slices"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/hubs"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill/handover"
	"ringlet/internal/protocol/refill/transfer"
)

// Refill holds what exists once per host, and passes the host's events to its markets.
type Refill struct {
	*handover.Drainer
	// Timeouts decides when a waiting request is refused.
	Timeouts *Timeouts

	host            *transfer.Host
	sender          *transfer.Sender
	scaledHostCount int
	topology        *topology
	defragmenter    *handover.Defragmenter
	// markets is empty until Start. The first is that of ordinary requests.
	markets    []*market
	marketTask *env.Task
	outbox     *poolOutbox
}

// New returns a component that is idle until Start. scaledHostCount is that of handover.NewDefragmenter.
func New(host *transfer.Host, sender *transfer.Sender, scaledHostCount int) *Refill {
	timeouts := &Timeouts{host: host, contactAt: env.DistantPast, delayedAt: env.DistantPast}
	r := &Refill{host: host, sender: sender, scaledHostCount: scaledHostCount, Timeouts: timeouts}
	timeouts.Starvation = r.newStarvation()
	return r
}

// Start begins to refill, as the host self.
func (r *Refill) Start(self hostid.Node) {
	host := r.host
	r.Timeouts.startedAt = host.Now()
	r.topology = newTopology(host, self, r.keepLinks, func() { r.markets[0].handleTopologyChange(0) })
	r.markets = []*market{newMarket(host, r.sender, r.Timeouts, r.topology, r.handleUpdate)}
	r.sender.SetCoverageCheck(r.isSiteCovered)
	r.marketTask, r.outbox = env.NewTask(host, r.updateMarkets), r.newPoolOutbox(self)
	messaging.Register(host.Network, messaging.KindPoolMessage, r.handlePoolBatch)
	host.Member.Subscribe(r.scheduleMarketUpdate)
	host.Owner.Subscribe(r.scheduleMarketUpdate)
	r.scheduleMarketUpdate()
	scheduleUpdates := r.forEachMarket((*market).scheduleUpdate)
	r.Drainer = handover.NewDrainer(host, r.sender, scheduleUpdates)
	r.defragmenter = handover.NewDefragmenter(host, r.sender, returnPolicy{r.markets[0].demand, r.topology}, r.scaledHostCount)

	host.Network.Subscribe(messaging.Observer{
		Connected: r.handleConnected, ReachabilityChanged: r.handleLinkChange, Resumed: r.forEachMarket((*market).restoreOffers),
	})
	host.State.Subscribe(r.handleReplicaChange)
	host.Member.Subscribe(scheduleUpdates)
	host.Owner.Subscribe(r.forEachMarket((*market).handleOwnershipChange))
	r.restoreReserves()
	scheduleUpdates()
}

// Enqueue serves request, which is no claim, as soon as a peer has provided space.
func (r *Refill) Enqueue(request Request) {
	if selected := r.openMarket(request.Pool); selected != nil {
		selected.enqueueRequest(request)
		if !r.Timeouts.Starvation.task.IsScheduled() {
			r.runHeartbeat()
		}
	} else {
		// The allocator refuses an unknown pool.
		request.Done(request.TryAllocation(r.host.Allocator))
	}
}

// EstimateFreeCount returns about how many free addresses the hosts of domain have.
// It is 0 while the host's matchmakers have no total of domain.
func (r *Refill) EstimateFreeCount(domain hostid.Domain) int {
	return int(math.Round(r.findTotal(domain).computeMeanFree() * float64(r.topology.countActive(domain))))
}

// EstimateAllocatedCount is EstimateFreeCount for the allocated addresses.
func (r *Refill) EstimateAllocatedCount(domain hostid.Domain) int {
	total := r.findTotal(domain)
	return total.HeldCount * r.topology.countActive(domain) / max(total.HostCount, 1)
}

// EstimateSpokeFreeCounts divides the free addresses of all spokes among their domains, by their numbers of hosts.
// It is empty if the totals name every site, or lack a hub.
func (r *Refill) EstimateSpokeFreeCounts() map[hostid.Domain]int {
	epochs := r.host.State.Epochs()
	if !r.topology.hasHierarchy || len(epochs) <= maxMeshedDomainCount {
		return nil
	}
	layout, counts, freeCount, hostCount := hubs.ComputeLayout(epochs), map[hostid.Domain]int{}, 0, 0
	for _, newest := range epochs {
		switch {
		case !layout.IsHub(newest.Site):
			counts[newest.Domain] = r.topology.countActive(newest.Domain)
			hostCount += counts[newest.Domain]
		case r.MayLackReports(newest.Domain):
			return nil
		default:
			freeCount += r.findTotal(newest.Domain).SpokeFreeCount
		}
	}
	for domain, count := range counts {
		counts[domain] = int(math.Round(float64(freeCount*count) / float64(max(hostCount, 1))))
	}
	return counts
}

// MayLackReports reports whether EstimateFreeCount rests on the reports of fewer than
// half of the hosts of domain, as during a split.
func (r *Refill) MayLackReports(domain hostid.Domain) bool {
	// The totals count each host linkCount times.
	return r.findTotal(domain).HostCount < r.topology.countActive(domain)
}

func (r *Refill) findTotal(domain hostid.Domain) inventory {
	return r.markets[0].reporter.findCurrentTotals().findInventory(domain)
}

// HasWaitingRequests reports whether any local request waits for space, and so for the links.
func (r *Refill) HasWaitingRequests() bool {
	return slices.ContainsFunc(r.markets, func(current *market) bool { return current.waiters.countWaiters() > 0 })
}

// isSiteCovered reports whether three quarters of the site's active hosts report to matchmakers that this one reaches.
// The voters are a sample of those hosts, and a cut ends the reports within seconds. In a site whose hosts all vote, one failure matters more.
func (r *Refill) isSiteCovered() bool {
	activeCount := r.topology.countActive(r.topology.domain)
	return activeCount > epoch.MaxVoterCount && 4*r.markets[0].matchmaker.sources.sumSite(0).CoveredCount >= 3*activeCount
}

// forEachMarket returns a function that calls handle for the markets that then exist.
func (r *Refill) forEachMarket(handle func(*market)) func() {
	return func() {
		for _, current := range r.markets {
			handle(current)
		}
	}
}

// handleUpdate precedes each update of a market.
func (r *Refill) handleUpdate() {
	if r.topology.updateElection() {
		r.markets[0].handleTopologyChange(0)
	}
	r.defragmenter.ScheduleRound()
	r.publishIdleState()
}

func (r *Refill) handleReplicaChange(change replica.Change) {
	if change.Source != replica.Local {
		r.Timeouts.RecordContact()
	}
	if change.Epoch != nil || change.Flags != 0 || change.Plan != nil {
		r.scheduleMarketUpdate()
		r.forEachMarket((*market).retryRequests)()
	}
}

func (r *Refill) handleConnected(peer messaging.Peer) {
	r.Timeouts.RecordContact()
	if r.HasWaitingRequests() {
		r.markets[0].matchmaker.search.presumeOffer(peer.Node)
	}
	for _, current := range r.markets {
		current.topology.matchmakerLinks.forgetFailures()
		current.topology.parentLinks.forgetFailures()
		current.retryRequests()
	}
}

func (r *Refill) handleLinkChange(node hostid.Node) {
	for _, current := range r.markets {
		current.topology.matchmakerLinks.handleLinkChange(node)
		current.topology.parentLinks.handleLinkChange(node)
		current.handleTopologyChange(node)
	}
}
