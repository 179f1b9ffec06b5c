package refill

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
)

const (
	// maxOrderCount limits the orders on which a host relies.
	maxOrderCount = 6
	// spreadCount is the number of donors that share an order while some are silent.
	spreadCount = 4
	// After maxFailureCount consecutive orders without a grant, a host without urgent
	// demand waits for an event, and for at least idleRetryDelay.
	maxFailureCount = 8
	idleRetryDelay  = 2 * time.Second
	// maxHalvingCount limits how often failures halve the optional part of an order.
	maxHalvingCount = 3
	// minRepeatCount is the count to which limitOrder can reduce an urgent order.
	minRepeatCount = 32
	// maxAttemptCount limits the orders for all of a long queue within RequestTimeout.
	maxAttemptCount = 3
	// reserveRetryDelay keeps a host that has given up its reserve from taking it back.
	reserveRetryDelay = 10 * time.Second
	// emptyRetryDelay replaces it on a host without any address. By then the excess of a burst is spare.
	emptyRetryDelay = time.Second
	// lastResortDelay is how long a request waits before it accepts a pinned address, or one that its owner
	// withholds. By then a search has asked every host for another. While an export is on its way,
	// maxLastResortDelay leaves only the time for one grant inside the site.
	lastResortDelay    = 600 * time.Millisecond
	maxLastResortDelay = 1250 * time.Millisecond
)

var refusalBackoff = backoff.Policy{Initial: time.Millisecond, Limit: 256 * time.Millisecond}

// orderState says on which unsettled parts of an order the host relies.
type orderState uint8

const (
	awaitsAllParts orderState = iota
	// awaitsExports means that the other parts have timed out.
	awaitsExports
	// hasEnded means that all parts are settled or have timed out. Those may still be filled.
	hasEnded
)

// sentOrder is an order that the host has sent.
type sentOrder struct {
	state      orderState
	matchmaker hostid.Node
	sentAt     time.Duration
	// roundTrip is the time from sentAt to the matchmaker's first result, or 0 without one.
	roundTrip time.Duration
	// extension is added to the timeout, once, if the host itself has run late.
	extension time.Duration
	// unsettledCount is the count that no result has settled, and exportCount its part that needs a quorum write.
	unsettledCount, exportCount             int
	isUrgent, isLocal, isAnswered, hasGrant bool
	isLastResort, sparesPins                bool
	// isQueued means that the matchmaker had no source, and sends a result if it finds one.
	isQueued bool
	// isToResponder means that the matchmakerProbe has selected the matchmaker.
	isToResponder bool
}

// requester orders what the host lacks, and orders again after a timeout.
type requester struct {
	*market
	// local is the matchmaker on this host.
	local  *matchmaker
	budget *retryBudget
	probe  matchmakerProbe
	// spans, if not empty, hold the addresses that the requester accepts.
	spans []block.Span

	// orders are those that may still be filled.
	orders []*sentOrder
	// failureCount counts the orders without a grant since the last one with.
	failureCount int
	// hasSilentDonors means that the last order to end was matched, and then timed out.
	hasSilentDonors bool
	// filledOrderSentAt is the highest sentAt of the orders with a grant.
	filledOrderSentAt time.Duration
	// retryAt delays the orders that are not urgent, and urgentRetryAt the urgent ones to refusedBy.
	retryAt, urgentRetryAt time.Duration
	refusedBy              hostid.Node
	// retryCreatedCount is the demand.createdCount that ends the delay until retryAt early.
	retryCreatedCount uint64
	// isLastResort means that a request has waited long enough to take a pinned address.
	isLastResort bool
	// hasBackupOrder means that the current queue of requests has had its backup order.
	hasBackupOrder bool
	// exhaustedAt is when a last resort was last refused, or env.DistantPast if a grant has arrived since, or may.
	exhaustedAt time.Duration
	// refusedOrderSentAt is the highest sentAt of the urgent orders that have found no source in any site since the last grant.
	refusedOrderSentAt time.Duration
	// localRetryAt delays the orders that repeat a pending export inside the site.
	localRetryAt time.Duration
	// needsEvent suspends the orders that are not urgent until resumeOrders, or a change of lastFreeCount.
	needsEvent    bool
	lastFreeCount int
	// lastCreatedCount is the demand.createdCount of the last run.
	lastCreatedCount uint64
}

func newRequester(owner *market, local *matchmaker, budget *retryBudget, spans []block.Span) *requester {
	return &requester{market: owner, local: local, budget: budget, probe: matchmakerProbe{market: owner}, spans: spans, exhaustedAt: env.DistantPast, refusedOrderSentAt: env.DistantPast}
}

// hasNoSource reports whether a recent last resort has found no address on any reachable host, and no earlier order has.
func (r *requester) hasNoSource() bool {
	isMatched := func(sent *sentOrder) bool {
		return sent.isAnswered && !sent.isLastResort && sent.countAwaited() > 0 && !r.repeatsRefusedOrder(sent)
	}
	return r.exhaustedAt >= r.host.Now()-RequestTimeout && !slices.ContainsFunc(r.orders, isMatched) && !r.awaitsExport()
}

// awaitsExport reports whether another site has yet to fill an order that is no last resort, even past its timeout.
func (r *requester) awaitsExport() bool {
	return slices.ContainsFunc(r.orders, func(sent *sentOrder) bool {
		return !sent.isLastResort && sent.exportCount > 0 && !r.repeatsRefusedOrder(sent)
	})
}

// repeatsRefusedOrder reports whether sent waits for a hub that has just had no source for an earlier order. A spoke's
// matchmaker announces an export for each order that it forwards, and behind a long round trip one is always pending.
func (r *requester) repeatsRefusedOrder(sent *sentOrder) bool {
	isRecent := sent.sentAt > r.refusedOrderSentAt && sent.sentAt < r.refusedOrderSentAt+RequestTimeout
	return isRecent && !sent.isLastResort && sent.exportCount > 0
}

// resumeOrders follows an event that may have made space available.
func (r *requester) resumeOrders() { r.needsEvent = false }

// postponeReserve follows a grant of reserved addresses. isLast means that the host's next start would wait.
func (r *requester) postponeReserve(isLast bool) {
	if r.demand.computeStockCount() > 0 {
		// A stock exists to be taken.
		return
	}
	delay := reserveRetryDelay
	if isLast {
		// The addresses that it has released are gone, so they need no margin.
		delay, r.demand.recentReleaseCount = emptyRetryDelay, 0
	}
	r.retryAt, r.needsEvent = 0, false
	r.delayOrders(r.host.AddJitter(delay))
}

// delayOrders delays the orders that are not urgent, but only until the host's starts have used a quarter of its free addresses,
// and number at least failureCount.
func (r *requester) delayOrders(delay time.Duration) {
	r.retryAt, r.retryCreatedCount = max(r.retryAt, r.host.Now()+delay), r.lastCreatedCount+uint64(max(r.lastFreeCount/4+1, r.failureCount))
}

// requestSpace sends the orders that need requires, if any. It returns the loop
// time at which it must run again. timerDelay is how late this run is.
func (r *requester) requestSpace(need shortage, timerDelay time.Duration) time.Duration {
	r.budget.hasWaiters = need.waiterCount > 0
	r.budget.isRelaxed = need.urgentCount <= 0 && need.freeCount >= r.demand.rates.predictCount(relaxedOrderTimeout)
	r.budget.mayHedge = need.waiterCount == 0 && need.isFastBurst
	if need.freeCount != r.lastFreeCount {
		r.lastFreeCount = need.freeCount
		r.resumeOrders()
	}
	if r.lastCreatedCount = r.demand.createdCount; r.lastCreatedCount >= r.retryCreatedCount {
		r.retryAt = 0
	}
	if r.probe.detectPause() {
		// A timer can precede the report of the pause, and send an order over a link that the peer has closed.
		r.orders = nil
	}
	r.expireOrders(timerDelay)
	r.orders = slices.DeleteFunc(r.orders, r.isLostOrSettled)
	nextAt := r.updateLastResort(need)
	if need.missingCount > 0 {
		mustWait, probeAt := r.probe.sendProbes(need.urgentCount > 0 && len(r.spans) == 0)
		if nextAt = min(nextAt, probeAt); !mustWait {
			nextAt = min(nextAt, r.sendDueOrder(need))
		}
	}
	r.sendBackupOrder(need.waiterCount)
	for _, pending := range r.orders {
		nextAt = min(nextAt, r.computeExpiry(pending))
	}
	return nextAt
}

// updateLastResort returns the loop time at which it must run again.
func (r *requester) updateLastResort(need shortage) time.Duration {
	delay := lastResortDelay
	if r.awaitsExport() {
		delay = maxLastResortDelay
	}
	wasLastResort := r.isLastResort
	r.isLastResort = need.longestWait >= delay
	if r.isLastResort && !wasLastResort {
		r.urgentRetryAt = 0
	}
	if r.isLastResort || need.waiterCount == 0 {
		return env.DistantFuture
	}
	return r.host.Now() + delay - need.longestWait
}

// countLastResortWaiters returns how many waiters a last resort may order for. Until maxLastResortDelay, those that the
// export of an earlier one covers wait for it. An ordinary order for them would only delay the next last resort.
func (r *requester) countLastResortWaiters(need shortage) int {
	count := need.waiterCount
	for _, sent := range r.orders {
		if need.longestWait < maxLastResortDelay && sent.isLastResort && sent.exportCount > 0 {
			count -= max(sent.exportCount, sent.countAwaited())
		}
	}
	return count
}

func (r *requester) computeExpiry(pending *sentOrder) time.Duration {
	if pending.state == hasEnded {
		return env.DistantFuture
	}
	timeout := max(min(retryRoundTripCount*pending.roundTrip, exportTimeout), r.budget.computeTimeout(!pending.awaitsGrant()))
	return pending.sentAt + max(timeout, r.pool.computeMinTimeout(), r.probe.computeMinTimeout(pending)) + pending.extension
}

// sizeOrder returns the order for what the pending orders do not cover,
// and how many of those wait for a grant. Its Count may be 0.
func (r *requester) sizeOrder(need shortage) (sized order, localOrderCount int) {
	missingCount, urgentCount, urgentExportCount, orderCount := need.missingCount, need.urgentCount, 0, 0
	for _, pending := range r.orders {
		if pending.state == hasEnded {
			continue
		}
		orderCount++
		missingCount -= pending.countAwaited()
		// Urgent demand does not wait for an export while the site has reserves.
		if urgentCount -= pending.countAwaited(); !pending.isUrgent || (r.isLastResort && r.repeatsRefusedOrder(pending)) {
			urgentCount += pending.exportCount
		} else if r.mayRepeatInSite() {
			urgentCount += pending.exportCount
			urgentExportCount += pending.exportCount
		}
		if pending.awaitsGrant() {
			localOrderCount++
		}
	}
	if orderCount >= maxOrderCount {
		return sized, localOrderCount
	}
	if urgentCount > 0 {
		sized.UrgentCount = urgentCount + need.extraUrgentCount
		sized.IsLocal = urgentCount <= urgentExportCount && !r.isLastResort
		sized.HasWaiters, sized.IsLastResort = need.waiterCount > 0, r.isLastResort
		sized.IsExhaustive = r.isExhaustive(need)
	}
	if r.isLastResort && r.countLastResortWaiters(need) <= 0 {
		return order{}, localOrderCount
	}
	if sized.IsLastResort {
		sized.UrgentCount, sized.SparesPins = min(sized.UrgentCount, r.countLastResortWaiters(need)), r.awaitsExport()
	}
	sized.Count, sized.RequiredCount, sized.MinClass = sized.UrgentCount, sized.UrgentCount, need.minClass
	if missingCount > 0 {
		// The orders that have timed out may still be filled, so each retry asks for less.
		sized.Count = max(sized.Count, missingCount+need.extraCount>>min(r.failureCount, maxHalvingCount))
		sized.RequiredCount = max(sized.RequiredCount, min(sized.Count, missingCount+need.extraRequiredCount))
	}
	if sized.Count > 0 {
		// A smaller order would be divided among several donors of small CIDRs.
		sized.Count = max(sized.Count, 1<<sized.MinClass)
	}
	sized.IsReplacement = need.isReplacement
	sized.Recipient, _ = r.host.Owner.DescribeSelf()
	return r.limitOrder(sized, need), localOrderCount
}

// isExhaustive reports whether the waiters have had a first round of orders, or need half of the reachable free addresses.
func (r *requester) isExhaustive(need shortage) bool {
	needsMost := len(r.demand.sites) > 0 && 2*linkCount*need.waiterCount > r.demand.sites.sumInventories().FreeCount
	return len(r.spans) == 0 && (needsMost || need.longestWait >= exportTimeout)
}

// mayRepeatInSite reports whether a grant of the site's reserves could arrive well before a pending export.
// While grants are slow, such an order would only add to the overload.
func (r *requester) mayRepeatInSite() bool {
	return r.host.IsEligible() && !r.probe.isNeeded() && r.host.Now() >= r.localRetryAt && r.budget.latency < exportTimeout/8
}

// limitOrder reduces a large urgent order by the unsettled orders, which under overload are filled
// after their timeout. It orders for the same waiters at most maxAttemptCount times before their deadline.
func (r *requester) limitOrder(sized order, need shortage) order {
	if sized.UrgentCount <= minRepeatCount {
		return sized
	}
	uncoveredCount, uncoveredWaiterCount := need.missingCount+need.extraCount, need.waiterCount
	for _, sent := range r.orders {
		uncoveredCount -= sent.unsettledCount
		if r.host.Now()-sent.sentAt <= min(need.longestWait, RequestTimeout/maxAttemptCount) {
			uncoveredWaiterCount -= sent.unsettledCount
		}
	}
	limited, _ := sized.splitAtCount(max(uncoveredCount, uncoveredWaiterCount, minRepeatCount))
	return limited
}

// isLostOrSettled treats an ended order as lost if, before its first result, a later one has been filled,
// or the probe has found a working matchmaker instead of its own.
func (r *requester) isLostOrSettled(sent *sentOrder) bool {
	isOvertaken := !sent.isAnswered && (sent.sentAt < r.filledOrderSentAt || r.probe.isOvertaken(sent.matchmaker))
	return sent.state == hasEnded && (sent.unsettledCount == 0 || isOvertaken || r.host.Now() >= sent.sentAt+RequestTimeout)
}

// selectMatchmaker prefers the one with fewer pending orders, and changes it after each failure.
// While none answers, the host is its own.
func (r *requester) selectMatchmaker() hostid.Node {
	if responder := r.probe.findResponder(); responder != 0 && len(r.spans) == 0 {
		return responder
	}
	healthy := r.topology.matchmakerLinks.listHealthy()
	if len(healthy) == 0 || len(r.spans) > 0 {
		return r.topology.self
	}
	selected := healthy[0]
	if len(healthy) > 1 && r.countPending(healthy[1]) < r.countPending(selected) {
		selected = healthy[1]
	}
	if r.hasSilentDonors {
		selected = healthy[r.failureCount%len(healthy)]
	}
	if r.isLastResort && isLegacyPeer(r.host, selected) {
		return r.topology.self
	}
	return selected
}

// countPending returns the number of orders to matchmaker that await a grant.
func (r *requester) countPending(matchmaker hostid.Node) (count int) {
	for _, sent := range r.orders {
		if sent.matchmaker == matchmaker && sent.awaitsGrant() {
			count++
		}
	}
	return count
}

// sendDueOrder returns the loop time at which it must run again.
func (r *requester) sendDueOrder(need shortage) time.Duration {
	sized, localOrderCount := r.sizeOrder(need)
	matchmaker, sendAt := r.selectMatchmaker(), r.retryAt
	allowedAt := r.probe.computeSendTime(sized, slices.ContainsFunc(r.orders, func(sent *sentOrder) bool { return sent.countAwaited() > 0 }))
	switch {
	case sized.Count == 0 || localOrderCount >= r.budget.computeOrderLimit() || (sized.UrgentCount == 0 && r.needsEvent):
		return env.DistantFuture
	case r.pool.mustYield(need):
		return r.host.Now() + minOrderTimeout
	case matchmaker == r.topology.self && len(r.spans) == 0 && r.host.Network.IsResuming() && !r.topology.isInSmallSite():
		// The links to the matchmakers are being opened, and a search would only delay them.
		return env.DistantFuture
	case r.host.Now() < allowedAt:
		return allowedAt
	case sized.UrgentCount == 0 && r.topology.matchmakerLinks.awaitsFirstLink():
		// The host's own matchmaker has no source, and its refusal would delay the next order by idleRetryDelay.
		return env.DistantFuture
	case sized.UrgentCount > 0 && matchmaker == r.refusedBy:
		sendAt = r.urgentRetryAt
	case sized.UrgentCount > 0:
		sendAt = env.DistantPast
	}
	if r.host.Now() < sendAt {
		return sendAt
	}
	if !r.allowOrder(sized) {
		return env.DistantFuture
	}
	r.sendOrder(matchmaker, sized)
	return env.DistantFuture
}

func (r *requester) sendOrder(matchmaker hostid.Node, sized order) {
	pending := r.addOrder(matchmaker, sized)
	sized.Scope, sized.Spans = scopeFleet, r.spans
	if r.hasSilentDonors {
		sized.MaxPartSize = (sized.Count + spreadCount - 1) / spreadCount
	}
	handleResult := func(answer result) error { return r.handleResult(pending, answer) }
	if matchmaker == r.topology.self {
		r.local.handleLocalOrder(sized, handleResult)
	} else {
		r.calls.sendOrder(matchmaker, sized, handleResult)
	}
}

func (r *requester) allowOrder(sized order) bool {
	isAllowed := r.limit.allowOrder(sized.Count)
	if r.limit.hasRecentSync() && sized.UrgentCount >= minRepeatCount {
		// The peers' silence says little if the order of a burst has waited for the local disk.
		r.timeouts.delayedAt = r.host.Now()
	}
	return isAllowed
}

func (r *requester) addOrder(matchmaker hostid.Node, sized order) *sentOrder {
	r.host.Counters.Increment("refill.requests_sent")
	r.limit.recordOrder(sized.Count)
	pending := &sentOrder{matchmaker: matchmaker, sentAt: r.host.Now(), unsettledCount: sized.Count, isUrgent: sized.UrgentCount > 0, isLocal: sized.IsLocal}
	pending.isLastResort, pending.sparesPins = sized.IsLastResort, sized.SparesPins
	pending.isToResponder = matchmaker == r.probe.findResponder()
	r.orders = append(r.orders, pending)
	return pending
}

// expireOrders stops relying on the parts whose timeout has passed. A late grant still counts.
func (r *requester) expireOrders(timerDelay time.Duration) {
	// Orders that time out together lengthen the timeout once, and not for each other.
	var expired *sentOrder
	defer func() {
		if expired != nil {
			r.budget.recordTimeout(expired.isAnswered)
		}
	}()
	for _, pending := range r.orders {
		overdue := r.host.Now() - r.computeExpiry(pending)
		if overdue < 0 {
			continue
		}
		// A result that has arrived in time may wait for the processor as long as the timer has.
		if timerDelay >= time.Millisecond && pending.extension == 0 {
			pending.extension = overdue + min(timerDelay, minOrderTimeout)
			continue
		}
		r.host.Counters.Increment("refill.requests_timed_out")
		if pending.awaitsGrant() {
			expired = cmp.Or(expired, pending)
			r.hasSilentDonors = r.hasSilentDonors || pending.isAnswered
		}
		if !pending.isAnswered && pending.matchmaker != r.topology.self {
			r.topology.matchmakerLinks.setState(pending.matchmaker, linkSilent)
		}
		if pending.awaitsGrant() && pending.exportCount > 0 {
			pending.state = awaitsExports
		} else {
			r.endOrder(pending)
		}
	}
}

func (r *requester) handleResult(pending *sentOrder, answer result) error {
	if err := r.sender.AdoptGrant(answer.Grant); err != nil {
		return err
	}
	if !pending.isAnswered {
		r.recordFirstResult(pending)
		if answer.isDecline(pending.unsettledCount) && pending.matchmaker != r.topology.self {
			r.handleDecline(pending)
			return nil
		}
	}
	if answer.ReopenedCount > 0 {
		r.reopenOrder(pending, answer.ReopenedCount)
	}
	wasPending := pending.state != hasEnded
	if !answer.Grant.IsEmpty() {
		r.host.Counters.Increment("refill.grants_received")
		pending.hasGrant, r.failureCount, r.urgentRetryAt = true, 0, 0
		// If a later order has been filled first, this one has only met a paused host.
		isOvertaken := !wasPending && pending.sentAt < r.filledOrderSentAt
		if r.filledOrderSentAt = max(r.filledOrderSentAt, pending.sentAt); !pending.isQueued && !isOvertaken {
			r.budget.recordGrant(r.host.Now()-pending.sentAt, answer.IsExport)
		}
	}
	if !answer.Grant.IsEmpty() {
		r.refusedOrderSentAt = env.DistantPast
	} else if answer.IsExhausted && answer.IsExport && pending.isUrgent && !pending.hasGrant {
		r.refusedOrderSentAt = max(r.refusedOrderSentAt, pending.sentAt)
	}
	if answer.IsComplete && len(r.spans) == 0 {
		r.waiters.recordExhaustion(pending.sentAt)
	}
	if answer.IsSuspended {
		// A further order inside the site would be no faster.
		r.localRetryAt = r.host.Now() + RequestTimeout
	}
	pending.applyResult(answer)
	if pending.sparesPins = pending.sparesPins || answer.SparesPins; pending.sparesPins || !answer.Grant.IsEmpty() {
		r.exhaustedAt = env.DistantPast
	} else if pending.isLastResort && pending.unsettledCount == 0 && !pending.hasGrant {
		r.exhaustedAt = r.host.Now()
	}
	if !wasPending && answer.ExportCount > 0 && pending.exportCount > 0 && r.host.Now() < pending.sentAt+exportTimeout {
		// The order has had the timeout of a grant, although it needs that of an export.
		pending.state = awaitsExports
	}
	if wasPending && pending.countAwaited() == 0 {
		r.budget.recordTimelyAnswer()
		r.hasSilentDonors = false
		if r.endOrder(pending); !pending.hasGrant && pending.isLocal && answer.IsExhausted {
			// The other sites may have space, so the next order to them must not wait.
			r.localRetryAt = r.host.Now() + orderQueueTimeout
		} else if !pending.hasGrant {
			r.delayRetry(pending, answer.IsExhausted)
		}
	}
	pending.isQueued = pending.isQueued || answer.IsExhausted
	r.reconcileSpace()
	return nil
}

// handleDecline treats a matchmaker that has not tried to fill declined like a silent one. One that is
// leaving does so until its process ends, and the epoch without it may arrive later than the deadline.
func (r *requester) handleDecline(declined *sentOrder) {
	r.host.Counters.Increment("refill.requests_declined")
	declined.unsettledCount = 0
	r.endOrder(declined)
	r.delayRetry(declined, false)
	r.topology.matchmakerLinks.setState(declined.matchmaker, linkSilent)
	r.reconcileSpace()
}

// reopenOrder relies on count addresses of a queued order as on those of a new one.
func (r *requester) reopenOrder(queued *sentOrder, count int) {
	queued.state, queued.sentAt, queued.unsettledCount = awaitsAllParts, r.host.Now(), count
	r.urgentRetryAt = 0
	if !slices.Contains(r.orders, queued) {
		r.orders = append(r.orders, queued)
	}
}

func (r *requester) recordFirstResult(pending *sentOrder) {
	pending.isAnswered = true
	pending.roundTrip = r.host.Now() - pending.sentAt
	if pending.roundTrip < minHedgeTimeout && pending.matchmaker != r.topology.self {
		// The earlier timeouts were those of paused hosts, and not of an overload.
		r.budget.recordTimelyAnswer()
	}
}

// countAwaited returns the count that the host relies on.
func (p *sentOrder) countAwaited() int {
	return [...]int{awaitsAllParts: p.unsettledCount, awaitsExports: p.exportCount, hasEnded: 0}[p.state]
}

// awaitsGrant reports whether the host relies on a part that needs no quorum write.
func (p *sentOrder) awaitsGrant() bool { return p.countAwaited() > p.exportCount }

func (p *sentOrder) applyResult(answer result) {
	p.unsettledCount = max(0, p.unsettledCount-answer.SettledCount)
	if p.exportCount += answer.ExportCount; answer.IsExport {
		p.exportCount = max(0, p.exportCount-answer.SettledCount)
	}
	p.exportCount = min(p.exportCount, p.unsettledCount)
}

func (r *requester) endOrder(ended *sentOrder) {
	ended.state = hasEnded
	if !ended.hasGrant {
		r.probe.removeResponder(ended.matchmaker)
		if r.failureCount++; r.failureCount >= maxFailureCount {
			r.awaitEvent()
		}
	}
}

// delayRetry follows a refusal. The delay doubles with each failure.
func (r *requester) delayRetry(refused *sentOrder, isExhausted bool) {
	now := r.host.Now()
	r.refusedBy = refused.matchmaker
	delay := r.host.AddJitter(refusalBackoff.ComputeDelay(r.failureCount-1) - refusalBackoff.Initial)
	r.delayOrders(4 * delay)
	switch {
	case r.isLastResort && !refused.isLastResort:
		// A last resort can take addresses that the refused order could not.
	case isExhausted && refused.isUrgent:
		r.urgentRetryAt = now + orderQueueTimeout*3/4
	case refused.isUrgent:
		r.urgentRetryAt = max(r.urgentRetryAt, now+min(delay, orderQueueTimeout/8))
	}
	if isExhausted {
		r.awaitEvent()
	}
}

func (r *requester) awaitEvent() {
	r.delayOrders(r.host.AddJitter(idleRetryDelay))
	r.needsEvent = true
}
