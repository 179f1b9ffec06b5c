package overlay

import (
	"cmp"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/hubs"
	"ringlet/internal/core/replica"
)

// The gossip links form one spanning tree around the connected host with the least Node, preferably
// of a hub. The tree enters each site once, so a wave crosses one link into it, and is breadth-first
// inside the site. The other links are lazy: they carry only summaries.
//
// Convergence does not depend on the tree being right. A link is lazy only while
// both ends name the same root, and then each has a chain of parents to that root.
// So the links that are not lazy connect whatever all links connect.
const (
	// maxTreeDepth and maxTreeDistance end a loop of parents, around which one of the two keeps rising.
	maxTreeDepth, maxTreeDistance = 24, 12
	// treeUpdateInterval is the least time between two evaluations.
	treeUpdateInterval = 5 * time.Millisecond
	// localHoldDown is how long a host that has lost its path to the root adopts no other, so that its former
	// descendants stop advertising the lost one. remoteHoldDown applies to a longer path to that root through another site.
	localHoldDown, remoteHoldDown = 50 * time.Millisecond, time.Second
	// graftDelay is how long a link stays lazy although its ends name different roots. It exceeds remoteHoldDown.
	graftDelay = 2 * time.Second
)

// treePath is the path from the root to a site. All hosts of a site that are connected to each other agree on it.
type treePath struct {
	Root        hostid.Node `cbor:"1,keyasint"`
	IsSpokeRoot bool        `cbor:"4,keyasint,omitempty"`
	// Distance counts each link from a hub once, and each link from a spoke twice.
	Distance uint8 `cbor:"5,keyasint,omitempty"`
	// Entry is the host of the site whose parent is in another site, or 0 in the root's site.
	Entry hostid.Node `cbor:"6,keyasint,omitempty"`
}

func (p treePath) compare(other treePath) int {
	if p.IsSpokeRoot != other.IsSpokeRoot {
		if p.IsSpokeRoot {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(p.Root, other.Root), cmp.Compare(p.Distance, other.Distance), cmp.Compare(p.Entry, other.Entry))
}

// treeNotice is a host's position in the tree.
type treeNotice struct {
	treePath
	// Depth counts the links inside the site.
	Depth uint8 `cbor:"2,keyasint,omitempty"`
	// IsChild means that the receiver is the sender's parent.
	IsChild bool `cbor:"3,keyasint,omitempty"`
}

func (n treeNotice) isNearerThan(other treeNotice) bool {
	return cmp.Or(n.compare(other.treePath), cmp.Compare(n.Depth, other.Depth)) < 0
}

// treeState is one link's part in the tree.
type treeState struct {
	// The notices are zero until the first.
	sentNotice, peerNotice treeNotice
	// At most one of isLazy and isChild is true. With neither, the link leads to the parent or to another tree.
	isLazy, isChild bool
	// graftAt, unless 0, is when a lazy link to another tree stops being lazy.
	graftAt time.Duration
}

// pushTree selects the host's parent, and the links that are lazy. Below replica.FeatureWaves it is idle, and every link pushes.
type pushTree struct {
	*localHost
	links *linkTable
	// handleRoleChange runs after isLazy or isChild of a link has changed, and handleUpdate after each evaluation.
	handleRoleChange func(l *link)
	handleUpdate     func()
	task             *env.Task

	// parent is nil at a root.
	parent    *link
	position  treeNotice
	updatedAt time.Duration
	// lostPath is the best path that the host has had within remoteHoldDown before lostAt.
	lostPath treePath
	lostAt   time.Duration
}

func (t *pushTree) handleNotice(l *link, notice *treeNotice) error {
	l.peerNotice = *notice
	t.scheduleUpdate()
	return nil
}

func (t *pushTree) scheduleUpdate() {
	t.task.ScheduleWithin(max(0, t.updatedAt+treeUpdateInterval-t.environment.Now()))
}

func (t *pushTree) updateTree() {
	if !t.state.Supports(replica.FeatureWaves) {
		return
	}
	t.updatedAt = t.environment.Now()
	t.selectParent()
	notice := t.position
	if t.isResuming() {
		// No neighbor selects such a parent, so none waits while this host catches up.
		notice.Depth = maxTreeDepth
	}
	for _, l := range t.links.gossip {
		if notice.IsChild = l == t.parent; notice != l.sentNotice {
			l.sentNotice = notice
			t.links.sendFrame(l, encodeFrame(frameTreeNotice, notice))
		}
		isLazy, isChild := t.shouldBeLazy(l), l.peerNotice.IsChild && l != t.parent
		if isLazy != l.isLazy || isChild != l.isChild {
			l.isLazy, l.isChild = isLazy, isChild
			t.handleRoleChange(l)
		}
	}
	t.handleUpdate()
}

// computePosition returns the position that the host would have as a child on l.
func (t *pushTree) computePosition(l *link, layout *hubs.Layout) (position treeNotice, isPossible bool) {
	notice := l.peerNotice
	if l.isClosed || notice.Root == 0 || notice.Root == t.self.Node || notice.IsChild ||
		notice.Depth >= maxTreeDepth || notice.Distance >= maxTreeDistance {
		return position, false
	}
	position.treePath = notice.treePath
	if l.peer.Site == t.self.Site {
		position.Depth = notice.Depth + 1
		return position, notice.Entry != t.self.Node
	}
	position.Distance, position.Entry = notice.Distance+1, t.self.Node
	if !layout.IsHub(l.peer.Site) {
		position.Distance++
	}
	return position, true
}

// isAdoptable reports whether the peer of l, which offers position, is unlikely to be a former descendant.
func (t *pushTree) isAdoptable(l *link, position treeNotice) bool {
	isLocal, sinceLoss := l.peer.Site == t.self.Site, t.updatedAt-t.lostAt
	switch {
	case sinceLoss < localHoldDown:
		return false
	case isLocal && position.treePath == t.position.treePath:
		// A neighbor that is no deeper can replace a lost parent at once.
		return cmp.Or(cmp.Compare(l.peerNotice.Depth, t.position.Depth), cmp.Compare(l.peer.Node, t.self.Node)) < 0
	case !isLocal && sinceLoss < remoteHoldDown && position.Root == t.lostPath.Root:
		return position.Distance <= t.lostPath.Distance
	default:
		return true
	}
}

// selectParent keeps the parent unless another neighbor offers a nearer position.
func (t *pushTree) selectParent() {
	layout := hubs.ComputeLayout(t.state.ListPeerEpochs())
	var parent *link
	best := treeNotice{treePath: treePath{Root: t.self.Node, IsSpokeRoot: !layout.IsHub(t.self.Site)}}
	if t.parent != nil {
		if position, isPossible := t.computePosition(t.parent, layout); isPossible && position.isNearerThan(best) {
			parent, best = t.parent, position
		}
	}
	for _, l := range t.links.gossip {
		if position, isPossible := t.computePosition(l, layout); isPossible && position.isNearerThan(best) && t.isAdoptable(l, position) {
			parent, best = l, position
		}
	}
	if parent != t.parent {
		t.countEvent("overlay.parents_changed")
	}
	if previous := t.position.treePath; previous.Root != 0 && best.compare(previous) > 0 {
		if t.updatedAt-t.lostAt >= remoteHoldDown || previous.compare(t.lostPath) < 0 {
			t.lostPath = previous
		}
		t.lostAt = t.updatedAt
	}
	t.parent, t.position = parent, best
	for _, holdDown := range [...]time.Duration{localHoldDown, remoteHoldDown} {
		if remaining := t.lostAt + holdDown - t.updatedAt; remaining > 0 {
			t.task.ScheduleWithin(remaining)
		}
	}
}

func (t *pushTree) shouldBeLazy(l *link) bool {
	isTreeLink, isSameTree := l == t.parent || l.peerNotice.IsChild, l.peerNotice.Root == t.position.Root
	if isSameTree || isTreeLink || !l.isLazy {
		l.graftAt = 0
		return isSameTree && !isTreeLink
	}
	l.graftAt = cmp.Or(l.graftAt, t.updatedAt+graftDelay)
	if t.updatedAt >= l.graftAt {
		t.countEvent("overlay.links_grafted")
		return false
	}
	t.task.ScheduleWithin(l.graftAt - t.updatedAt)
	return true
}
