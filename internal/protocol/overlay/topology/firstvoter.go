package topology

import (
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

// A seed's redirect names the voter to which a new host will send its admission. The host dials that
// voter while it fetches the member table. A wrong name costs an idle link.

// FindFirstVoter returns that voter for peer, which is redirected to supplier, or nil.
func (t *Topology) FindFirstVoter(peer messaging.Peer, supplier *epoch.Member) *epoch.Member {
	newest := t.State.Epoch(supplier.ID.Domain)
	if len(newest.Voters) == 0 || !t.State.Supports(replica.FeatureEarlyAdmission) {
		return nil
	}
	return newest.FindMember(newest.Voters[epoch.SelectRelayIndex(peer.Node, len(newest.Voters))])
}

func (s *seedLinks) dialFirstVoter(reply *link.Hello) {
	if reply.VoterNode != 0 && s.State.Genesis() == nil && len(s.links.Direct) == 0 {
		s.CountEvent("overlay.first_voter_dials")
		s.links.AddDirectLink(s.links.DialLink(reply.VoterEndpoint, reply.VoterNode, link.PurposeDirect, nil))
	}
}
