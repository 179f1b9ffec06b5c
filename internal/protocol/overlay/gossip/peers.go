package gossip

import (
	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

// peerLink is a link with its state in each component of this package.
type peerLink struct {
	*link.Link
	treeState
	pushState
	pullState
	fetchState
	waveState
}

// peerTable holds the peerLink of each open link that this package has used.
type peerTable struct {
	*link.Table
	peers map[env.LinkID]*peerLink
	// gossipPeers has the order of the table's gossip links. It is replaced, never modified, so a loop over it may close links.
	gossipPeers []*peerLink
}

// getPeer returns the peerLink of l, which it creates if necessary. That of a closed link is not kept.
func (t *peerTable) getPeer(l *link.Link) *peerLink {
	found := t.peers[l.ID]
	if found == nil {
		found = &peerLink{Link: l}
		if !l.IsClosed {
			t.peers[l.ID] = found
		}
	}
	return found
}

// updateGossipPeers runs after each change of the table's gossip links.
func (t *peerTable) updateGossipPeers() {
	t.gossipPeers = make([]*peerLink, len(t.Gossip))
	for index, l := range t.Gossip {
		t.gossipPeers[index] = t.getPeer(l)
	}
}

// supportsWaves reports whether both daemons of l have waves, whatever the cluster version.
func (t *peerTable) supportsWaves(l *peerLink) bool {
	return min(t.Self.MaxVersion, l.Peer.MaxVersion).Supports(replica.FeatureWaves)
}
