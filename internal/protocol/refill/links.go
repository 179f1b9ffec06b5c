package refill

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// linkCount is the number of matchmakers that a host reports to.
	linkCount      = 2
	reportInterval = 100 * time.Millisecond
	// maxRepeatCount limits the repetitions of a first report, whose delay doubles each time.
	maxRepeatCount = 6
)

type linkState uint8

const (
	// linkHealthy includes a matchmaker that has not been dialed yet.
	linkHealthy linkState = iota
	// linkSilent means that an order has timed out, and no message has followed.
	linkSilent
	// linkFailed means that the matchmaker is unreachable.
	linkFailed
)

// matchmakerLinks keeps the host's standing links, and reports its inventory over them.
type matchmakerLinks struct {
	host     *transfer.Host
	self     hostid.Node
	election election
	states   map[hostid.Node]linkState
	// totals are the latest from each matchmaker of the election.
	totals map[hostid.Node]siteTotals
	// selected are the matchmakers that the host reports to, in order of preference.
	selected []hostid.Node
	reporter *publisher
	// unconfirmed are the selected matchmakers that have sent no totals since the host's
	// first report. One that had not yet joined the cluster has dropped it.
	unconfirmed []hostid.Node
	repeatTask  *env.Task
	repeatCount int
}

func newMatchmakerLinks(host *transfer.Host, self hostid.Node, buildInventory func() inventory) *matchmakerLinks {
	l := &matchmakerLinks{host: host, self: self, states: make(map[hostid.Node]linkState), totals: make(map[hostid.Node]siteTotals)}
	l.reporter = newPublisher(host, reportInterval, func() []inventory { return []inventory{buildInventory()} }, func(current []inventory) {
		for _, node := range l.selected {
			l.sendReport(node, current[0])
		}
	})
	l.repeatTask = env.NewTask(host, l.repeatFirstReports)
	return l
}

// canMatchWith reports whether the host can exchange orders with node without a dial.
func canMatchWith(host *transfer.Host, self, node hostid.Node) bool {
	_, isLinked := host.Network.FindLinkedPeer(node)
	return node == self || isLinked
}

func (l *matchmakerLinks) sendReport(node hostid.Node, current inventory) {
	if canMatchWith(l.host, l.self, node) {
		l.host.Network.Send(node, messaging.KindInventoryReport, newReport(scopeHost, current))
	}
}

func (l *matchmakerLinks) sendFirstReport(node hostid.Node) {
	l.sendReport(node, l.reporter.buildForOne()[0])
	if !slices.Contains(l.unconfirmed, node) {
		l.unconfirmed = append(l.unconfirmed, node)
	}
	l.repeatCount = 0
	l.repeatTask.Reschedule(siteTotalsInterval)
}

func (l *matchmakerLinks) repeatFirstReports() {
	l.unconfirmed = slices.DeleteFunc(l.unconfirmed, func(node hostid.Node) bool { return !slices.Contains(l.selected, node) })
	for _, node := range l.unconfirmed {
		l.sendReport(node, l.reporter.buildForOne()[0])
	}
	if l.repeatCount++; len(l.unconfirmed) > 0 && l.repeatCount < maxRepeatCount {
		l.repeatTask.Reschedule(siteTotalsInterval << l.repeatCount)
	}
}

// handleTotals follows each message of totals from node.
func (l *matchmakerLinks) handleTotals(node hostid.Node, sites siteTotals) {
	l.totals[node] = sites
	l.unconfirmed = slices.DeleteFunc(l.unconfirmed, func(other hostid.Node) bool { return other == node })
	l.setState(node, linkHealthy)
}

// findCurrentTotals returns the totals of the first selected matchmaker with a link, or nil. No other matchmaker sends updates.
func (l *matchmakerLinks) findCurrentTotals() siteTotals {
	for _, node := range l.selected {
		if sites := l.totals[node]; sites != nil && canMatchWith(l.host, l.self, node) {
			return sites
		}
	}
	return nil
}

// updateElection reports whether the member tables or the host's domain have changed.
func (l *matchmakerLinks) updateElection() bool {
	if l.election.domain == l.host.Member.Self().Domain && slices.Equal(l.election.epochs, l.host.State.Epochs()) {
		return false
	}
	l.election = holdElection(l.host, l.self)
	maps.DeleteFunc(l.states, func(node hostid.Node, _ linkState) bool { return !slices.Contains(l.election.matchmakers, node) })
	maps.DeleteFunc(l.totals, func(node hostid.Node, _ siteTotals) bool { return !slices.Contains(l.election.matchmakers, node) })
	l.selectLinks()
	return true
}

// selectLinks follows the election's order until linkCount matchmakers are
// healthy. It keeps the first linkCount in any state, so that
// the host returns to them, and as many of the last.
func (l *matchmakerLinks) selectLinks() {
	previous := l.selected
	l.selected = nil
	healthyCount := 0
	for index, node := range l.election.matchmakers {
		if healthyCount >= linkCount {
			break
		}
		if l.states[node] == linkHealthy {
			healthyCount++
		} else if l.states[node] == linkFailed && index >= linkCount {
			continue
		}
		l.selected = append(l.selected, node)
	}
	if len(l.selected) > 2*linkCount {
		l.selected = slices.Delete(l.selected, linkCount, len(l.selected)-linkCount)
	}
	for _, node := range previous {
		if !slices.Contains(l.selected, node) {
			l.sendReport(node, inventory{})
		}
	}
	for _, node := range l.selected {
		if !slices.Contains(previous, node) {
			l.sendFirstReport(node)
		}
	}
	l.keepLinks()
}

func (l *matchmakerLinks) keepLinks() {
	nodes := slices.Concat(l.selected, l.election.counterparts)
	for _, node := range l.election.matchmakers {
		// Of two matchmakers of one site, the lower node dials.
		if l.election.isElected && l.self < node {
			nodes = append(nodes, node)
		}
	}
	l.host.Network.KeepLinks(nodes)
}

func (l *matchmakerLinks) setState(node hostid.Node, state linkState) {
	if l.states[node] != state && slices.Contains(l.election.matchmakers, node) {
		l.states[node] = state
		l.selectLinks()
	}
}

// handleLinkChange reports whether one of the host's matchmakers has become usable.
func (l *matchmakerLinks) handleLinkChange(node hostid.Node) bool {
	if !slices.Contains(l.selected, node) {
		return false
	}
	if !canMatchWith(l.host, l.self, node) {
		if l.host.Network.IsUnreachable(node) || !l.host.Network.IsResuming() {
			l.setState(node, linkFailed)
		}
		return false
	}
	l.setState(node, linkHealthy)
	l.sendFirstReport(node)
	return true
}

// forgetFailures tries all matchmakers again if too few are usable, as after a cut.
func (l *matchmakerLinks) forgetFailures() {
	if !l.hasHealthyLink() {
		maps.DeleteFunc(l.states, func(node hostid.Node, _ linkState) bool { return !slices.Contains(l.selected, node) })
		l.selectLinks()
	}
}

func (l *matchmakerLinks) hasHealthyLink() bool {
	return slices.ContainsFunc(l.selected, func(node hostid.Node) bool {
		return l.states[node] == linkHealthy && canMatchWith(l.host, l.self, node)
	})
}

// selectMatchmaker returns the first healthy matchmaker with a link, or else a
// random silent one, or else 0.
func (l *matchmakerLinks) selectMatchmaker() (selected hostid.Node, isHealthy bool) {
	silentCount := 0
	for _, node := range l.selected {
		if !canMatchWith(l.host, l.self, node) || (node == l.self && l.host.Network.IsResuming()) {
			continue
		}
		if l.states[node] == linkHealthy {
			return node, true
		}
		if silentCount++; l.host.Random.IntN(silentCount) == 0 {
			selected = node
		}
	}
	return selected, false
}
