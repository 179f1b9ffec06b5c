package refill

import (
	"cmp"
	"fmt"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

// scope names a set of hosts: those that a report describes, or that may fill an order.
type scope uint8

const (
	scopeHost scope = iota
	// scopeGroup is the hosts that report to one matchmaker.
	scopeGroup
	scopeSite
	scopeFleet
	// scopeChild is a group in a report to a parent. An order to that group has scopeGroup.
	scopeChild
)

// report tells a matchmaker the sender's inventory. One without hosts withdraws it.
type report struct {
	Scope    scope           `cbor:"1,keyasint,omitempty"`
	Counts   inventoryCounts `cbor:"2,keyasint"`
	Classes  sizeClasses     `cbor:"3,keyasint,omitzero"`
	Fallback fallbackCounts  `cbor:"4,keyasint,omitzero"`
	// NeedsTotals means that the sender has none from the receiver.
	NeedsTotals bool `cbor:"5,keyasint,omitempty"`
}

// order asks a matchmaker, or with scopeHost a donor, for free addresses. With a Count of 0
// it is a probe: a donor answers with its inventory, and so does a matchmaker, which with HasWaiters also floods it.
type order struct {
	ID        uint32              `cbor:"1,keyasint,omitempty"`
	Recipient ownership.Recipient `cbor:"2,keyasint"`
	Count     int                 `cbor:"3,keyasint,omitempty"`
	// UrgentCount is the part of Count that justifies taking reserves.
	UrgentCount int   `cbor:"4,keyasint,omitempty"`
	Scope       scope `cbor:"5,keyasint,omitempty"`
	// MaxPartSize, if positive, spreads the order over several donors, because some are paused.
	MaxPartSize int `cbor:"6,keyasint,omitempty"`
	// RequiredCount is the part of Count that justifies CIDRs of any size. It includes UrgentCount.
	RequiredCount int `cbor:"7,keyasint,omitempty"`
	// MinClass is the smallest size class that may fill the rest of Count.
	MinClass int `cbor:"8,keyasint,omitempty"`
	// IsLocal keeps the order inside the site, because pending exports already cover it.
	IsLocal bool `cbor:"9,keyasint,omitempty"`
	// HasWaiters means that a request waits for the order.
	HasWaiters bool `cbor:"10,keyasint,omitempty"`
	// IsLastResort lets UrgentCount take pinned and withheld addresses, if there are no others.
	IsLastResort bool `cbor:"11,keyasint,omitempty"`
	// Spans, if not empty, hold the addresses that the recipient accepts.
	Spans []block.Span `cbor:"12,keyasint,omitempty"`
	// SamplingPeriod n is positive in a flooded probe, and asks a random one in n hosts to answer.
	SamplingPeriod uint32 `cbor:"13,keyasint,omitempty"`
	// SparesPins limits a last resort to withheld addresses, because another site may still send others.
	SparesPins bool `cbor:"14,keyasint,omitempty"`
	// IsReplacement means that most of the recipient's free addresses are deferred or pinned, so its site's mean overstates them.
	IsReplacement bool `cbor:"15,keyasint,omitempty"`
	// IsRebalancing means that no host lacks the addresses, so only a site's surplus may fill the order.
	IsRebalancing bool `cbor:"20,keyasint,omitempty"`
	// IsExhaustive lets UrgentCount take what an idle donor withholds, because further orders would take that too, but late.
	IsExhaustive bool `cbor:"21,keyasint,omitempty"`
}

// splitAtCount returns the first count addresses of the order, the urgent and required ones first, and the rest.
func (o order) splitAtCount(count int) (part, rest order) {
	part, rest = o, o
	part.Count, part.UrgentCount = min(count, o.Count), min(count, o.UrgentCount)
	rest.Count, rest.UrgentCount = o.Count-part.Count, o.UrgentCount-part.UrgentCount
	part.RequiredCount = min(count, o.RequiredCount)
	rest.RequiredCount = o.RequiredCount - part.RequiredCount
	return part, rest
}

// result answers a part of an order. A matchmaker sends one at once, to show that it runs.
type result struct {
	ID uint32 `cbor:"1,keyasint,omitempty"`
	// SettledCount is the part of the order that needs no further result.
	SettledCount int `cbor:"2,keyasint,omitempty"`
	// ExportCount is the part of the order that from now on waits for an export, and
	// IsExport marks the results for that part.
	ExportCount int  `cbor:"3,keyasint,omitempty"`
	IsExport    bool `cbor:"8,keyasint,omitempty"`
	// IsSuspended means that the recipient needs exports from its own site too.
	IsSuspended bool `cbor:"10,keyasint,omitempty"`
	// IsExhausted means that the matchmaker knows no source for any part.
	IsExhausted bool           `cbor:"4,keyasint,omitempty"`
	Donor       hostid.Node    `cbor:"5,keyasint,omitempty"`
	Grant       transfer.Grant `cbor:"6,keyasint,omitzero"`
	// Counts, Classes and Fallback are the sender's inventory, for the scope of the order.
	Counts   inventoryCounts `cbor:"7,keyasint,omitzero"`
	Classes  sizeClasses     `cbor:"9,keyasint,omitzero"`
	Fallback fallbackCounts  `cbor:"11,keyasint,omitzero"`
	// ReopenedCount is the part of an exhausted order that has found a source, and needs further results.
	ReopenedCount int `cbor:"12,keyasint,omitempty"`
	// IsComplete adds to IsExhausted that the order was a last resort, and that every active host reports.
	IsComplete bool `cbor:"13,keyasint,omitempty"`
	// SparesPins means that a matchmaker has set that field of the order.
	SparesPins bool `cbor:"14,keyasint,omitempty"`
	// isFinal marks a spaceReply, which settles all of its order.
	isFinal bool
}

func (r result) withInventory(current inventory) result {
	r.Counts, r.Classes, r.Fallback = current.encodeCounts(), current.sizeClasses, current.fallbackCounts
	return r
}

func (r result) decodeInventory() (inventory, error) {
	return decodeInventory(r.Counts, r.Classes, r.Fallback)
}

// isDecline reports whether r, the first result of an order for count addresses, ends it without a donor or a lack of one.
func (r result) isDecline(count int) bool {
	return r.SettledCount >= count && r.Grant.IsEmpty() && !r.IsExhausted && !r.IsExport && !r.isFinal && r.Donor == 0
}

// hasProgress reports whether r settles, reopens or exports a part of its order, or has a grant.
func (r result) hasProgress() bool {
	return r.SettledCount > 0 || r.ExportCount > 0 || r.ReopenedCount > 0 || !r.Grant.IsEmpty()
}

// registerHandlers registers those of the market's messages.
func (m *market) registerHandlers() {
	registerHandler(m, messaging.KindInventoryReport, m.handleReport)
	registerHandler(m, messaging.KindSpaceTotals, m.handleTotals)
	registerHandler(m, messaging.KindOrder, func(from hostid.Node, received *order) error {
		return m.handleOrder(*received, func(answer result) {
			if received.Scope == scopeHost && !slices.Contains(m.reporter.recipients, from) && !m.donor.mayOffer(*received) {
				// The sender gets no reports, so this result decides whether the host remains its source.
				answer = answer.withInventory(inventory{Domain: m.host.Member.Self().Domain})
			}
			answer.ID = received.ID
			m.host.Network.Send(from, messaging.KindOrderResult, answer)
		})
	})
	registerHandler(m, messaging.KindOrderResult, func(from hostid.Node, received *result) error {
		if err := checkCounts(received.SettledCount, received.ExportCount, received.ReopenedCount); err != nil {
			return err
		}
		m.topology.matchmakerLinks.setState(from, linkHealthy)
		return m.calls.handleResult(from, *received)
	})
	m.registerLegacyHandlers()
}

// registerHandler records each contact with a peer.
func registerHandler[Body any](m *market, kind messaging.Kind, handle func(hostid.Node, *Body) error) {
	messaging.Register(m.host.Network, kind, func(from hostid.Node, body *Body) error {
		if from != m.topology.self {
			m.timeouts.RecordContact()
		}
		return handle(from, body)
	})
}

func (m *market) handleReport(from hostid.Node, received *report) error {
	if received.Scope == scopeFleet || received.Scope > scopeChild {
		return fmt.Errorf("refill: a report has scope %d", received.Scope)
	}
	current, err := decodeInventory(received.Counts, received.Classes, received.Fallback)
	if err == nil {
		m.exchange.storeReport(received.Scope, from, current, received.NeedsTotals)
		m.matchmaker.handleChange(current)
	}
	return err
}

func (m *market) handleTotals(from hostid.Node, received *encodedSiteTotals) error {
	sites := make(siteTotals, len(*received))
	for index, counts := range *received {
		var err error
		if sites[index], err = decodeInventory(counts, sizeClasses{}, fallbackCounts{}); err != nil {
			return err
		}
	}
	if !slices.Contains(m.reporter.recipients, from) && !slices.Contains(m.exchange.parents.recipients, from) {
		// Totals go only to sources, so the sender has missed a withdrawal.
		m.reporter.withdrawReport(from)
		m.exchange.parents.withdrawReport(from)
	}
	if m.exchange.storeParentTotals(from, sites) {
		m.matchmaker.handleChange(inventory{AvailableCount: 1})
	}
	if m.reporter.storeTotals(from, sites) {
		m.demand.sites = sites
		m.retryRequests()
	}
	return nil
}

func (m *market) handleOrder(received order, reply func(result)) error {
	if err := received.checkFields(m.host); err != nil {
		return err
	}
	switch {
	case received.Scope == scopeHost && received.Count == 0:
		m.matchmaker.search.recordProbe(received)
		m.donor.answerProbe(received, func(answer result) {
			reply(answer)
			if received.SamplingPeriod > 0 && len(received.Spans) == 0 && m.topology.role != roleNone {
				m.repeatReports()
			}
		})
	case received.Scope == scopeHost:
		m.serveWaiters()
		m.donor.handleOrder(received, m.reporter, reply)
	case received.Scope == scopeGroup:
		m.matchmaker.handleOrder(received, m.exchange.selectGroupPublisher().attachInventory(reply))
	case received.Scope == scopeSite:
		m.matchmaker.handleOrder(received, m.exchange.site.attachInventory(reply))
	case received.Count == 0 && !m.canAnswerProbe():
		// The sender's matchmakerProbe selects another matchmaker.
	case !m.host.Network.IsResuming():
		// A resuming host has outdated tables and a busy machine. The timeout leads to another matchmaker.
		m.matchmaker.handleOrder(received, reply)
	}
	return nil
}

func (o order) checkFields(host *transfer.Host) error {
	if o.Scope > scopeFleet || o.MinClass < 0 || o.MinClass > maxClass {
		return fmt.Errorf("refill: an order has scope %d and size class %d", o.Scope, o.MinClass)
	}
	return cmp.Or(checkCounts(o.Count, o.UrgentCount, o.Count-o.UrgentCount, o.MaxPartSize, o.RequiredCount), host.CheckSpans(o.Spans))
}

func checkCounts(counts ...int) error {
	if slices.Min(counts) < 0 || slices.Max(counts) > maxInventoryCount {
		// The copy keeps counts on the caller's stack.
		return fmt.Errorf("refill: one of the counts %v is negative or excessive", slices.Clone(counts))
	}
	return nil
}
