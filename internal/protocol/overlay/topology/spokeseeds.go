package topology

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/link"
)

// The state of a large fleet takes a minute on the thin link of a spoke, so only one of its hosts should fetch it there.
// Every seed redirects a new host of a spoke to the hub's end of that spoke's uplink. That host accepts
// the first, and redirects the others to the host of their site to which it has a link.
const (
	// minSpokeRedirectMemberCount is the fleet size from which the member tables are larger than the handshakes of those redirects.
	minSpokeRedirectMemberCount = 256
	// maxSpokeRedirectFailureCount is the number of failed redirects after which a host without a neighbor asks for the usual redirects.
	maxSpokeRedirectFailureCount = 2
)

// NeedsSpokeRedirect reports whether a link of link.PurposeSeed comes from a new host of another site that is no hub.
func (t *Topology) NeedsSpokeRedirect(l *link.Link, peer messaging.Peer, hasCluster bool) bool {
	return !l.RefusesSpokeRedirect && peer.Site != t.Self.Site && t.State.CountMembers() >= minSpokeRedirectMemberCount &&
		!t.GetLayout().IsHub(peer.Site) && (!hasCluster || !t.State.HasPeer(peer.Node))
}

// SelectSpokeRedirect returns the endpoint for a new host of a spoke, or "" if this host supplies its state.
func (t *Topology) SelectSpokeRedirect(peer messaging.Peer) string {
	for _, neighbor := range t.links.Neighbors {
		if neighbor.Site == peer.Site && neighbor.Node != peer.Node {
			return neighbor.Endpoint
		}
	}
	hub := t.GetLayout().RankHubs(peer.Site)[0]
	path := walk{Host: t.Host, walkKey: walkKey{order: backward, site: hub, start: computeSitePosition(peer.Site, 0)}}
	own := link.FindMember(t.State.ListPeerEpochs(), t.Self.Node)
	for _, next := range path.iterateSuccessors() {
		if hub == t.Self.Site && own != nil && own.State == epoch.Active && path.computeDistance(hub, own) < next.distance {
			break
		}
		if next.State == epoch.Active {
			return next.Endpoint
		}
	}
	return ""
}

// SelectSiteRedirect returns a random active member of the site of peer, if that is a new host of a hub of a large fleet.
// So no seed sends the state, and a joiner has no link between sites, which would offer the tree a short path for a few seconds.
func (t *Topology) SelectSiteRedirect(peer messaging.Peer) *epoch.Member {
	if t.State.CountMembers() < minSpokeRedirectMemberCount || !t.GetLayout().IsHub(peer.Site) || t.State.HasPeer(peer.Node) {
		return nil
	}
	path := walk{Host: t.Host, walkKey: walkKey{order: forward, site: peer.Site, start: t.Environment.Random.Uint64()}}
	for _, next := range path.iterateSuccessors() {
		if next.State == epoch.Active && next.Endpoint != peer.Endpoint {
			return next.Member
		}
	}
	return nil
}

// ReleaseSpokeLinks makes the hosts of spokes dial again, if this host has accepted them before it had member tables.
func (t *Topology) ReleaseSpokeLinks() {
	for _, l := range t.links.Gossip {
		if l.IsInbound && l.Purpose == link.PurposeSeed && t.NeedsSpokeRedirect(l, l.Peer, l.PeerCluster != 0) {
			t.CountEvent("overlay.spoke_links_released")
			t.links.ReleaseLink(l)
		}
	}
}

// AdmitFirstQuery reports whether l may carry the state. It may not while another link carries that to the same spoke,
// as when a downlink has dialed several founders.
func (t *Topology) AdmitFirstQuery(l *link.Link) bool {
	if l.PeerCluster != 0 || !t.NeedsSpokeRedirect(l, l.Peer, false) {
		return true
	}
	l.SuppliesSpoke = !slices.ContainsFunc(t.links.Gossip, func(other *link.Link) bool {
		return other != l && other.SuppliesSpoke && other.PeerCluster == 0 && other.Peer.Site == l.Peer.Site
	})
	return l.SuppliesSpoke
}

// hasSpokeRedirect reports whether a seed of a large fleet has redirected this host to a neighbor in its own site.
func (s *seedLinks) hasSpokeRedirect() bool {
	return s.State.CountMembers() >= minSpokeRedirectMemberCount && slices.ContainsFunc(s.paths, func(path *seed) bool {
		l := s.links.FindGossipLink(path.parent)
		return l != nil && path.redirectCount > 0 && l.Peer.Site == s.Self.Site
	})
}
