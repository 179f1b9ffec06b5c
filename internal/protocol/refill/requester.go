package refill

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// maxLocalOrderCount limits the orders to matchmakers that wait for a grant while demand
	// is urgent. maxOrderCount limits all orders to matchmakers, and separately the direct ones.
	maxLocalOrderCount = 2
	maxOrderCount      = 6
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
)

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
	state orderState
	// matchmaker is 0 for a direct request.
	matchmaker hostid.Node
	sentAt     time.Duration
	// roundTrip is the time from sentAt to the matchmaker's first result, or 0 without one.
	roundTrip time.Duration
	// extension is added to the timeout, once, if the host itself has run late.
	extension time.Duration
	// unsettledCount is the count that no result has settled, and exportCount its part that needs a quorum write.
	unsettledCount, exportCount             int
	isUrgent, isLocal, isAnswered, hasGrant bool
	// isLastResort means that the matchmaker was already silent.
	isLastResort bool
	// isQueued means that the matchmaker had no source, and sends a result if it finds one.
	isQueued bool
}

// requester orders what the host lacks, and orders again after a timeout.
type requester struct {
	host   *transfer.Host
	sender *transfer.Sender
	calls  *callTable
	budget *retryBudget
	limit  *syncLimit
	links  *matchmakerLinks
	search *search
	// handleProgress runs after each result.
	handleProgress func()

	// orders are those that may still be filled.
	orders []*sentOrder
	// failureCount counts the orders without a grant since the last one with.
	failureCount int
	// isMatchmakingFailing means that the last order to a matchmaker had no grant.
	isMatchmakingFailing bool
	// hasSilentDonors means that the last order to end was matched, and then timed out.
	hasSilentDonors bool
	// filledOrderSentAt is the highest sentAt of the orders with a grant.
	filledOrderSentAt time.Duration
	// exhaustedUntil allows searches after a matchmaker has found no source.
	exhaustedUntil time.Duration
	// timedOutAt is when an order last timed out.
	timedOutAt time.Duration
	// retryAt delays the orders that are not urgent, and urgentRetryAt the urgent
	// orders to a matchmaker.
	retryAt, urgentRetryAt time.Duration
	// localRetryAt delays the orders that repeat a pending export inside the site.
	localRetryAt time.Duration
	// needsEvent suspends the orders that are not urgent until resumeOrders, or a change of lastFreeCount.
	needsEvent    bool
	lastFreeCount int
}

func newRequester(host *transfer.Host, sender *transfer.Sender, calls *callTable, budget *retryBudget, limit *syncLimit,
	links *matchmakerLinks, finder *search, handleProgress func()) *requester {
	return &requester{host: host, sender: sender, calls: calls, budget: budget, limit: limit, links: links, search: finder, handleProgress: handleProgress, timedOutAt: env.DistantPast}
}

// resumeOrders follows an event that may have made space available.
func (r *requester) resumeOrders() { r.needsEvent = false }

func (r *requester) postponeReserve() {
	r.retryAt, r.needsEvent = r.host.Now()+r.host.AddJitter(reserveRetryDelay), false
}

// requestSpace sends the orders that need requires, if any. It returns the loop
// time at which it must run again. timerDelay is how late this run is.
func (r *requester) requestSpace(need shortage, timerDelay time.Duration) time.Duration {
	r.budget.hasWaiters = need.waiterCount > 0
	r.search.filter.AcceptsPinned = need.longestWait >= r.computePinnedDelay()
	if need.freeCount != r.lastFreeCount {
		r.lastFreeCount = need.freeCount
		r.resumeOrders()
	}
	r.expireOrders(timerDelay)
	r.orders = slices.DeleteFunc(r.orders, r.isLostOrSettled)
	nextAt := env.DistantFuture
	if need.missingCount > 0 {
		nextAt = r.sendDueOrders(need)
	}
	nextAt = min(nextAt, r.runSearch(need))
	for _, pending := range r.orders {
		nextAt = min(nextAt, r.computeExpiry(pending))
	}
	return nextAt
}

// runSearch looks for the donors that no matchmaker knows. It returns the loop time at which it must run again.
func (r *requester) runSearch(need shortage) time.Duration {
	if searchAt := r.computeSearchTime(); r.host.Now() < searchAt {
		return searchAt
	}
	if r.reliesOnMatchmaker() {
		return env.DistantFuture
	}
	hasRecentTimeout := r.host.Now()-r.timedOutAt < 2*RequestTimeout
	if need.waiterCount > 0 {
		return r.search.searchFleet(need.waiterCount, need.longestWait, hasRecentTimeout)
	}
	if need.urgentCount > 0 && r.isMatchmakingFailing && hasRecentTimeout {
		r.search.probeBeforeExhaustion(r.timedOutAt)
	}
	return env.DistantFuture
}

// reliesOnMatchmaker reports whether a search would only add load. In a large site, only an answer
// that there is no source, or the loss of all links to matchmakers, justifies one.
func (r *requester) reliesOnMatchmaker() bool {
	matchmaker, _ := r.links.selectMatchmaker()
	return matchmaker != 0 && r.host.Now() >= r.exhaustedUntil && r.isInLargeSite()
}

func (r *requester) isInLargeSite() bool { return r.search.countSiteMembers() > maxProbedSiteSize }

// computeSearchTime returns the earliest loop time at which the host may probe, dial or flood. A matchmaker that
// has answered an order without settling it has found a source, and a search would only delay that source's grant.
func (r *requester) computeSearchTime() time.Duration {
	searchAt := env.DistantPast
	for _, sent := range r.orders {
		if sent.unsettledCount > 0 {
			searchAt = max(searchAt, sent.sentAt+sent.scaleRoundTrip(searchRoundTripCount))
		}
	}
	return searchAt
}

// computePinnedDelay leaves pinned addresses alone for longer while others are on their way.
func (r *requester) computePinnedDelay() time.Duration {
	if slices.ContainsFunc(r.orders, func(sent *sentOrder) bool { return sent.matchmaker != 0 && sent.isAnswered && sent.exportCount > 0 }) {
		return maxPinnedDelay
	}
	return pinnedDelay
}

func (r *requester) computeExpiry(pending *sentOrder) time.Duration {
	if pending.state == hasEnded {
		return env.DistantFuture
	}
	timeout := max(pending.scaleRoundTrip(retryRoundTripCount), r.budget.computeTimeout(!pending.awaitsGrant()))
	if r.isInLargeSite() {
		timeout = max(timeout, minLargeSiteTimeout)
	}
	return pending.sentAt + timeout + pending.extension
}

// sizeOrder returns the order for what the pending orders that match isCounted do not cover,
// and how many of those wait for a grant. Its Count may be 0.
func (r *requester) sizeOrder(need shortage, isCounted func(*sentOrder) bool) (sized order, localOrderCount int) {
	missingCount, urgentCount, urgentExportCount, orderCount := need.missingCount, need.urgentCount, 0, 0
	for _, pending := range r.orders {
		if pending.state == hasEnded || !isCounted(pending) {
			continue
		}
		orderCount++
		missingCount -= pending.countAwaited()
		// Urgent demand does not wait for an export while the site has reserves.
		if urgentCount -= pending.countAwaited(); !pending.isUrgent {
			urgentCount += pending.exportCount
		} else if r.host.IsEligible() && r.host.Now() >= r.localRetryAt {
			urgentCount += pending.exportCount
			urgentExportCount += pending.exportCount
		}
		if pending.awaitsGrant() {
			localOrderCount++
		}
	}
	canAwaitPendingOrder := urgentCount <= 0 && localOrderCount > 0
	if orderCount >= maxOrderCount || canAwaitPendingOrder {
		return sized, localOrderCount
	}
	if urgentCount > 0 {
		sized.UrgentCount = urgentCount + need.extraUrgentCount
		sized.IsLocal = urgentCount <= urgentExportCount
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
	sized.Recipient, _ = r.host.Owner.DescribeSelf()
	return r.limitOrder(sized, need), localOrderCount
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

// isLostOrSettled treats an ended order as lost if a later one has been filled before its first result.
func (r *requester) isLostOrSettled(sent *sentOrder) bool {
	isOvertaken := !sent.isAnswered && sent.sentAt < r.filledOrderSentAt
	return sent.state == hasEnded && (sent.unsettledCount == 0 || isOvertaken || r.host.Now() >= sent.sentAt+RequestTimeout)
}

// sendDueOrders orders from a matchmaker and, while that fails, also from donors directly.
// While requests wait, neither kind of order replaces the other, because a single donor may have little.
func (r *requester) sendDueOrders(need shortage) time.Duration {
	matchmaker, isHealthy := r.links.selectMatchmaker()
	nextAt := env.DistantFuture
	if (!isHealthy || r.isMatchmakingFailing) && !r.reliesOnMatchmaker() {
		nextAt = r.orderDirectly(need, isHealthy)
	}
	if matchmaker != 0 {
		nextAt = min(nextAt, r.orderFromMatchmaker(need, matchmaker, isHealthy))
	}
	return nextAt
}

// computeSendTime returns the earliest loop time at which sized may be sent.
func (r *requester) computeSendTime(sized order) time.Duration {
	switch {
	case sized.UrgentCount > 0:
		return env.DistantPast
	case sized.Count == 0 || r.needsEvent:
		return env.DistantFuture
	}
	return r.retryAt
}

// orderDirectly divides the required count among as many offers as it takes.
func (r *requester) orderDirectly(need shortage, hasHealthyMatchmaker bool) time.Duration {
	rest, _ := r.sizeOrder(need, func(pending *sentOrder) bool {
		isUnreliable := pending.isLastResort && !pending.isAnswered
		return pending.matchmaker == 0 || (need.waiterCount == 0 && !isUnreliable)
	})
	if sendAt := r.computeSendTime(rest); r.host.Now() < sendAt {
		return sendAt
	}
	if len(r.search.offers) > 0 && !r.allowOrder(rest) {
		return env.DistantFuture
	}
	for range maxPartCount {
		selected, found := r.search.takeOffer(rest)
		if !found {
			if !hasHealthyMatchmaker && r.host.Now() >= r.computeSearchTime() {
				r.search.probeLikelyDonors()
			}
			break
		}
		var part order
		part, rest = rest.splitAtCount(int(cmp.Or(selected.AvailableCount, selected.TotalCount)))
		pending := r.addOrder(0, part)
		if !r.host.IsOwnDomain(selected.Domain) || !r.host.IsEligible() {
			pending.exportCount = part.Count
		}
		r.search.sendOrder(selected.Node, part, func(answer result) error { return r.handleResult(pending, answer) })
		if rest.RequiredCount == 0 {
			break
		}
	}
	return env.DistantFuture
}

func (r *requester) orderFromMatchmaker(need shortage, matchmaker hostid.Node, isHealthy bool) time.Duration {
	sized, localOrderCount := r.sizeOrder(need, func(pending *sentOrder) bool {
		isSuperseded := pending.isLastResort && !pending.isAnswered && isHealthy
		return (pending.matchmaker != 0 || need.urgentCount <= 0) && !isSuperseded
	})
	sendAt := r.computeSendTime(sized)
	if localOrderCount >= maxLocalOrderCount {
		sendAt = env.DistantFuture
	} else if sized.UrgentCount > 0 {
		sendAt = r.urgentRetryAt
	}
	if r.host.Now() < sendAt {
		return sendAt
	}
	if !r.allowOrder(sized) {
		return env.DistantFuture
	}
	pending := r.addOrder(matchmaker, sized)
	pending.isLastResort = !isHealthy
	if sized.Scope = scopeFleet; r.hasSilentDonors {
		sized.MaxPartSize = (sized.Count + spreadCount - 1) / spreadCount
	}
	r.calls.sendOrder(matchmaker, sized, func(answer result) error { return r.handleResult(pending, answer) })
	return env.DistantFuture
}

func (r *requester) allowOrder(sized order) bool {
	isAllowed := r.limit.allowOrder(sized.Count)
	if r.limit.hasRecentSync() && sized.UrgentCount >= minRepeatCount {
		// The peers' silence says little if the order of a burst has waited for the local disk.
		r.search.timeouts.delayedAt = r.host.Now()
	}
	return isAllowed
}

func (r *requester) addOrder(matchmaker hostid.Node, sized order) *sentOrder {
	r.host.Counters.Increment("refill.requests_sent")
	r.limit.recordOrder(sized.Count)
	pending := &sentOrder{matchmaker: matchmaker, sentAt: r.host.Now(), unsettledCount: sized.Count, isUrgent: sized.UrgentCount > 0, isLocal: sized.IsLocal}
	r.orders = append(r.orders, pending)
	return pending
}

// expireOrders stops relying on the parts whose timeout has passed. A late grant still counts.
func (r *requester) expireOrders(timerDelay time.Duration) {
	for _, pending := range r.orders {
		overdue := r.host.Now() - r.computeExpiry(pending)
		if overdue < 0 {
			continue
		}
		// A result that has arrived in time may wait for the processor as long as the timer has.
		if timerDelay >= time.Millisecond && pending.extension == 0 {
			pending.extension = overdue + min(timerDelay, probeInterval)
			continue
		}
		r.host.Counters.Increment("refill.requests_timed_out")
		r.timedOutAt = r.host.Now()
		if pending.awaitsGrant() {
			r.budget.recordTimeout(pending.isAnswered)
			r.hasSilentDonors = pending.isAnswered
		}
		if !pending.isAnswered {
			r.links.setState(pending.matchmaker, linkSilent)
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
	}
	r.links.setState(pending.matchmaker, linkHealthy)
	continuesDirectExport := pending.matchmaker == 0 && pending.exportCount > 0
	wasPending, isExport := pending.state != hasEnded, answer.IsExport || continuesDirectExport
	if !answer.Grant.IsEmpty() {
		r.host.Counters.Increment("refill.grants_received")
		pending.hasGrant, r.failureCount, r.urgentRetryAt = true, 0, 0
		r.isMatchmakingFailing = r.isMatchmakingFailing && pending.matchmaker == 0
		// If a later order has been filled first, this one has only met a paused host.
		isOvertaken := !wasPending && pending.sentAt < r.filledOrderSentAt
		if r.filledOrderSentAt = max(r.filledOrderSentAt, pending.sentAt); !pending.isQueued && !isOvertaken {
			r.budget.recordGrant(r.host.Now()-pending.sentAt, isExport)
		}
	}
	if answer.IsSuspended {
		// A further order inside the site would be no faster.
		r.localRetryAt = r.host.Now() + RequestTimeout
	}
	pending.applyResult(answer)
	if !wasPending && answer.ExportCount > 0 && pending.exportCount > 0 && r.host.Now() < pending.sentAt+exportTimeout {
		// The order has had the timeout of a grant, although it needs that of an export.
		pending.state, r.isMatchmakingFailing = awaitsExports, false
	}
	switch {
	case wasPending && pending.countAwaited() == 0:
		r.budget.recordTimelyAnswer()
		r.hasSilentDonors = false
		if r.endOrder(pending); !pending.hasGrant && pending.isLocal && answer.IsExhausted {
			// The other sites may have space, so the next order to them must not wait.
			r.localRetryAt = r.host.Now() + orderQueueTimeout
		} else if !pending.hasGrant {
			r.delayRetry(pending.isUrgent, answer.IsExhausted)
		}
	case pending.isQueued:
		// The matchmaker has tried the queued order, and no longer holds it.
		r.urgentRetryAt = 0
	}
	pending.isQueued = pending.isQueued || answer.IsExhausted
	if answer.IsExhausted && !pending.isLocal {
		r.exhaustedUntil = r.host.Now() + RequestTimeout
	}
	r.handleProgress()
	return nil
}

func (r *requester) recordFirstResult(pending *sentOrder) {
	pending.isAnswered = true
	roundTrip := r.host.Now() - pending.sentAt
	if roundTrip < minOrderTimeout {
		// The earlier timeouts were those of paused hosts, and not of an overload.
		r.budget.recordTimelyAnswer()
	}
	if pending.matchmaker != 0 {
		pending.roundTrip = roundTrip
	}
}

// scaleRoundTrip returns the duration of count round trips to the matchmaker, up to exportTimeout.
func (p *sentOrder) scaleRoundTrip(count int) time.Duration {
	return min(time.Duration(count)*p.roundTrip, exportTimeout)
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
		r.isMatchmakingFailing = r.isMatchmakingFailing || ended.matchmaker != 0
		if r.failureCount++; r.failureCount >= maxFailureCount {
			r.awaitEvent()
		}
	}
}

// delayRetry follows a refusal. The delay doubles with each failure.
func (r *requester) delayRetry(wasUrgent, isExhausted bool) {
	now := r.host.Now()
	delay := r.host.AddJitter(time.Millisecond<<min(r.failureCount-1, maxFailureCount) - time.Millisecond)
	r.retryAt, r.urgentRetryAt = max(r.retryAt, now+4*delay), max(r.urgentRetryAt, now+min(delay, orderQueueTimeout/8))
	if isExhausted && wasUrgent {
		r.urgentRetryAt = now + orderQueueTimeout*3/4
	}
	if isExhausted {
		r.awaitEvent()
	}
}

func (r *requester) awaitEvent() {
	r.retryAt, r.needsEvent = max(r.retryAt, r.host.Now()+r.host.AddJitter(idleRetryDelay)), true
}
