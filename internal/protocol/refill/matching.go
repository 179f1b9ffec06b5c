package refill

import "time"

const (
	// maxPartCount limits the sources of an order without an urgent count, and
	// maxUrgentSourceCount those of one attempt to cover an urgent count.
	maxPartCount         = 8
	maxUrgentSourceCount = 16
	// maxTotalPartCount limits the sources of all attempts together.
	maxTotalPartCount = 2 * maxUrgentSourceCount
)

// matching is one order on one matchmaker.
type matching struct {
	*matchmaker
	reply     func(result)
	partCount int
	// retriesUntil is when the recipient has stopped relying on the order, at the latest.
	retriesUntil time.Duration
}

// matchOrder forwards parts of received until they cover its urgent count and half
// of its count. It returns the rest, and the count that has gone to another site.
func (m *matchmaker) matchOrder(received order, reply func(result)) (rest order, exportCount int) {
	current := &matching{matchmaker: m, reply: reply, retriesUntil: m.host.Now() + exportTimeout}
	return current.forwardParts(received)
}

func (m *matching) forwardParts(requested order) (rest order, exportCount int) {
	rest = requested
	for index := range min(maxUrgentSourceCount, maxTotalPartCount-m.partCount) {
		isMostlyMatched := 2*rest.Count <= requested.Count && requested.MaxPartSize == 0
		if rest.Count == 0 || (rest.UrgentCount == 0 && (isMostlyMatched || index >= maxPartCount)) {
			break
		}
		selected, count, class := m.sources.selectSource(rest)
		if selected == nil {
			break
		}
		if requested.MaxPartSize > 0 && selected.scope != scopeSite {
			count = min(count, max(requested.MaxPartSize, 1<<class))
		}
		var part order
		part, rest = rest.splitAtCount(count)
		switch selected.scope {
		case scopeHost:
			// A donor whose report is outdated may substitute smaller CIDRs only for urgent demand.
			part.MinClass, part.RequiredCount = class, part.UrgentCount
		case scopeSite:
			exportCount += part.Count
		}
		m.forwardPart(selected, part)
	}
	return rest, exportCount
}

// forwardPart orders from other sources what selected lacks of the urgent count of part.
// That saves a round trip to the recipient, whose machine may be saturated.
func (m *matching) forwardPart(selected *source, part order) {
	m.partCount++
	// missingCount is the urgent count that can no longer come, once it is positive.
	missingCount := part.UrgentCount - part.Count
	m.forwardOrder(selected, part, func(answer result) error {
		missingCount += answer.SettledCount - answer.Grant.CountAddresses()
		if count := min(missingCount, answer.SettledCount); count > 0 && m.host.Now() < m.retriesUntil {
			retry := part
			retry.Count, retry.RequiredCount, retry.UrgentCount = count, count, count
			rest, exportCount := m.forwardParts(retry)
			missingCount -= count
			answer.SettledCount -= count - rest.Count
			answer.ExportCount += exportCount
		}
		if answer.hasProgress() {
			m.reply(answer)
		}
		return nil
	})
}
