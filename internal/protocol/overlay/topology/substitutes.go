package topology

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/link"
)

// A gateway that cannot reach a site may be the only host with that fault, and no other
// host of its site would notice. So it asks one random member after another to dial that
// site, until one succeeds, and then renews the request to that substitute.
const (
	substituteRequestInterval = 2 * time.Second
	// substituteLease is how long a request or an answer is valid.
	substituteLease = 5 * time.Second
)

// gatewayRequest asks for a gossip link to Site. As an answer, it confirms that link.
type gatewayRequest struct {
	Site string `cbor:"1,keyasint"`
}

// leasedPeer is a host that matters until expiresAt.
type leasedPeer struct {
	node      hostid.Node
	expiresAt time.Duration
}

// substituteGateways has both roles: that of the gateway, and that of its substitute.
type substituteGateways struct {
	*link.Host
	seeds       *seedLinks
	sendMessage func(to hostid.Node, kind messaging.Kind, body any)

	requestAt time.Duration
	// substitutes holds, by site, the member that replaces this host as a gateway.
	substitutes map[string]leasedPeer
	// remotePeers holds, by site, the neighbor that this host keeps for a gateway.
	remotePeers map[string]leasedPeer
}

// maintainSubstitutes runs in each maintenance, and returns the number of requests that it has sent.
func (s *substituteGateways) maintainSubstitutes(current *maintenanceRun) int {
	maps.DeleteFunc(s.remotePeers, func(_ string, peer leasedPeer) bool { return peer.expiresAt <= current.now })
	for _, site := range slices.Sorted(maps.Keys(s.remotePeers)) {
		if l := s.seeds.links.FindGossipLink(s.remotePeers[site].node); l != nil {
			current.required = append(current.required, l)
			s.seeds.maintenance.scheduleRunAt(s.remotePeers[site].expiresAt)
		}
	}
	if len(current.unreachableSites) == 0 || len(s.seeds.links.Gossip) == 0 {
		s.requestAt = env.DistantPast
		return 0
	}
	if s.requestAt == env.DistantPast {
		s.requestAt = current.now + substituteRequestInterval
	}
	defer func() { s.seeds.maintenance.scheduleRunAt(s.requestAt) }()
	if current.now < s.requestAt {
		return 0
	}
	s.requestAt = current.now + substituteRequestInterval
	for _, site := range current.unreachableSites {
		if known, found := s.substitutes[site]; found && current.now < known.expiresAt {
			s.sendMessage(known.node, messaging.KindGatewayRequest, gatewayRequest{site})
		} else if candidate := s.drawMember(s.Self.Site); candidate != nil {
			s.sendMessage(candidate.ID.Node, messaging.KindGatewayRequest, gatewayRequest{site})
		}
	}
	return len(current.unreachableSites)
}

func (s *substituteGateways) handleRequest(from hostid.Node, request *gatewayRequest) error {
	keepLink := func(node hostid.Node) {
		s.remotePeers[request.Site] = leasedPeer{node, s.Environment.Now() + substituteLease}
		s.sendMessage(from, messaging.KindGatewayAnswer, request)
	}
	if node := s.remotePeers[request.Site].node; s.seeds.links.FindGossipLink(node) != nil {
		keepLink(node)
	} else if target := s.drawMember(request.Site); target != nil {
		s.CountEvent("overlay.substitute_dials")
		s.seeds.dialSeed(target.Endpoint, link.PurposeSeed, nil, func(result seedDial) {
			if result.err == nil && result.reply.Peer.Node == target.ID.Node {
				keepLink(target.ID.Node)
			}
		})
	}
	return nil
}

func (s *substituteGateways) handleAnswer(from hostid.Node, answer *gatewayRequest) error {
	if slices.Contains(s.seeds.outage.sites, answer.Site) {
		s.substitutes[answer.Site] = leasedPeer{from, s.Environment.Now() + substituteLease}
	}
	return nil
}

// drawMember returns a random unfenced member of site other than this host, or nil.
func (s *substituteGateways) drawMember(site string) *epoch.Member {
	path := walk{Host: s.Host, walkKey: walkKey{site: site, start: s.Environment.Random.Uint64()}}
	for _, next := range path.iterateSuccessors() {
		return next.Member
	}
	return nil
}
