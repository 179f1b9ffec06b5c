// Package presence tells a slow host from one that is gone. A timeout cannot, because a round trip
// and a sync may each take seconds. But the transport ends every link whose peer has stopped, so
// a host is gone only if no reachable host has a link to it.
//
// A check floods the silent hosts' nodes. Its witnesses answer: the hosts that have a link to
// one of them, the origin's neighbors, and both ends of each link between the sites on the way.
// The last two show how far the flood has come, so a check lasts as long as its path needs.
package presence

import (
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/expiring"
	"ringlet/internal/protocol/overlay/link"
)

// checkLifetime is how long a check accepts answers after its latest request.
const checkLifetime = messaging.MaxPresenceWait

// request asks for the receiver's links to Targets.
type request struct {
	Token uint64 `cbor:"1,keyasint"`
	// SentAt is on the origin's clock.
	SentAt  time.Duration `cbor:"2,keyasint"`
	Targets []hostid.Node `cbor:"3,keyasint"`
	// Sites holds the sites of the origin and of Targets, or none in a flood of one site.
	Sites []string `cbor:"4,keyasint,omitempty"`
	// IsDirect means that the receiver answers even if it has nothing to report.
	IsDirect bool `cbor:"5,keyasint,omitempty"`
}

// report answers the request with the same Token and SentAt.
type report struct {
	Token  uint64        `cbor:"1,keyasint"`
	SentAt time.Duration `cbor:"2,keyasint"`
	// Linked lists the targets with a gossip link. Contacted lists those with another link, which is idle and so takes
	// longer to fail, or with a recently refused handshake. Those count only against evidence.
	Linked    []hostid.Node `cbor:"3,keyasint,omitempty"`
	Contacted []hostid.Node `cbor:"4,keyasint,omitempty"`
	// Gateways lists the neighbors in other sites through which the flood may have to pass.
	Gateways      []hostid.Node `cbor:"5,keyasint,omitempty"`
	IsUnconfirmed bool          `cbor:"6,keyasint,omitempty"`
}

// Service starts this host's checks, and answers those of other hosts.
type Service struct {
	*link.Host
	links      *link.Table
	handshakes *link.Handshaker
	network    messaging.Network
	checks     expiring.Cache[uint64, *check]
	checkCount uint64
}

// New registers the service's handlers with network.
func New(links *link.Table, handshakes *link.Handshaker, network messaging.Network) *Service {
	s := &Service{Host: links.Host, links: links, handshakes: handshakes, network: network}
	s.checks = expiring.NewCache[uint64, *check](links.Environment, checkLifetime)
	messaging.Register(network, messaging.KindPresenceRequest, s.handleRequest)
	messaging.Register(network, messaging.KindPresenceReport, func(from hostid.Node, answer *report) error {
		if running, found := s.checks.GetEntry(answer.Token); found {
			running.recordReport(from, answer)
		}
		return nil
	})
	return s
}

// StartCheck implements messaging.Network.StartPresenceCheck.
func (s *Service) StartCheck() messaging.PresenceCheck {
	s.checkCount++
	return &check{Service: s, token: s.Self.Incarnation + s.checkCount, flooded: map[hostid.Node]time.Duration{}, reports: map[hostid.Node]receivedReport{}}
}

func (s *Service) handleRequest(from hostid.Node, question *request) error {
	if from == s.Self.Node {
		return nil
	}
	slices.Sort(question.Targets)
	answer := s.buildReport(question)
	_, isTarget := slices.BinarySearch(question.Targets, s.Self.Node)
	if question.IsDirect || isTarget || s.links.FindGossipLink(from) != nil || len(answer.Linked)+len(answer.Contacted)+len(answer.Gateways) > 0 {
		s.network.Send(from, messaging.KindPresenceReport, answer)
	}
	return nil
}

// buildReport needs sorted question.Targets.
func (s *Service) buildReport(question *request) *report {
	answer := &report{Token: question.Token, SentAt: question.SentAt, IsUnconfirmed: !s.Boot.IsConfirmed()}
	isOther := func(node hostid.Node) bool {
		_, isTarget := slices.BinarySearch(question.Targets, node)
		return !isTarget
	}
	for _, l := range s.links.ByID {
		if l.IsEstablished && !l.Purpose.IsGossip() {
			answer.Contacted = append(answer.Contacted, l.Peer.Node)
		}
	}
	answer.Contacted = sortNodes(slices.DeleteFunc(append(answer.Contacted, s.handshakes.ListRefused()...), isOther))
	for _, peer := range s.links.Neighbors {
		if !isOther(peer.Node) {
			answer.Linked = append(answer.Linked, peer.Node)
		}
		if s.isOnPath(peer, question.Sites) {
			answer.Gateways = append(answer.Gateways, peer.Node)
		}
	}
	return answer
}

// isOnPath reports whether the link to peer connects one of sites with another of them, or with a hub.
func (s *Service) isOnPath(peer messaging.Peer, sites []string) bool {
	if peer.Site == s.Self.Site || len(sites) == 0 || !s.State.HasMember(peer.Node) {
		return false
	}
	hasOwnSite, hasPeerSite := slices.Contains(sites, s.Self.Site), slices.Contains(sites, peer.Site)
	return (hasOwnSite && (hasPeerSite || s.GetLayout().IsHub(peer.Site))) || (hasPeerSite && s.GetLayout().IsHub(s.Self.Site))
}

func sortNodes(nodes []hostid.Node) []hostid.Node {
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
