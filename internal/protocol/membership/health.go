package membership

import (
	"maps"
	"slices"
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

// healthTracker has the hosts that the overlay cannot dial reported to the voters.
type healthTracker struct {
	*process
	domains *domainTable
	storage *storageWatch

	suspects map[hostid.Node]*suspect
	// ignoreFailuresUntil is when the dials that failed with this host's own storage stop counting.
	ignoreFailuresUntil time.Duration
}

func (h *healthTracker) isSuspected(node hostid.Node) bool {
	return !h.storage.hasFailed && h.environment.Now() >= h.ignoreFailuresUntil && h.network.IsUnreachable(node)
}

// listSuspects returns the suspected hosts that are active in newest, sorted.
func (h *healthTracker) listSuspects(newest *epoch.Epoch) []hostid.Node {
	return slices.DeleteFunc(h.network.ListUnreachable(), func(node hostid.Node) bool {
		return !h.isSuspected(node) || findActiveMember(newest, node) == nil
	})
}

func (h *healthTracker) pruneSuspects() {
	maps.DeleteFunc(h.suspects, func(node hostid.Node, _ *suspect) bool { return !h.isSuspected(node) })
}

func (h *healthTracker) handleReachabilityChange(node hostid.Node) {
	if !h.isSuspected(node) {
		delete(h.suspects, node)
		h.domains.endSplit(node)
		return
	}
	h.domains.scheduleSplitPoll(node, false)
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

// shouldReport reports whether a failed dial to node calls for a round after
// newest. A remote site with enough members of its own watches them itself.
func (h *healthTracker) shouldReport(newest *epoch.Epoch, node hostid.Node) bool {
	if findActiveMember(newest, node) != nil {
		return newest.Site == h.self.Site || newest.HasBorrowedVoters()
	}
	index := newest.Voters.Index(node)
	if index < 0 {
		return false
	}
	voterEpoch := h.replica.Epoch(newest.Voters[index].Domain)
	return voterEpoch != nil && findActiveMember(voterEpoch, node) != nil
}
