package overlay

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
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

// needsSpokeRedirect reports whether a link of purposeSeed comes from a new host of another site that is no hub.
func (h *localHost) needsSpokeRedirect(l *link, peer messaging.Peer, hasCluster bool) bool {
	return !l.refusesSpokeRedirect && peer.Site != h.self.Site && h.state.CountMembers() >= minSpokeRedirectMemberCount &&
		!h.getLayout().IsHub(peer.Site) && (!hasCluster || !h.state.HasPeer(peer.Node))
}

// selectSpokeRedirect returns the endpoint for a new host of a spoke, or "" if this host supplies its state.
func (t *linkTable) selectSpokeRedirect(peer messaging.Peer) string {
	for _, neighbor := range t.neighbors {
		if neighbor.Site == peer.Site && neighbor.Node != peer.Node {
			return neighbor.Endpoint
		}
	}
	hub := t.getLayout().RankHubs(peer.Site)[0]
	path := walk{localHost: t.localHost, walkKey: walkKey{order: backward, site: hub, start: computeSitePosition(peer.Site, 0)}}
	own := findMember(t.state.ListPeerEpochs(), t.self.Node)
	for _, next := range path.iterateSuccessors() {
		if hub == t.self.Site && own != nil && own.State == epoch.Active && path.computeDistance(hub, own) < next.distance {
			break
		}
		if next.State == epoch.Active {
			return next.Endpoint
		}
	}
	return ""
}

// releaseSpokeLinks makes the hosts of spokes dial again, if this host has accepted them before it had member tables.
func (t *linkTable) releaseSpokeLinks() {
	for _, l := range t.gossip {
		if l.isInbound && l.purpose == purposeSeed && t.needsSpokeRedirect(l, l.peer, l.peerCluster != 0) {
			t.countEvent("overlay.spoke_links_released")
			t.releaseLink(l)
		}
	}
}

// admitFirstQuery reports whether l may carry the state. It may not while another link carries that to the same spoke,
// as when a downlink has dialed several founders.
func (t *linkTable) admitFirstQuery(l *link) bool {
	if l.peerCluster != 0 || !t.needsSpokeRedirect(l, l.peer, false) {
		return true
	}
	l.suppliesSpoke = !slices.ContainsFunc(t.gossip, func(other *link) bool {
		return other != l && other.suppliesSpoke && other.peerCluster == 0 && other.peer.Site == l.peer.Site
	})
	return l.suppliesSpoke
}

// hasSpokeRedirect reports whether a seed of a large fleet has redirected this host to a neighbor in its own site.
func (s *seedLinks) hasSpokeRedirect() bool {
	return s.state.CountMembers() >= minSpokeRedirectMemberCount && slices.ContainsFunc(s.paths, func(path *seed) bool {
		l := s.links.findGossipLink(path.parent)
		return l != nil && path.redirectCount > 0 && l.peer.Site == s.self.Site
	})
}
