package refill

import (
	"maps"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/refill/transfer"
)

// linkCount is the number of matchmakers that a host reports to, and of the parents of a matchmaker.
const linkCount = 2

type linkState uint8

const (
	// linkHealthy includes a matchmaker that has not been dialed yet.
	linkHealthy linkState = iota
	// linkSilent means that an order has timed out, and no message has followed.
	linkSilent
	// linkFailed means that the matchmaker is unreachable.
	linkFailed
)

// topology says to which hosts this one sends reports and orders. Each market has one.
type topology struct {
	*election
	// matchmakerLinks lead to the host's matchmakers, and parentLinks to those above its own matchmaker.
	matchmakerLinks, parentLinks *linkSet
	// keepLinks applies a change of listKeptLinks.
	keepLinks func()
}

// newTopology calls handleChange after each change of the state of a link.
func newTopology(host *transfer.Host, self hostid.Node, keepLinks, handleChange func()) *topology {
	t := &topology{election: &election{host: host, self: self}, keepLinks: keepLinks}
	newLinkSet := func() *linkSet {
		return &linkSet{host: host, self: self, states: map[hostid.Node]linkState{}, handleChange: func() {
			t.keepLinks()
			handleChange()
		}}
	}
	t.matchmakerLinks, t.parentLinks = newLinkSet(), newLinkSet()
	return t
}

// updateElection reports whether the member tables or the host's domain have changed.
func (t *topology) updateElection() bool {
	if !t.updateRoles() {
		return false
	}
	t.matchmakerLinks.setCandidates(t.matchmakers)
	t.parentLinks.setCandidates(t.parents)
	t.keepLinks()
	return true
}

func (t *topology) listKeptLinks() []hostid.Node {
	nodes := slices.Concat(t.matchmakerLinks.selected, t.parentLinks.selected, t.counterparts)
	for _, node := range t.peers {
		// Of two roots of one site, the lower node dials.
		if t.self < node {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// canMatchWith reports whether the host can exchange orders with node without a dial.
func canMatchWith(host *transfer.Host, self, node hostid.Node) bool {
	_, isLinked := host.Network.FindLinkedPeer(node)
	return node == self || isLinked
}

// linkSet selects the first reachable nodes of a ranking. So each side of a cut finds its own matchmakers.
type linkSet struct {
	host         *transfer.Host
	self         hostid.Node
	handleChange func()

	candidates []hostid.Node
	states     map[hostid.Node]linkState
	// selected are the candidates that the host dials, in order of preference.
	selected []hostid.Node
}

func (l *linkSet) setCandidates(nodes []hostid.Node) {
	l.candidates = nodes
	maps.DeleteFunc(l.states, func(node hostid.Node, _ linkState) bool { return !slices.Contains(nodes, node) })
	l.selectLinks()
}

// selectLinks takes the first linkCount candidates that have not failed. Only if all of them are silent,
// it adds as many healthy ones, so a single timeout causes no dial. It keeps the first linkCount in any state, so that the host returns to them,
// and as many of the last.
func (l *linkSet) selectLinks() {
	l.selected = nil
	reachableCount, healthyCount := 0, 0
	for index, node := range l.candidates {
		if healthyCount >= linkCount || (reachableCount == linkCount && healthyCount > 0) {
			break
		}
		if l.states[node] == linkHealthy {
			healthyCount++
		}
		if l.states[node] != linkFailed {
			reachableCount++
		} else if index >= linkCount {
			continue
		}
		l.selected = append(l.selected, node)
	}
	if len(l.selected) > 2*linkCount {
		l.selected = slices.Delete(l.selected, linkCount, len(l.selected)-linkCount)
	}
}

func (l *linkSet) setState(node hostid.Node, state linkState) {
	if l.states[node] != state && slices.Contains(l.candidates, node) {
		l.states[node] = state
		l.selectLinks()
		l.handleChange()
	}
}

func (l *linkSet) handleLinkChange(node hostid.Node) {
	switch {
	case !slices.Contains(l.selected, node):
	case canMatchWith(l.host, l.self, node):
		l.setState(node, linkHealthy)
	case l.host.Network.IsUnreachable(node) || !l.host.Network.IsResuming():
		l.setState(node, linkFailed)
	}
}

// forgetFailures tries all candidates again if none is usable, as after a cut.
func (l *linkSet) forgetFailures() {
	if len(l.states) > 0 && len(l.listHealthy()) == 0 {
		maps.DeleteFunc(l.states, func(node hostid.Node, _ linkState) bool { return !slices.Contains(l.selected, node) })
		l.selectLinks()
		l.handleChange()
	}
}

// listLinked returns the selected nodes that have a link.
func (l *linkSet) listLinked() []hostid.Node {
	return slices.DeleteFunc(slices.Clone(l.selected), func(node hostid.Node) bool { return !canMatchWith(l.host, l.self, node) })
}

// listHealthy returns the linked nodes that are not silent. A resuming host does not take its own orders.
func (l *linkSet) listHealthy() []hostid.Node {
	return slices.DeleteFunc(l.listLinked(), func(node hostid.Node) bool {
		return l.states[node] != linkHealthy || (node == l.self && l.host.Network.IsResuming())
	})
}

// awaitsFirstLink reports whether the host has no link to a candidate, and no dial has failed yet.
func (l *linkSet) awaitsFirstLink() bool { return len(l.states) == 0 && len(l.listLinked()) == 0 }

// isCutOff reports whether the host has no link to a candidate, and has failed to reach the first ones.
func (l *linkSet) isCutOff() bool {
	mayBeReachable := func(node hostid.Node) bool { return l.states[node] != linkFailed }
	return len(l.listLinked()) == 0 && !slices.ContainsFunc(l.selected[:min(len(l.selected), linkCount)], mayBeReachable)
}
