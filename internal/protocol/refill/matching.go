package refill

import (
	"time"

	"ringlet/internal/protocol/ownership"
)

const (
	// maxPartCount limits the sources of an order without an urgent count, and
	// maxUrgentSourceCount those of one attempt to cover an urgent count.
	maxPartCount         = 8
	maxUrgentSourceCount = 16
	// maxTotalPartCount limits the sources of all attempts together.
	maxTotalPartCount = 2 * maxUrgentSourceCount
	// sufficientCount ends the matching of an order that is not urgent. Its recipient orders again if it needs more.
	sufficientCount = maxReserve / 2
)

// matching is one order on one matchmaker.
type matching struct {
	*matchmaker
	reply     func(result)
	partCount int
	// isLastResort is that of the order. Only the parts that find no other address have it.
	isLastResort bool
	// sparesPins is that of the order.
	sparesPins bool
	// excluded holds the recipient, and the sources that have refused a part.
	excluded []*source
	// retriesUntil is when the recipient has stopped relying on the order, at the latest.
	retriesUntil time.Duration
}

// matchOrder forwards parts of received until they cover its required count and either half of
// its count or sufficientCount. It returns the rest, and the result that announces the exports.
func (m *matchmaker) matchOrder(received order, reply func(result)) (rest order, exports result) {
	current := &matching{
		matchmaker: m, reply: reply, isLastResort: received.IsLastResort && !received.IsLocal, sparesPins: received.SparesPins,
		excluded: []*source{m.sources.hosts.findSource(received.Recipient.ID.Node)}, retriesUntil: m.host.Now() + exportTimeout,
	}
	return current.forwardParts(received)
}

func (m *matching) forwardParts(requested order) (rest order, exports result) {
	rest = requested
	for index := range min(maxUrgentSourceCount, maxTotalPartCount-m.partCount) {
		isMostlyMatched := requested.Count-rest.Count >= min(rest.Count, sufficientCount) && requested.MaxPartSize == 0
		if rest.Count == 0 || (rest.UrgentCount == 0 && ((isMostlyMatched && rest.RequiredCount == 0) || index >= maxPartCount)) {
			break
		}
		// The rest of a required count does not justify an export.
		rest.IsLocal = requested.IsLocal || (isMostlyMatched && rest.UrgentCount == 0)
		selected, count, class := m.selectPartSource(rest, requested.Count-rest.Count)
		skipsPins := false
		rest.IsLastResort = m.isLastResort && (selected == nil || selected.scope == scopeFleet)
		if selected == nil && m.isLastResort && rest.UrgentCount > 0 && m.canMatchFor(rest.Recipient) {
			rest.SparesPins = rest.SparesPins || m.awaitsAddresses()
			exports.SparesPins = rest.SparesPins
			selected, count = m.sources.drawInScope(rest, m.excluded, inventory.countUnpinned)
			if skipsPins = selected != nil && selected.PinnedCount > 0; selected == nil {
				selected, count = m.sources.drawInScope(rest, m.excluded, func(current inventory) int { return current.LastResortCount })
			}
		}
		if selected == nil {
			break
		}
		// Inside the recipient's site, a further order costs too little time to justify an exhaustive one.
		isExhaustive := rest.IsExhaustive && (selected.isForeign() || rest.Scope != scopeFleet || !m.host.IsOwnDomain(rest.Recipient.ID.Domain))
		if isExhaustive && count >= selected.AvailableCount {
			withheldCount := min(selected.LastResortCount-selected.AvailableCount, maxWithheldCount*max(selected.HostCount, 1))
			count = max(count, min(selected.AvailableCount+withheldCount, rest.UrgentCount))
		}
		if requested.MaxPartSize > 0 && selected.scope < scopeSite {
			count = min(count, max(requested.MaxPartSize, 1<<class))
		}
		var part order
		part, rest = rest.splitAtCount(count)
		part.SparesPins = part.SparesPins || skipsPins
		if part.IsExhaustive = isExhaustive; selected.scope == scopeHost {
			// A donor whose report is outdated may substitute smaller CIDRs only for urgent demand.
			part.MinClass, part.RequiredCount = class, part.UrgentCount
		}
		if selected.isForeign() {
			exports.ExportCount += part.Count
		}
		if m.isCollected(selected, part) && m.host.IsOwnDomain(part.Recipient.ID.Domain) && m.host.Owner.NeedsExport(part.Recipient) {
			exports.ExportCount, exports.IsSuspended = exports.ExportCount+part.Count, true
		}
		m.forwardPart(selected, part)
		for _, other := range m.sources.sites.sources {
			// All roots of a site offer the same addresses. No result would end the others' debit, so it lasts only for this call.
			if selected.scope == scopeSite && other != selected && other.Domain == selected.Domain {
				defer func(offered inventory) { other.inventory = offered }(other.inventory)
				other.inventory = other.subtractAvailable(part.Count * linkCount)
			}
		}
	}
	rest.IsLastResort, rest.SparesPins, rest.IsLocal = m.isLastResort, requested.SparesPins, requested.IsLocal
	return rest, exports
}

// selectPartSource is sourceTables.selectSource for an order of which matchedCount addresses already have a source.
func (m *matching) selectPartSource(requested order, matchedCount int) (selected *source, count, class int) {
	if requested.IsRebalancing {
		return m.selectSurplus(requested, matchedCount)
	}
	if !m.canMatchFor(requested.Recipient) {
		selected, count = m.sources.selectSite(requested, m.excluded)
		return selected, count, requested.MinClass
	}
	if selected = m.selectOwnStock(requested); selected != nil {
		return selected, requested.UrgentCount, 0
	}
	return m.sources.selectSource(requested, m.excluded)
}

// forwardPart orders from other sources what selected lacks of the urgent count of part.
// That saves a round trip to the recipient, whose machine may be saturated.
func (m *matching) forwardPart(selected *source, part order) {
	m.partCount++
	if selected.scope == scopeFleet {
		// A parent makes the further attempts itself.
		m.forwardOrder(selected, part, func(answer result) error {
			m.reply(answer)
			return nil
		})
		return
	}
	// missingCount is the urgent count that can no longer come, once it is positive.
	missingCount := part.UrgentCount - part.Count
	handleResult := func(answer result) error {
		missingCount += answer.SettledCount - answer.Grant.CountAddresses()
		if count := min(missingCount, answer.SettledCount); count > 0 && m.host.Now() < m.retriesUntil {
			if answer.Grant.IsEmpty() {
				m.excluded = append(m.excluded, selected)
			}
			retry := part
			retry.Count, retry.RequiredCount, retry.UrgentCount = count, count, count
			retry.SparesPins = m.sparesPins
			rest, exports := m.forwardParts(retry)
			if rest.Count == count && answer.Grant.IsEmpty() && part.Scope == scopeFleet {
				// A source that always refuses must not prevent a search. Its count may be that of the recipient.
				m.search.runRound(rest)
			}
			missingCount -= count
			answer.SparesPins = answer.SparesPins || exports.SparesPins
			answer.SettledCount -= count - rest.Count
			if !answer.IsExport {
				answer.ExportCount += exports.ExportCount
			}
		}
		if answer.hasProgress() {
			// A late refusal has no retry, and must not make the recipient take its own pinned address either.
			answer.SparesPins = answer.SparesPins || (m.isLastResort && m.awaitsAddresses())
			m.reply(answer)
		}
		return nil
	}
	if m.isCollected(selected, part) {
		m.collectPart(selected, part, handleResult)
	} else {
		m.forwardOrder(selected, part, handleResult)
	}
}

// canMatchFor reports whether the own site may serve recipient. That is false for another site's host while
// exports stall, because each donor would lock a batch for it.
func (m *matchmaker) canMatchFor(recipient ownership.Recipient) bool {
	return m.host.IsOwnDomain(recipient.ID.Domain) || m.sender.CanGiveTo(recipient)
}

// canCollectFor reports whether recipient needs exports, and this host can take addresses and export them.
// That includes a drained host, since its site may have no other matchmaker.
func (m *matchmaker) canCollectFor(recipient ownership.Recipient) bool {
	return m.host.Owner.NeedsExport(recipient) && m.sender.CanCollect() && m.sender.CanGiveTo(recipient)
}

// isCollected is true for a last resort only if selected may reject a relayed one,
// because a pinned address loses its pin even if its export never starts.
func (m *matchmaker) isCollected(selected *source, part order) bool {
	self := m.host.Member.Self().Node
	if selected.node == self || part.Recipient.ID.Node == self {
		return false
	}
	if part.IsLastResort {
		return mayRejectRelayedRequest(m.host, selected) && m.sender.CanCollect() && m.sender.CanGiveTo(part.Recipient)
	}
	return selected.scope < scopeSite && !selected.isForeign() && m.canCollectFor(part.Recipient)
}

// collectPart orders part for this host, and transfers each grant to the recipient. The
// exports of many donors thereby share quorum writes, and no donor has to dial the voters.
func (m *matchmaker) collectPart(selected *source, part order, handle func(result) error) {
	recipient, isExport := part.Recipient, selected.isForeign() || m.host.Owner.NeedsExport(part.Recipient)
	part.Recipient, _ = m.host.Owner.DescribeSelf()
	m.forwardOrder(selected, part, func(collected result) error {
		if collected.Grant.IsEmpty() || m.sender.AdoptGrant(collected.Grant) != nil {
			return handle(result{SettledCount: collected.SettledCount, IsExport: isExport})
		}
		m.local.transferOffsets(collected.Grant.CollectOffsets(), recipient, collected.SettledCount, isExport, func(answer result) { _ = handle(answer) })
		return nil
	})
}
