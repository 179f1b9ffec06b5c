package gossip

import (
	"cmp"

	"ringlet/internal/core/hostid"
)

// A neighbor can advertise a path to a lost root that it has from this host, and such loops count up to the tree's limits.
// A host therefore accepts a stretched path only with proof that the root runs: a higher Sequence than it has had.
// It requests one through that neighbor. The request follows the parents to the root, and the answer returns the same way.
const (
	// A path is stretched if it has more links between sites than the host's best, or over maxDepthStretch more levels.
	maxDepthStretch = 2
	// maxKnownRootCount exceeds the roots that a host adopts in one election.
	maxKnownRootCount = 64
)

// knownPath is the best position that the host has had under a root, since that root's highest sequence.
type knownPath struct {
	sequence        uint32
	distance, depth uint8
}

func (p knownPath) compare(position treeNotice, depthStretch uint8) int {
	return cmp.Or(cmp.Compare(position.Distance, p.distance), cmp.Compare(position.Depth, p.depth+depthStretch))
}

// rootClaims holds the sequences of the roots that the host has had.
type rootClaims struct {
	knownPaths map[hostid.Node]knownPath
	// sequence is that of the current root, and ownSequence that of the host's latest claim.
	sequence, ownSequence uint32
}

// findRequiredSequence returns the least Sequence with which a neighbor may offer position.
func (c *rootClaims) findRequiredSequence(position treeNotice) uint32 {
	if known, isKnown := c.knownPaths[position.Root]; isKnown && known.compare(position, maxDepthStretch) > 0 {
		return known.sequence + 1
	}
	return 0
}

// updateSequence follows the selection of the parent. It answers the neighbors' requests at a root, and otherwise forwards them.
func (t *pushTree) updateSequence(wasRoot bool) {
	var requested uint32
	for _, l := range t.links.gossipPeers {
		requested = max(requested, l.peerNotice.RequestedSequence)
	}
	if t.parent == nil {
		if !wasRoot {
			t.ownSequence++
		}
		t.ownSequence = max(t.ownSequence, requested)
		t.sequence = t.ownSequence
		return
	}
	if t.sequence = t.parent.peerNotice.Sequence; requested > t.sequence {
		t.parent.requestedSequence = requested
	}
	t.recordPosition()
}

func (t *pushTree) recordPosition() {
	if t.parent == nil {
		return
	}
	known, isKnown := t.knownPaths[t.position.Root]
	if !isKnown && (t.knownPaths == nil || len(t.knownPaths) >= maxKnownRootCount) {
		t.knownPaths = make(map[hostid.Node]knownPath)
	}
	if !isKnown || t.sequence > known.sequence || known.compare(t.position, 0) < 0 {
		t.knownPaths[t.position.Root] = knownPath{max(t.sequence, known.sequence), t.position.Distance, t.position.Depth}
	}
}

// addSequences completes the notice for l. A new Sequence alone goes only to a peer that has requested it.
func (t *pushTree) addSequences(notice treeNotice, l *peerLink) treeNotice {
	notice.Sequence, notice.RequestedSequence = l.sentNotice.Sequence, l.requestedSequence
	if notice != l.sentNotice || l.peerNotice.RequestedSequence > notice.Sequence {
		notice.Sequence = t.sequence
	}
	return notice
}
