package membership

import (
	"maps"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

const (
	// suspicionRetention is how long a failed dial counts. It exceeds the overlay's redial interval.
	suspicionRetention = 15 * time.Second
	// The reports about one host start at suspectReportDelay apart. Those to one
	// domain, from all hosts together, start at domainReportDelay apart.
	suspectReportDelay   = 2 * time.Second
	domainReportDelay    = 500 * time.Millisecond
	maxDomainReportDelay = 8 * time.Second
	reportJitter         = 50 * time.Millisecond
)

// suspect is a host that this host has failed to dial. It may still answer
// polls over other paths, so reports about it back off.
type suspect struct {
	expiry, earliestReport time.Duration
	reportCount            int
}

func (m *Membership) isSuspected(node hostid.Node) bool {
	state := m.suspects[node]
	return state != nil && m.environment.Now() < state.expiry
}

func (m *Membership) pruneSuspects() {
	maps.DeleteFunc(m.suspects, func(node hostid.Node, _ *suspect) bool { return !m.isSuspected(node) })
}

func (m *Membership) handleUnreachable(node hostid.Node) {
	m.scheduleSplitProbe(node, false)
	if !m.isSuspected(node) {
		m.suspects[node] = &suspect{}
	}
	state, now := m.suspects[node], m.environment.Now()
	state.expiry = now + suspicionRetention
	// Hundreds of joiners dial the same few members, and overload makes their dials fail together.
	if now < state.earliestReport || !m.replica.HasMember(m.self.Node) {
		return
	}
	isReported := false
	for _, newest := range m.replica.Epochs() {
		if m.shouldReport(newest, node) {
			isReported = true
			d := m.getDomain(newest.Domain)
			earliest := max(now, d.notices.earliestReport, d.scheduler.roundExpiry)
			d.notices.reportTask.ScheduleWithin(earliest - now + m.drawDelay(reportJitter+computeJitterWindow(newest)))
		}
	}
	if isReported {
		state.earliestReport = now + computeBackoff(suspectReportDelay, state.reportCount, maxRetryDelay)
		state.reportCount++
	}
}

// shouldReport reports whether a failed dial to node calls for a round after
// newest. A remote site with enough members of its own watches them itself.
func (m *Membership) shouldReport(newest *epoch.Epoch, node hostid.Node) bool {
	if findActiveMember(newest, node) != nil {
		return newest.Site == m.self.Site || newest.HasBorrowedVoters()
	}
	index := newest.Voters.Index(node)
	if index < 0 {
		return false
	}
	voterEpoch := m.replica.Epoch(newest.Voters[index].Domain)
	return voterEpoch != nil && findActiveMember(voterEpoch, node) != nil
}

func (d *domain) reportUnreachable() {
	for node := range d.suspects {
		if d.isSuspected(node) && d.shouldReport(d.getNewestEpoch(), node) {
			d.countEvent("unreachable_reported")
			d.broadcastToVoters(d.getNewestEpoch(), d.notices.requestCount, kindNotice, notice{Header: createHeader(d.getNewestEpoch()), NeedsRound: true})
			return
		}
	}
}

// recordRoundRequest notes a poll or any host's request for one. Every poll
// covers all members, so it replaces this host's pending report.
func (d *domain) recordRoundRequest() {
	reports := &d.notices.reportState
	reports.reportTask.Cancel()
	reports.earliestReport = d.environment.Now() + computeBackoff(domainReportDelay, reports.requestCount, maxDomainReportDelay)
	reports.requestCount++
}
