package health

import (
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/hubs"
	"ringlet/internal/core/messaging"
)

// SendAttempt sends a message to each of targets. A repeated one also goes through two random relays,
// unless the target's machine accepts this host's connections. So a timeout involves only a few more hosts.
func (m *Monitor) SendAttempt(targets []hostid.Node, isRepeat bool, kind messaging.Kind, body any) {
	var relays []hostid.Node
	if isRepeat {
		relays = m.drawRelays(targets)
	}
	for _, target := range targets {
		m.network.Send(target, kind, body)
		for _, relay := range relays {
			if target != m.host.GetPeer().Node {
				m.network.SendThroughRelay(relay, target, kind, body)
			}
		}
	}
}

// drawRelays returns a neighbor and a voter of another site that is a hub, neither of which is among targets.
func (m *Monitor) drawRelays(targets []hostid.Node) (relays []hostid.Node) {
	var neighbors, remote []hostid.Node
	for _, peer := range m.network.Neighbors() {
		neighbors = append(neighbors, peer.Node)
	}
	self, layout := m.host.GetPeer(), hubs.ComputeLayout(m.replica.Epochs())
	for _, newest := range m.replica.Epochs() {
		if newest.Site != self.Site && layout.IsHub(newest.Site) {
			remote = append(remote, newest.Voters.ListNodes()...)
		}
	}
	for _, candidates := range [][]hostid.Node{neighbors, remote} {
		candidates = slices.DeleteFunc(candidates, func(node hostid.Node) bool {
			return node == self.Node || slices.Contains(targets, node) || slices.Contains(relays, node) || m.IsSuspected(node)
		})
		if len(candidates) > 0 {
			relays = append(relays, candidates[m.environment.Random.IntN(len(candidates))])
		}
	}
	return relays
}
