package membership

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// A host that needs a domain's voters sends to one of them, which relays the message to the others.
// A timeout changes that voter and adds two other paths, so it never involves more than a few hosts.

// selectVoter returns the voter of newest that gets the attempt with the given index. The first
// is this host if it votes. Otherwise it depends on the node ID, which spreads the senders' connections.
func (p *process) selectVoter(newest *epoch.Epoch, attemptIndex int) hostid.Node {
	candidates := slices.DeleteFunc(listNodes(newest.Voters), p.isSuspected)
	if 2*len(candidates) <= len(newest.Voters) {
		// The suspected voters may be reachable through a relay.
		candidates = listNodes(newest.Voters)
	}
	first := slices.Index(candidates, p.self.Node)
	if first < 0 {
		first = int(uint64(p.self.Node) % uint64(len(candidates)))
	}
	return candidates[(first+attemptIndex)%len(candidates)]
}

// sendAttempt sends a message to each of targets. A repeated one also goes through two random relays,
// unless the target's machine accepts this host's connections.
func (p *process) sendAttempt(targets []hostid.Node, isRepeat bool, kind messaging.Kind, body any) {
	var relays []hostid.Node
	if isRepeat {
		relays = p.drawRelays(targets)
	}
	for _, target := range targets {
		p.network.Send(target, kind, body)
		for _, relay := range relays {
			if target != p.self.Node {
				p.network.SendThroughRelay(relay, target, kind, body)
			}
		}
	}
}

// drawRelays returns a neighbor and an active member of another site, neither of which is among targets.
func (p *process) drawRelays(targets []hostid.Node) (relays []hostid.Node) {
	var neighbors, remote []hostid.Node
	for _, peer := range p.network.Neighbors() {
		neighbors = append(neighbors, peer.Node)
	}
	layout := p.getLayout()
	for _, newest := range p.replica.Epochs() {
		if newest.Site != p.self.Site && layout.IsHub(newest.Site) {
			remote = append(remote, listNodes(newest.Voters)...)
		}
	}
	for _, candidates := range [][]hostid.Node{neighbors, remote} {
		candidates = slices.DeleteFunc(candidates, func(node hostid.Node) bool {
			return node == p.self.Node || slices.Contains(targets, node) || slices.Contains(relays, node) || p.isSuspected(node)
		})
		if len(candidates) > 0 {
			relays = append(relays, candidates[p.environment.Random.IntN(len(candidates))])
		}
	}
	return relays
}

// selectSender returns the query.Query.Send of a poll that a timeout has caused, or nil if targets are too many to dial.
func (p *process) selectSender(targets []hostid.Node, kind messaging.Kind) func([]hostid.Node, bool, any) {
	if len(targets) > 4*epoch.MaxVoterCount {
		return nil
	}
	return func(pending []hostid.Node, isRepeat bool, request any) {
		p.sendAttempt(pending, isRepeat, kind, request)
	}
}

func (d domainScope) sendToOtherVoters(kind messaging.Kind, body any) {
	for _, voter := range d.getNewestEpoch().Voters {
		if voter.Node != d.self.Node {
			d.network.Send(voter.Node, kind, body)
		}
	}
}
