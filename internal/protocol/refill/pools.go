package refill

import (
	"errors"
	"hash/fnv"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// Each named pool has a market of its own, which runs the code of the default one on that pool's addresses. A host
// has that market only while it uses the pool, owns some of it, or is one of its matchmakers. Those are a few of
// each site's matchmakers, so the sums of a pool cost a constant number of messages in a site of any size.

const (
	// minPoolMatchmakerCount leaves a site linkCount matchmakers of a pool after the loss of one.
	minPoolMatchmakerCount = linkCount + 1
	// addressesPerPoolMatchmaker limits the hosts that can link to one matchmaker for a pool.
	addressesPerPoolMatchmaker = 512
	// poolDelayFactor delays the small changes of a pool's counts further, because a host may use many pools.
	poolDelayFactor = 4
	// useTimeout is how long after its last request a host without an allocation keeps a reserve of a pool.
	useTimeout = time.Hour
	// maxSharedTimeout leaves a waiting request the time for an order to another matchmaker.
	maxSharedTimeout = time.Second
	// plannedMeanFree is the number of free addresses per host that the manual recommends for a pool.
	plannedMeanFree = 4
)

// poolNetwork is the network as the market of one named pool sees it.
type poolNetwork struct {
	messaging.Network
	pool     string
	outbox   *poolOutbox
	handlers map[messaging.Kind]messaging.Handler
	isClosed bool
}

func (n *poolNetwork) Send(to hostid.Node, kind messaging.Kind, body any) {
	// A donor's copy of its grant is of no use: the donor is usually the matchmaker, which sends the result.
	if !n.isClosed && kind != messaging.KindGrant {
		n.outbox.queueMessage(to, n.pool, kind, body)
	}
}

func (n *poolNetwork) Broadcast(scope messaging.Scope, kind messaging.Kind, body any) {
	if !n.isClosed {
		message := poolMessage{Pool: n.pool, Kind: kind, Body: codec.Encode(body)}
		n.Network.Broadcast(scope, messaging.KindPoolMessage, poolBatch{Messages: []poolMessage{message}})
	}
}

func (n *poolNetwork) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	n.handlers[kind] = handler
}

// poolRole holds what only the market of a named pool has.
type poolRole struct {
	refill   *Refill
	reporter *reporter
	// base is the market of the default pool.
	base    *market
	network *poolNetwork
	// usedAt is the last time at which the host is known to have requested or held an address of the pool.
	usedAt time.Duration
	// dialAt is when the host dials its second matchmaker, or env.DistantPast once it has.
	dialAt time.Duration
}

// findMarket returns nil if the host has no market of pool.
func (r *Refill) findMarket(pool string) *market {
	if index := slices.IndexFunc(r.markets, func(current *market) bool { return current.host.Pool == pool }); index >= 0 {
		return r.markets[index]
	}
	return nil
}

// openMarket returns the market of pool, which it creates if necessary. It returns nil if the plan lacks pool.
func (r *Refill) openMarket(pool string) *market {
	if existing := r.findMarket(pool); existing != nil || r.host.State.Plan().FindPool(pool) == nil {
		return existing
	}
	r.handleUpdate()
	base, host := r.markets[0], *r.host
	network := &poolNetwork{Network: host.Network, pool: pool, outbox: r.outbox, handlers: map[messaging.Kind]messaging.Handler{}}
	host.Network, host.Pool = network, pool
	var opened *market
	own := newTopology(&host, r.topology.self, r.keepLinks, func() { opened.handleTopologyChange(0) })
	own.base = r.topology.election
	opened = newMarket(&host, r.sender, r.Timeouts, own, func() {
		r.handleUpdate()
		if own.updateElection() {
			opened.handleTopologyChange(0)
		}
		opened.updateDials()
		opened.scheduleEndOfUse()
	})
	opened.pool = &poolRole{refill: r, reporter: opened.reporter, base: base, network: network, usedAt: env.DistantPast}
	opened.pool.dialAt = host.Now() + minDialDelay + time.Duration(host.Random.Int64N(int64(dialSpread)))
	opened.balancer.pool, opened.demand.pool = opened.pool, opened.pool
	// The allocator's count goes back to its own start, and includes the requests of earlier markets.
	opened.demand.createdCount = host.ViewSpace().Counts().Created
	r.markets = append(r.markets, opened)
	r.host.Counters.Increment("refill.markets_opened")
	opened.handleUpdate()
	opened.scheduleUpdate()
	return opened
}

// restoreReserves counts the start of the daemon as a use of each pool of which the host has a free address,
// because the log lacks the time of the last request.
func (r *Refill) restoreReserves() {
	for _, pool := range r.host.State.Plan().Pools {
		if counts := r.host.Allocator.ViewPool(pool.Name).Counts(); counts.Free+counts.Gated > 0 {
			r.openMarket(pool.Name).pool.usedAt = r.host.Now()
		}
	}
}

// scheduleEndOfUse lets the host report, and so give up, its reserve once it no longer uses the pool.
func (m *market) scheduleEndOfUse() {
	if m.demand.usesPool() {
		m.updateTask.ScheduleWithin(m.pool.usedAt + useTimeout - m.host.Now())
	}
}

// updateMarkets opens and closes the markets of the named pools.
func (r *Refill) updateMarkets() {
	r.handleUpdate()
	for _, pool := range r.host.State.Plan().Pools {
		if r.findMarket(pool.Name) == nil && r.hasStake(pool.Name) {
			r.openMarket(pool.Name)
		}
	}
	for _, current := range slices.Clone(r.markets[1:]) {
		if !r.needsMarket(current) {
			r.closeMarket(current)
		}
	}
}

// scheduleMarketUpdate must follow every change of the plan, the member tables and the owned addresses.
func (r *Refill) scheduleMarketUpdate() {
	if len(r.markets) > 1 || len(r.host.State.Plan().Pools) > 0 {
		r.marketTask.ScheduleWithin(0)
	}
}

// hasStake reports whether the host owns an address of pool, or is one of its matchmakers.
func (r *Refill) hasStake(pool string) bool {
	view := r.host.Allocator.ViewPool(pool)
	if view.Counts().Owned > 0 {
		return true
	}
	return r.topology.role != roleNone &&
		slices.Contains(r.topology.electForPool(r.topology.domain, pool, view.Size()).matchmakers, r.topology.self)
}

func (r *Refill) needsMarket(current *market) bool {
	pool, sources := current.host.Pool, current.matchmaker.sources
	switch {
	case current.waiters.countWaiters() > 0 || len(current.subnets) > 0:
		return true
	case r.host.State.Plan().FindPool(pool) == nil:
		return false
	}
	// A host that reports to this one may have an older member table.
	hasSources := len(sources.hosts.listReporting())+len(sources.groups.listReporting())+len(sources.sites.listReporting()) > 0
	return hasSources || current.demand.usesPool() || r.hasStake(pool)
}

func (r *Refill) closeMarket(closed *market) {
	closed.topology.matchmakerLinks.setCandidates(nil)
	closed.reporter.updateRecipients(0)
	closed.pool.network.isClosed = true
	r.markets = slices.DeleteFunc(slices.Clone(r.markets), func(other *market) bool { return other == closed })
	r.keepLinks()
}

func (r *Refill) handlePoolBatch(from hostid.Node, batch *poolBatch) (err error) {
	r.outbox.recordBatch(from, batch)
	for _, message := range batch.Messages {
		err = errors.Join(err, r.handlePoolMessage(from, message))
	}
	if batch.NeedsAck {
		r.outbox.sendDueBatches()
	}
	return err
}

// handlePoolMessage opens a market only for a report, whose sender takes this host for a matchmaker.
func (r *Refill) handlePoolMessage(from hostid.Node, message poolMessage) error {
	target := r.findMarket(message.Pool)
	if target == nil && message.Kind == messaging.KindInventoryReport {
		target = r.openMarket(message.Pool)
	}
	if target == nil {
		return r.answerWithoutMarket(from, message)
	}
	if target.pool == nil || target.pool.network.handlers[message.Kind] == nil {
		return nil
	}
	return target.pool.network.handlers[message.Kind](from, message.Body)
}

// answerWithoutMarket corrects a matchmaker that has missed the withdrawal of the host's report, and so still offers its former addresses.
func (r *Refill) answerWithoutMarket(from hostid.Node, message poolMessage) error {
	switch message.Kind {
	case messaging.KindSpaceTotals:
		for _, described := range []scope{scopeHost, scopeChild} {
			r.outbox.queueMessage(from, message.Pool, messaging.KindInventoryReport, report{Scope: described})
		}
	case messaging.KindOrder:
		var received order
		if err := codec.Decode(message.Body, &received); err != nil {
			return err
		}
		if received.Scope == scopeHost && received.Count > 0 {
			refusal := result{ID: received.ID, SettledCount: received.Count}
			r.outbox.queueMessage(from, message.Pool, messaging.KindOrderResult, refusal.withInventory(inventory{Domain: r.topology.domain}))
		}
	}
	return nil
}

// keepLinks keeps those of every market. The default one precedes the others, in case they exceed the limit.
func (r *Refill) keepLinks() {
	var nodes []hostid.Node
	for _, current := range r.markets {
		for _, node := range current.listKeptLinks() {
			if !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	r.host.Network.KeepLinks(nodes)
}

// EstimatePoolFreeCount returns about how many free addresses of pool the hosts in reach have.
// Only a host with a market of pool knows that.
func (r *Refill) EstimatePoolFreeCount(pool string) (count int, isKnown bool) {
	current := r.findMarket(pool)
	if current == nil {
		return 0, false
	}
	sites := current.reporter.findCurrentTotals()
	for _, site := range sites {
		count += site.FreeCount / current.topology.countReports(site.Domain)
	}
	return count, sites != nil
}

// electForPool returns the roster of domain for a pool of size addresses. Its matchmakers are some of those of e.
func (e *election) electForPool(domain hostid.Domain, pool string, size uint32) *roster {
	key := fnv.New64a()
	_, _ = key.Write([]byte(pool)) // A hash returns no error.
	elected := *e.getRoster(domain)
	count := min(max(minPoolMatchmakerCount, int(size)/addressesPerPoolMatchmaker/max(len(e.epochs), 1)), len(elected.matchmakers))
	elected.matchmakers = rankNodes(elected.matchmakers, hostid.Node(key.Sum64()))[:count]
	elected.rootCount = min(count, maxRootCount)
	return &elected
}

// countReports returns how often the totals of domain count each of its hosts.
func (e *election) countReports(domain hostid.Domain) int {
	if len(e.getRoster(domain).matchmakers) == 1 {
		return 1
	}
	return linkCount
}

// countAddressesByOwner returns how many of the pool's addresses the ring gives to each active host.
func (e *election) countAddressesByOwner() map[hostid.Node]int {
	state, counts := e.host.State, map[hostid.Node]int{}
	for span := range state.Plan().CollectPoolOffsets(e.host.Pool).Spans() {
		for record := range state.Ring().Ranges(span) {
			if newest := state.Epoch(record.Owner.Domain); newest != nil && newest.HasState(record.Owner, epoch.Active) {
				counts[record.Owner.Node] += record.Intersect(span).Count()
			}
		}
	}
	return counts
}

// usesPool reports whether the host keeps a reserve. Every host does so for the default pool.
func (d *demand) usesPool() bool {
	if d.host.Pool == block.DefaultPool {
		return true
	}
	now := d.host.Now()
	if now >= d.pool.usedAt+useTimeout && d.host.Allocator.HasPoolAllocation(d.host.Pool) {
		d.pool.usedAt = now
	}
	return now < d.pool.usedAt+useTimeout
}

// computeMinTimeout grows with the host's pools that have pending orders, so that they share one rate of retries.
// A matchmaker also gets longer for its first answer, because a few of them serve a whole burst of first starts.
// It is 0 for the default pool, whose p is nil.
func (p *poolRole) computeMinTimeout() (timeout time.Duration) {
	if p == nil {
		return 0
	}
	isPending := func(sent *sentOrder) bool { return sent.state != hasEnded }
	isUnanswered := func(sent *sentOrder) bool { return isPending(sent) && !sent.isAnswered }
	for _, other := range p.refill.markets[1:] {
		switch orders := other.requester.orders; {
		case other.pool == p && slices.ContainsFunc(orders, isUnanswered):
			timeout += exportTimeout
		case other.pool != p && slices.ContainsFunc(orders, isPending):
			timeout += 2 * minOrderTimeout
		}
	}
	return min(timeout, maxSharedTimeout)
}

// mustYield reports whether an order for a named pool's reserve must wait, because a request waits in another pool.
func (p *poolRole) mustYield(need shortage) bool {
	return p != nil && need.waiterCount == 0 && p.refill.HasWaitingRequests()
}

// limitMeanFree adapts the site's mean to a named pool. That mean omits the hosts that have yet to use the pool,
// so a host takes more than an even share of all hosts only as its own use grows.
func (d *demand) limitMeanFree(mean float64) float64 {
	if len(d.sites) == 0 {
		return max(mean, min(plannedMeanFree, float64(d.host.ViewSpace().Size())/16))
	}
	base := d.pool.base.topology
	hostCount := base.countReports(base.domain) * max(base.countActive(base.domain), 1)
	evenShare := float64(d.sites.findInventory(base.domain).FreeCount) / float64(hostCount)
	return min(mean, max(evenShare, plannedMeanFree, 2*(float64(d.heldCount)+d.recentReleaseCount)))
}
