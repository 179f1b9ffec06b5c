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
	candidates := slices.DeleteFunc(newest.Voters.ListNodes(), p.health.IsSuspected)
	if 2*len(candidates) <= len(newest.Voters) {
		// The suspected voters may be reachable through a relay.
		candidates = newest.Voters.ListNodes()
	}
	first := slices.Index(candidates, p.self.Node)
	if first < 0 {
		first = epoch.SelectRelayIndex(p.self.Node, len(candidates))
	}
	return candidates[(first+attemptIndex)%len(candidates)]
}

func (d domainScope) sendToOtherVoters(kind messaging.Kind, body any) {
	for _, voter := range d.getNewestEpoch().Voters {
		if voter.Node != d.self.Node {
			d.network.Send(voter.Node, kind, body)
		}
	}
}
