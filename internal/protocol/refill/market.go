package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/refill/transfer"
)

// maxWatchStep limits the allocations between two samples of the demand.
const maxWatchStep = 256

// market holds the roles of one host for one set of interchangeable addresses: those that its host exposes.
type market struct {
	host     *transfer.Host
	sender   *transfer.Sender
	timeouts *Timeouts
	topology *topology
	// handleUpdate runs before each update.
	handleUpdate func()

	updateTask *env.Task
	// updateDueAt is when reconcileSpace should run next, or env.DistantFuture.
	updateDueAt time.Duration
	waiters     *waiterQueue
	subnets     []subnetDemand
	calls       *callTable
	demand      *demand
	limit       *syncLimit
	requester   *requester
	reporter    *reporter
	donor       *donor
	matchmaker  *matchmaker
	exchange    *totalsExchange
	balancer    *balancer
	// pool is nil for the default pool.
	pool *poolRole
}

// newMarket registers the handlers for its messages on host.Network.
func newMarket(host *transfer.Host, sender *transfer.Sender, timeouts *Timeouts, shared *topology, handleUpdate func()) *market {
	m := &market{host: host, sender: sender, timeouts: timeouts, topology: shared, handleUpdate: handleUpdate, updateDueAt: env.DistantFuture}
	m.updateTask = env.NewTask(host, m.reconcileSpace)
	m.waiters, m.calls = newWaiterQueue(host, timeouts, nil), newCallTable(host)
	budget := &retryBudget{}
	m.demand = &demand{host: host, sender: sender, budget: budget, election: shared.election, observedAt: host.Now()}
	m.limit = &syncLimit{demand: m.demand, handleSyncEnd: m.scheduleUpdate}
	m.donor = &donor{host: host, sender: sender, demand: m.demand, handleTransferEnd: m.scheduleUpdate}
	m.donor.hasWaiters = func() bool { return m.waiters.countWaiters() > 0 }
	m.reporter = newReporter(host, shared.matchmakerLinks, scopeHost, hostTiming, m.donor.buildInventory)
	m.matchmaker = newMatchmaker(shared, m.calls, m.donor, m.handleSourceChange)
	m.matchmaker.timeouts = timeouts
	m.exchange = newTotalsExchange(shared, m.matchmaker)
	m.balancer = newBalancer(m.exchange, m.matchmaker)
	m.requester = newRequester(m, m.matchmaker, budget, nil)
	m.donor.handleReserveTaken, m.exchange.handleSpare = m.requester.postponeReserve, m.requester.refillStock
	m.registerHandlers()
	return m
}

// enqueueRequest serves request as soon as a peer has provided space.
func (m *market) enqueueRequest(request Request) {
	if m.pool != nil {
		m.pool.usedAt = m.host.Now()
	}
	m.selectQueue(request.Allowed).addWaiter(request)
	m.scheduleUpdate()
}

// scheduleUpdate runs reconcileSpace after the events that are already queued, so that a
// batch of requests causes one update.
func (m *market) scheduleUpdate() { m.updateTask.ScheduleWithin(0) }

// reconcileSpace reacts to the current free count and queue, and arranges its own next run.
func (m *market) reconcileSpace() {
	if m.pool != nil && m.pool.network.isClosed {
		return
	}
	timerDelay := max(0, m.host.Now()-m.updateDueAt)
	if timerDelay > maxTimerDelay {
		m.timeouts.delayedAt = m.host.Now()
	}
	m.handleUpdate()
	m.serveWaiters()
	nextAt := min(m.waiters.refuseOverdue(m.requester.hasNoSource()), m.updateSubnets(timerDelay))
	need := m.demand.measureShortage(m.waiters.countWaiters(), m.waiters.measureLongestWait())
	if m.sender.CanOrder() {
		nextAt = min(nextAt, m.requester.requestSpace(need, timerDelay))
	}
	m.reporter.publishInventories()
	now := m.host.Now()
	if m.updateDueAt = max(now, min(nextAt, m.demand.predictNextChange())); m.updateDueAt < env.DistantFuture {
		m.updateTask.ScheduleWithin(m.updateDueAt - now)
	}
	step := min(need.freeCount/16, maxWatchStep)
	minFreeCount := need.freeCount - step
	if need.missingCount <= 0 {
		minFreeCount = max(minFreeCount, need.freeCount+need.missingCount)
	}
	m.host.ViewSpace().WatchFreeCount(minFreeCount, need.freeCount+step, m.reconcileSpace)
}

func (m *market) serveWaiters() {
	m.serveSubnets()
	m.waiters.serveOldest()
}

// handleOwnershipChange runs before an allocation that accepts any address can take a subnet's.
func (m *market) handleOwnershipChange() {
	m.serveSubnets()
	m.scheduleUpdate()
}

// handleTopologyChange must follow every change of the election or of a link. reconnected is that link's peer, or 0.
func (m *market) handleTopologyChange(reconnected hostid.Node) {
	previous := m.reporter.recipients
	m.reporter.updateRecipients(reconnected)
	m.exchange.updateRecipients(reconnected)
	if !slices.Equal(previous, m.reporter.recipients) {
		m.retryRequests()
	}
}

// handleSourceChange follows each change of a source of the matchmaker to current.
func (m *market) handleSourceChange(current inventory) {
	m.balancer.scheduleRun()
	m.exchange.publishTotals()
	if current.Spare[0] > 0 && m.topology.role == roleNone {
		m.retryRequests()
	}
}

// restoreOffers publishes the offers that the publishers have stripped while the host was resuming.
func (m *market) restoreOffers() {
	m.exchange.publishTotals()
	m.scheduleUpdate()
}

// repeatReports follows a matchmaker's answer to a flooded probe, which suggests a lost report. The searching
// host ignores that answer if it has this host as the source of a group, so only a new sum can repair the loss.
func (m *market) repeatReports() {
	m.reporter.scheduleRepeat(0)
	for _, sum := range []*publisher{m.exchange.parents.publisher, m.exchange.group, m.exchange.site} {
		// The delay lets the sum include the host's own report.
		sum.scheduleRepeat(recipientInterval)
	}
}

// retryRequests follows an event that may have made space available.
func (m *market) retryRequests() {
	m.requester.resumeOrders()
	m.scheduleUpdate()
}
