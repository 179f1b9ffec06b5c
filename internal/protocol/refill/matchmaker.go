package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// orderQueueTimeout is how long an urgent order without a source waits for one.
	orderQueueTimeout = 400 * time.Millisecond
)

// matchmaker splits orders among its sources. Every host is one, but only the elected hosts are reported to.
type matchmaker struct {
	host    *transfer.Host
	calls   *callTable
	sources *sourceTables
	sender  *transfer.Sender
	local   *donor
	search  *search
	exports *exportTracker
	// timeouts says when a peer was last heard from.
	timeouts *Timeouts
	// handleChange runs after a result or an order has changed a source to the given inventory.
	handleChange func(inventory)
	// buildSiteTotals is that of the totalsExchange.
	buildSiteTotals func() siteTotals
	// queue holds at most one order per recipient, oldest first.
	queue []queuedOrder
}

type queuedOrder struct {
	order
	reply     func(result)
	expiresAt time.Duration
}

func newMatchmaker(shared *topology, calls *callTable, local *donor, handleChange func(inventory)) *matchmaker {
	m := &matchmaker{host: local.host, sender: local.sender, local: local, calls: calls, sources: newSourceTables(local.host)}
	m.handleChange = func(current inventory) {
		if current.canGive() {
			m.matchQueuedOrders()
		}
		handleChange(current)
	}
	m.exports = newExportTracker(m.host, func() {
		if m.exports.isPublished {
			handleChange(inventory{})
		}
	})
	m.search = newSearch(shared, m)
	return m
}

// handleLocalOrder handles an order of this host. As with a message, handle runs in a later event.
func (m *matchmaker) handleLocalOrder(received order, handle func(result) error) {
	m.handleOrder(received, func(answer result) {
		m.host.Post(func() {
			if err := handle(answer); err != nil {
				m.host.Logger.Warn("malformed grant dropped", "donor", answer.Donor, "reason", err)
			}
		})
	})
}

func (m *matchmaker) handleOrder(received order, reply func(result)) {
	m.local.demand.recordOrder(received)
	switch {
	case received.Count == 0:
		reply(result{})
		if received.HasWaiters {
			m.search.floodProbe(received)
		}
	case !m.canMatchFor(received.Recipient):
		// Only other sites can fill the order. Its rest is not exhausted, because another matchmaker may be able to export.
		rest, answer := m.matchOrder(received, reply)
		answer.SettledCount = rest.Count
		reply(answer)
	case received.Scope == scopeFleet:
		if received.HasWaiters && received.MaxPartSize > 0 {
			m.search.checkSources()
		}
		rest := m.matchAndAnswer(received, reply)
		m.queueOrder(rest, reply)
		if rest.Count == received.Count {
			m.search.runRound(received)
		}
	default:
		m.matchAndAnswer(received, reply)
	}
	m.handleChange(inventory{})
}

// matchAndAnswer returns the part of received that has no source.
func (m *matchmaker) matchAndAnswer(received order, reply func(result)) order {
	rest, answer := m.matchOrder(received, reply)
	answer.SettledCount, answer.IsExhausted = rest.Count, rest.Count == received.Count
	answer.IsComplete = answer.IsExhausted && received.IsLastResort && m.search.countMissingHosts() <= 0
	reply(answer)
	if rest.Count < received.Count {
		// The recipient orders again as soon as the other parts are settled.
		rest.UrgentCount = 0
	}
	return rest
}

// forwardOrder passes on every result that has progress.
func (m *matchmaker) forwardOrder(selected *source, sent order, handle func(result) error) {
	m.host.Counters.Increment("refill.orders_forwarded")
	table, sentAt, isAnswered, isForeign := selected.table, m.host.Now(), false, selected.isForeign()
	switch sent.Scope = selected.scope; sent.Scope {
	case scopeHost:
		selected.inventory = selected.subtractAvailable(sent.Count)
	case scopeGroup, scopeSite:
		selected.inventory = selected.subtractAvailable(sent.Count * linkCount)
	}
	selected.orderedAt = min(selected.orderedAt, sentAt)
	recordResult := func(result) {}
	if isForeign && sent.Count > 0 && sent.Scope != scopeFleet && !sent.IsLastResort {
		recordResult = m.exports.trackOrder(sent.Count)
	}
	m.calls.sendOrder(selected.node, sent, func(answer result) error {
		current, err := answer.decodeInventory()
		if err != nil {
			return err
		}
		if !isAnswered {
			isAnswered, table.latency = true, averageLatency(table.latency, m.host.Now()-sentAt)
		}
		if answer.isFinal {
			answer.SettledCount = sent.Count
		}
		if recordResult(answer); answer.hasProgress() {
			err = handle(result{
				SettledCount: answer.SettledCount, ExportCount: answer.ExportCount, IsExport: answer.IsExport || isForeign,
				ReopenedCount: answer.ReopenedCount, IsSuspended: answer.IsSuspended, Donor: answer.Donor, Grant: answer.Grant,
				// One outdated total does not show that there is no source. Only a parent knows that.
				IsExhausted: answer.IsExhausted && sent.Scope == scopeFleet,
				IsComplete:  answer.IsComplete && sent.Scope == scopeFleet,
				SparesPins:  answer.SparesPins,
			})
		}
		if selected.orderedAt = env.DistantFuture; sent.Scope != scopeFleet {
			selected.storeAnswer(current)
			m.handleChange(current)
		}
		return err
	})
}

// findQueuedOrder returns the most pressing order that waits for a source.
func (m *matchmaker) findQueuedOrder() (selected order, found bool) {
	for _, queued := range m.queue {
		isMorePressing := !selected.IsLastResort && (!selected.HasWaiters || queued.IsLastResort)
		if queued.Count > 0 && !queued.IsLocal && m.host.Now() < queued.expiresAt && isMorePressing {
			selected, found = queued.order, true
		}
	}
	return selected, found
}

// queueOrder replaces the recipient's queued order with the urgent part of rest.
func (m *matchmaker) queueOrder(rest order, reply func(result)) {
	now := m.host.Now()
	m.queue = slices.DeleteFunc(m.queue, func(queued queuedOrder) bool { return queued.expiresAt <= now })
	rest.Count = rest.UrgentCount
	added := queuedOrder{rest, reply, now + orderQueueTimeout}
	if index := slices.IndexFunc(m.queue, func(queued queuedOrder) bool { return queued.Recipient.ID == rest.Recipient.ID }); index >= 0 {
		m.queue[index] = added
	} else if rest.Count > 0 {
		m.queue = append(m.queue, added)
	}
}

// matchQueuedOrders stops at the first order without a source, apart from those that accept more addresses.
func (m *matchmaker) matchQueuedOrders() {
	now, queue, isExhausted := m.host.Now(), m.queue, false
	m.queue = nil
	for _, queued := range queue {
		if queued.Count == 0 || now >= queued.expiresAt {
			continue
		}
		if !isExhausted || queued.IsLastResort {
			if rest, answer := m.matchOrder(queued.order, queued.reply); rest.Count < queued.Count {
				// Otherwise the recipient would order the same count again, and take it from other waiting hosts.
				answer.ReopenedCount = queued.Count - rest.Count
				queued.reply(answer)
				m.host.Counters.Increment("refill.queued_orders_matched")
				continue
			}
		}
		m.queue, isExhausted = append(m.queue, queued), true
	}
}
