package refill

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill/transfer"
)

// maxRepeatCount limits the repetitions of a first report.
const maxRepeatCount = 6

var repeatBackoff = backoff.Policy{Initial: 200 * time.Millisecond, Limit: 8 * time.Second}

// reporter sends an inventory up the hierarchy, and keeps the totals that come back. The
// inventory is the host's own, or the sum of its matchmaker's sources.
type reporter struct {
	*publisher
	links *linkSet
	scope scope
	// recipients are the linked nodes of links. Only the first gets the CoveredCount.
	recipients []hostid.Node
	// totals holds the latest of each recipient. One that has sent none may have
	// dropped the first report, because it had not yet joined the cluster.
	totals      map[hostid.Node]siteTotals
	repeatTask  *env.Task
	repeatCount int
}

func newReporter(host *transfer.Host, links *linkSet, described scope, timing publishTiming, build func() inventory) *reporter {
	r := &reporter{links: links, scope: described, totals: map[hostid.Node]siteTotals{}}
	r.publisher = newPublisher(host, timing, func() []inventory { return []inventory{build()} }, func(current []inventory) int {
		for _, node := range r.recipients {
			r.sendReport(node, current[0])
		}
		return len(r.recipients)
	})
	r.repeatTask = env.NewTask(host, r.repeatFirstReports)
	return r
}

func (r *reporter) sendReport(node hostid.Node, current inventory) {
	if slices.Index(r.recipients, node) != 0 {
		current.CoveredCount = 0
	}
	sendReport(r.host, node, r.scope, current, r.totals[node] == nil)
}

func sendReport(host *transfer.Host, node hostid.Node, described scope, current inventory, needsTotals bool) {
	host.Counters.Increment("matchmaking.reports_sent")
	host.Network.Send(node, messaging.KindInventoryReport, report{
		described, current.encodeCounts(), current.sizeClasses, current.fallbackCounts, needsTotals,
	})
}

// updateRecipients must follow every change of the links. reconnected, if not 0, may have lost the host's report.
func (r *reporter) updateRecipients(reconnected hostid.Node) {
	previous := r.recipients
	r.recipients = r.links.listLinked()
	maps.DeleteFunc(r.totals, func(node hostid.Node, _ siteTotals) bool { return !slices.Contains(r.recipients, node) })
	for _, node := range previous {
		if !slices.Contains(r.recipients, node) && canMatchWith(r.host, r.links.self, node) {
			r.withdrawReport(node)
		}
	}
	for index, node := range r.recipients {
		previousIndex := slices.Index(previous, node)
		if previousIndex < 0 || node == reconnected || (index == 0) != (previousIndex == 0) {
			r.sendReport(node, r.buildForOne()[0])
			r.repeatCount = 0
			r.repeatTask.Reschedule(repeatBackoff.ComputeDelay(0))
		}
	}
}

func (r *reporter) withdrawReport(node hostid.Node) {
	// Without the hierarchy no host has a parent, and commit 4c224661 drops such a report as malformed.
	if r.scope != scopeChild || r.host.State.Supports(replica.FeatureMatchmakerHierarchy) {
		r.sendReport(node, inventory{})
	}
}

func (r *reporter) repeatFirstReports() {
	r.repeatCount++
	for _, node := range r.recipients {
		if r.totals[node] != nil {
			continue
		}
		r.sendReport(node, r.buildForOne()[0])
		if r.repeatCount < maxRepeatCount {
			r.repeatTask.Reschedule(repeatBackoff.ComputeDelay(r.repeatCount))
		}
	}
}

// storeTotals reports whether node is a recipient. The totals of any other are ignored.
func (r *reporter) storeTotals(node hostid.Node, sites siteTotals) bool {
	if !slices.Contains(r.recipients, node) {
		return false
	}
	r.totals[node] = sites
	r.links.setState(node, linkHealthy)
	return true
}

// findCurrentTotals returns the totals of the first recipient that has sent any, or nil.
func (r *reporter) findCurrentTotals() siteTotals {
	for _, node := range r.recipients {
		if sites := r.totals[node]; sites != nil {
			return sites
		}
	}
	return nil
}
