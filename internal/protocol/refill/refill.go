// Package refill gets free addresses to the hosts that need them. It is all
// policy: package ownership checks every transfer, so no decision, lost message
// or stale count here can cause a duplicate.
//
// Every host reports its inventory (inventory.go) to two of its site's
// matchmakers (links.go). When it runs low (demand.go), it sends one of them an
// order (requester.go). The matchmaker splits the order among donors and other
// matchmakers (matchmaker.go, sources.go), large CIDRs first (classes.go, tiers.go),
// and trades with other sites (matching.go, balancer.go). A donor chooses the
// addresses (donor.go, spans.go). If matchmaking fails, or a request needs one
// subnet (subnets.go), the host finds donors itself (search.go, direct.go).
//
// Every timer follows from an event, so an idle host has none.
package refill

import (
	"math"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill/handover"
	"ringlet/internal/protocol/refill/transfer"
)

// maxWatchStep limits the allocations between two samples of the demand.
const maxWatchStep = 256

// Refill assembles the roles of one host.
type Refill struct {
	*handover.Drainer
	// Timeouts decides when a waiting request is refused.
	Timeouts *Timeouts

	host            *transfer.Host
	sender          *transfer.Sender
	updateTask      *env.Task
	waiters         *waiterQueue
	subnets         []subnetDemand
	calls           *callTable
	demand          *demand
	links           *matchmakerLinks
	requester       *requester
	search          *search
	donor           *donor
	matchmaker      *matchmaker
	defragmenter    *handover.Defragmenter
	scaledHostCount int
	// updateDueAt is when reconcileSpace should run next, or env.DistantFuture.
	updateDueAt time.Duration
}

// New returns a component that is idle until Start. scaledHostCount is that of handover.NewDefragmenter.
func New(host *transfer.Host, sender *transfer.Sender, scaledHostCount int) *Refill {
	r := &Refill{host: host, sender: sender, scaledHostCount: scaledHostCount, updateDueAt: env.DistantFuture}
	r.Timeouts = &Timeouts{host: host, contactAt: env.DistantPast, delayedAt: env.DistantPast}
	r.updateTask = env.NewTask(host, r.reconcileSpace)
	r.waiters = newWaiterQueue(host, r.Timeouts, nil)
	return r
}

// Start begins to refill, as the host self.
func (r *Refill) Start(self hostid.Node) {
	r.calls, r.Timeouts.startedAt = newCallTable(r.host), r.host.Now()
	host, calls, budget := r.host, r.calls, &retryBudget{}
	r.demand = &demand{host: host, budget: budget, observedAt: host.Now()}
	r.donor = &donor{host: host, sender: r.sender, demand: r.demand, handleTransferEnd: r.scheduleUpdate}
	r.donor.handleReserveTaken = func() { r.requester.postponeReserve() }
	r.links = newMatchmakerLinks(host, self, r.donor.buildInventory)
	r.search = newSearch(host, self, calls, r.Timeouts, r.donor, r.scheduleUpdate)
	limit := &syncLimit{demand: r.demand, handleSyncEnd: r.scheduleUpdate}
	r.requester = newRequester(host, r.sender, calls, budget, limit, r.links, r.search, r.reconcileSpace)
	r.matchmaker = newMatchmaker(host, self, r.sender, calls, r.donor)
	r.Drainer = handover.NewDrainer(host, r.sender, r.scheduleUpdate)
	r.defragmenter = handover.NewDefragmenter(host, r.sender, returnPolicy{r.demand, r.links}, r.scaledHostCount)

	r.registerHandlers(self)
	host.Network.Subscribe(messaging.Observer{Connected: r.handleConnected, ReachabilityChanged: r.handleLinkChange, Resumed: r.restoreOffers})
	host.State.Subscribe(r.handleReplicaChange)
	host.Member.Subscribe(r.scheduleUpdate)
	host.Owner.Subscribe(func() {
		// This runs before an allocation that accepts any address can take a subnet's.
		r.serveSubnets()
		r.scheduleUpdate()
	})
	r.scheduleUpdate()
}

// Enqueue serves request, which is no claim, as soon as a peer has provided space.
func (r *Refill) Enqueue(request Request) {
	r.selectQueue(request.Allowed).addWaiter(request)
	r.scheduleUpdate()
}

// EstimateFreeCount returns about how many free addresses the hosts of domain have.
// It is 0 while the host's matchmakers do not reach domain.
func (r *Refill) EstimateFreeCount(domain hostid.Domain) int {
	return int(math.Round(r.links.findCurrentTotals().findInventory(domain).computeMeanFree() * float64(len(r.host.ListActiveNodes(domain)))))
}

// MayLackReports reports whether EstimateFreeCount rests on the reports of fewer than
// half of the hosts of domain, as during a split.
func (r *Refill) MayLackReports(domain hostid.Domain) bool {
	// The totals count each host linkCount times.
	return r.links.findCurrentTotals().findInventory(domain).HostCount < len(r.host.ListActiveNodes(domain))
}

// scheduleUpdate runs reconcileSpace after the events that are already queued, so that a
// batch of requests causes one update.
func (r *Refill) scheduleUpdate() { r.updateTask.ScheduleWithin(0) }

// reconcileSpace reacts to the current free count and queue, and arranges its own next run.
func (r *Refill) reconcileSpace() {
	timerDelay := max(0, r.host.Now()-r.updateDueAt)
	if timerDelay > maxTimerDelay {
		r.Timeouts.delayedAt = r.host.Now()
	}
	r.updateMatchmakers()
	r.serveWaiters()
	nextAt := min(r.waiters.refuseOverdue(), r.updateSubnets(timerDelay))
	need := r.demand.measureShortage(r.waiters.countWaiters(), r.waiters.measureLongestWait())
	if r.sender.CanOrder() {
		nextAt = min(nextAt, r.requester.requestSpace(need, timerDelay))
	}
	r.links.reporter.publishInventories()
	r.defragmenter.ScheduleRound()
	now := r.host.Now()
	if r.updateDueAt = max(now, min(nextAt, r.demand.predictNextChange())); r.updateDueAt < env.DistantFuture {
		r.updateTask.ScheduleWithin(r.updateDueAt - now)
	}
	step := min(need.freeCount/16, maxWatchStep)
	minFreeCount := need.freeCount - step
	if need.missingCount <= 0 {
		minFreeCount = max(minFreeCount, need.freeCount+need.missingCount)
	}
	r.host.Allocator.WatchFreeCount(minFreeCount, need.freeCount+step, r.reconcileSpace)
}

func (r *Refill) serveWaiters() {
	r.serveSubnets()
	r.waiters.serveOldest()
}

// updateMatchmakers follows the member tables and the state of the links.
func (r *Refill) updateMatchmakers() {
	if r.links.updateElection() {
		r.matchmaker.setElection(r.links.election)
	}
}

func (r *Refill) handleReplicaChange(change replica.Change) {
	if change.Source != replica.Local {
		r.Timeouts.RecordContact()
	}
	if change.Epoch != nil || change.Flags != 0 {
		r.retryRequests()
	}
}

func (r *Refill) handleConnected(messaging.Peer) {
	r.Timeouts.RecordContact()
	r.links.forgetFailures()
	r.retryRequests()
}

func (r *Refill) handleLinkChange(node hostid.Node) {
	r.matchmaker.handleLinkChange(node)
	if r.links.handleLinkChange(node) {
		r.retryRequests()
	}
}

// restoreOffers publishes the offers that the publishers have stripped while the host was resuming.
func (r *Refill) restoreOffers() {
	r.matchmaker.exchange.publishTotals()
	r.scheduleUpdate()
}

// retryRequests follows an event that may have made space available.
func (r *Refill) retryRequests() {
	r.requester.resumeOrders()
	r.scheduleUpdate()
}

// HasWaitingRequests reports whether any local request waits for space, and so for the links.
func (r *Refill) HasWaitingRequests() bool { return r.waiters.countWaiters() > 0 }
