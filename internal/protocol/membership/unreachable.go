package membership

import (
	"maps"
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

const (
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
	earliestReport time.Duration
	reportCount    int
}

// unreachableReporter has the hosts that the overlay cannot dial reported to the voters.
type unreachableReporter struct {
	*process
	domains *domainTable

	suspects map[hostid.Node]*suspect
}

func (h *unreachableReporter) pruneSuspects() {
	maps.DeleteFunc(h.suspects, func(node hostid.Node, _ *suspect) bool { return !h.health.IsSuspected(node) })
}

func (h *unreachableReporter) handleReachabilityChange(node hostid.Node) {
	if !h.health.IsSuspected(node) {
		delete(h.suspects, node)
		return
	}
	if h.suspects[node] == nil {
		h.suspects[node] = &suspect{}
	}
	state, now := h.suspects[node], h.environment.Now()
	// Hundreds of joiners dial the same few members, and overload makes their dials fail together.
	if now < state.earliestReport || !h.replica.HasMember(h.self.Node) {
		return
	}
	isReported := false
	for _, newest := range h.replica.Epochs() {
		if h.shouldReport(newest, node) {
			isReported = true
			d := h.domains.getDomain(newest.Domain)
			earliest := max(now, d.notices.earliestReport, d.scheduler.roundExpiry)
			d.notices.reportTask.ScheduleWithin(earliest - now + h.environment.DrawDelay(reportJitter+computeJitterWindow(newest)))
		}
	}
	if isReported {
		state.earliestReport = now + backoff.Policy{Initial: suspectReportDelay, Limit: maxRoundDelay}.ComputeDelay(state.reportCount)
		state.reportCount++
	}
}

// shouldReport reports whether a failed dial to node calls for a round after newest. A remote site with enough
// members of its own watches them itself. A spoke reports to no other site, because its own link may have failed.
func (h *unreachableReporter) shouldReport(newest *epoch.Epoch, node hostid.Node) bool {
	isOwnSite := newest.Site == h.self.Site
	if newest.FindActiveMember(node) != nil {
		return isOwnSite || (newest.HasBorrowedVoters() && h.getLayout().IsHub(h.self.Site))
	}
	index := newest.Voters.Index(node)
	if index < 0 {
		return false
	}
	voterEpoch := h.replica.Epoch(newest.Voters[index].Domain)
	return voterEpoch != nil && voterEpoch.FindActiveMember(node) != nil && (isOwnSite || voterEpoch.Site == h.self.Site)
}
