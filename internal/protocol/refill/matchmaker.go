package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// orderQueueTimeout is how long an urgent order without a source waits for one.
	orderQueueTimeout = 400 * time.Millisecond
)

// matchmaker splits orders among the sources that report to it. Every host is one,
// but only the elected hosts are reported to.
type matchmaker struct {
	host     *transfer.Host
	calls    *callTable
	sources  *sourceTables
	exchange *totalsExchange
	sender   *transfer.Sender
	local    *donor
	balancer *balancer
	// queue holds at most one order per recipient, oldest first.
	queue []queuedOrder
}

type queuedOrder struct {
	order
	reply     func(result)
	expiresAt time.Duration
}

func newMatchmaker(host *transfer.Host, self hostid.Node, sender *transfer.Sender, calls *callTable, local *donor) *matchmaker {
	m := &matchmaker{host: host, sender: sender, local: local, calls: calls, sources: newSourceTables(host)}
	m.exchange = newTotalsExchange(host, self, m.sources, sender.CanExport)
	m.balancer = newBalancer(host, sender, m.sources, m.forwardOrder)
	return m
}

func (m *matchmaker) setElection(current election) {
	m.exchange.setElection(current)
	m.balancer.election = current
}

func (m *matchmaker) handleLinkChange(node hostid.Node) {
	m.exchange.handleLinkChange(node)
}

func (m *matchmaker) storeInventory(described scope, from hostid.Node, current inventory) {
	if m.exchange.storeInventory(described, from, current) {
		m.balancer.scheduleRun()
	}
	if current.AvailableCount > 0 {
		m.matchQueuedOrders()
	}
	m.exchange.publishTotals()
}

func (m *matchmaker) handleOrder(received order, reply func(result)) {
	if received.Scope == scopeFleet && m.host.Network.IsResuming() {
		// Its tables are outdated and its machine is busy. The timeout leads to another matchmaker.
		return
	}
	switch received.Scope {
	case scopeGroup:
		m.matchAndAnswer(received, m.exchange.group.attachInventory(reply))
	case scopeSite:
		if reply = m.exchange.site.attachInventory(reply); m.canMatchFor(received.Recipient) {
			m.matchAndAnswer(received, reply)
		} else {
			reply(result{SettledCount: received.Count})
		}
	default:
		m.queueOrder(m.matchAndAnswer(received, reply), reply)
	}
	m.exchange.publishTotals()
}

// matchAndAnswer returns the part of received that has no source.
func (m *matchmaker) matchAndAnswer(received order, reply func(result)) order {
	rest, answer := m.matchOrder(received, reply)
	answer.SettledCount, answer.IsExhausted = rest.Count, rest.Count == received.Count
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
	table, sentAt, isAnswered := m.sources.getTable(selected.scope), m.host.Now(), false
	debitCount := sent.Count
	if selected.scope != scopeHost {
		debitCount *= linkCount
	}
	selected.inventory, selected.orderedAt = selected.subtractAvailable(debitCount), min(selected.orderedAt, sentAt)
	sent.Scope = selected.scope
	m.calls.sendOrder(selected.node, sent, func(answer result) error {
		current, err := decodeInventory(answer.Counts, answer.Classes)
		if err != nil {
			return err
		}
		if !isAnswered {
			isAnswered, table.latency = true, averageLatency(table.latency, m.host.Now()-sentAt)
		}
		if answer.hasProgress() {
			// One outdated total does not show that there is no source.
			err = handle(result{
				SettledCount: answer.SettledCount, ExportCount: answer.ExportCount, IsExport: answer.IsExport || sent.Scope == scopeSite,
				IsSuspended: answer.IsSuspended, Donor: answer.Donor, Grant: answer.Grant,
			})
		}
		if table.findSource(selected.node) != nil {
			m.storeInventory(sent.Scope, selected.node, current)
		}
		return err
	})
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

func (m *matchmaker) matchQueuedOrders() {
	now := m.host.Now()
	for len(m.queue) > 0 {
		if oldest := m.queue[0]; oldest.Count > 0 && now < oldest.expiresAt {
			if rest, _ := m.matchOrder(oldest.order, oldest.reply); rest.Count == oldest.Count {
				return
			}
			m.host.Counters.Increment("refill.queued_orders_matched")
		}
		m.queue = m.queue[1:]
	}
}
