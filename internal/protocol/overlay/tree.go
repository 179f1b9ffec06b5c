package overlay

import (
	"cmp"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
)

// The gossip links inside a site form a breadth-first spanning tree around the
// connected host with the least Node. Changes are pushed on the tree's links. The
// other links are lazy: they carry only summaries.
//
// Convergence does not depend on the tree being right. A link is lazy only while
// both ends name the same root, and then each has a chain of parents to that root.
// So the links that are not lazy connect whatever all links connect.
const (
	// maxTreeDepth ends a loop of parents, around which the depth keeps rising.
	maxTreeDepth = 24
	// treeUpdateInterval is the least time between two evaluations.
	treeUpdateInterval = 5 * time.Millisecond
	// rootHoldDown is how long a host that has lost its root adopts no other, so that
	// its former descendants stop advertising the lost one.
	rootHoldDown = 50 * time.Millisecond
	// graftDelay is how long a link stays lazy although its ends name different roots.
	graftDelay = 150 * time.Millisecond
	// parentTimeout is when a host replaces a parent that has not acknowledged a push.
	// It doubles with each timeout within stallPenalty of the last, because a
	// further one indicates overload, which a new parent would add to.
	parentTimeout = 750 * time.Millisecond
	// stallPenalty is how long such a neighbor is no parent. It exceeds env.IdleTimeout.
	stallPenalty = 10 * time.Second
	// A push that leaves maxFlushLateness late, or is acknowledged after maxAcknowledgementDelay, shows
	// an overload. For stallPenalty the timeout is then env.IdleTimeout, because each new parent costs two pulls.
	maxFlushLateness        = 100 * time.Millisecond
	maxAcknowledgementDelay = 2 * wavePushInterval
)

// treeNotice is a host's position in the tree.
type treeNotice struct {
	Root  hostid.Node `cbor:"1,keyasint"`
	Depth uint8       `cbor:"2,keyasint,omitempty"`
	// IsChild means that the receiver is the sender's parent.
	IsChild bool `cbor:"3,keyasint,omitempty"`
}

// treeState is one link's part in the tree.
type treeState struct {
	// The notices are zero until the first.
	sentNotice, peerNotice treeNotice
	isLazy                 bool
	// graftAt, unless 0, is when a lazy link to another tree stops being lazy.
	graftAt      time.Duration
	stalledUntil time.Duration
}

// pushTree selects the host's parent, and the links that are lazy.
type pushTree struct {
	*localHost
	links *linkTable
	// handleLazinessChange runs after isLazy of a link has changed.
	handleLazinessChange func(l *link)
	task, timeoutTask    *env.Task

	// parent is nil at a root.
	parent                 *link
	root                   hostid.Node
	depth                  uint8
	updatedAt, holdDownEnd time.Duration
	// pushedAt is the time of the oldest push that the parent may not have acknowledged,
	// and timeoutAt that of the last timeout.
	pushedAt, timeoutAt time.Duration
	timeout             time.Duration
	// isUnacknowledged means that no push of the parent has followed pushedAt.
	isUnacknowledged bool
	overloadEnd      time.Duration
}

func (t *pushTree) isTreeLink(l *link) bool { return l == t.parent || l.peerNotice.IsChild }

func (t *pushTree) handleNotice(l *link, notice *treeNotice) error {
	l.peerNotice = *notice
	t.scheduleUpdate()
	return nil
}

func (t *pushTree) scheduleUpdate() {
	t.task.ScheduleWithin(max(0, t.updatedAt+treeUpdateInterval-t.environment.Now()))
}

func (t *pushTree) updateTree() {
	if t.state.Genesis() == nil {
		return
	}
	t.updatedAt = t.environment.Now()
	links := filterLinks(t.links.gossip, func(l *link) bool { return l.peer.Site == t.self.Site })
	t.selectParent(links)
	depth := t.depth
	if t.isResuming() {
		// No neighbor selects such a parent, so none waits while this host catches up.
		depth = maxTreeDepth
	}
	for _, l := range links {
		if notice := (treeNotice{Root: t.root, Depth: depth, IsChild: l == t.parent}); notice != l.sentNotice {
			l.sentNotice = notice
			t.links.sendFrame(l, encodeFrame(frameTreeNotice, notice))
		}
		if isLazy := t.shouldBeLazy(l); isLazy != l.isLazy {
			l.isLazy = isLazy
			t.handleLazinessChange(l)
		}
	}
}

func (t *pushTree) canBeParent(l *link) bool {
	notice := l.peerNotice
	return !l.isClosed && notice.Root != 0 && notice.Root < t.self.Node && notice.Depth < maxTreeDepth && !notice.IsChild && t.updatedAt >= l.stalledUntil
}

// selectParent keeps the parent unless another neighbor has a lesser root, or is nearer to the same.
func (t *pushTree) selectParent(links []*link) {
	previous, previousRoot := t.parent, t.root
	if previous != nil && !t.canBeParent(previous) {
		t.parent = nil
	}
	for _, l := range links {
		notice := l.peerNotice
		// A neighbor that is no descendant can replace a lost parent at once.
		isAbove := notice.Root == t.root && cmp.Or(cmp.Compare(notice.Depth, t.depth), cmp.Compare(l.peer.Node, t.self.Node)) < 0
		isAllowed := t.updatedAt >= t.holdDownEnd && (notice.Root != t.root || isAbove)
		if isAllowed && t.canBeParent(l) && (t.parent == nil || isNearer(notice, t.parent.peerNotice)) {
			t.parent = l
		}
	}
	t.root, t.depth = t.self.Node, 0
	if t.parent != nil {
		t.root, t.depth = t.parent.peerNotice.Root, t.parent.peerNotice.Depth+1
	}
	if t.parent != previous {
		t.countEvent("overlay.parents_changed")
		t.timeoutTask.Cancel()
		t.isUnacknowledged = false
	}
	if previousRoot != 0 && t.root > previousRoot {
		t.holdDownEnd = t.updatedAt + rootHoldDown
	}
	if t.updatedAt < t.holdDownEnd {
		t.task.ScheduleWithin(t.holdDownEnd - t.updatedAt)
	}
}

func isNearer(notice, other treeNotice) bool {
	return cmp.Or(cmp.Compare(notice.Root, other.Root), cmp.Compare(notice.Depth, other.Depth)) < 0
}

func (t *pushTree) shouldBeLazy(l *link) bool {
	if isSameTree := l.peerNotice.Root == t.root; isSameTree || t.isTreeLink(l) || !l.isLazy {
		l.graftAt = 0
		return isSameTree && !t.isTreeLink(l)
	}
	l.graftAt = cmp.Or(l.graftAt, t.updatedAt+graftDelay)
	if t.updatedAt >= l.graftAt {
		t.countEvent("overlay.links_grafted")
		return false
	}
	t.task.ScheduleWithin(l.graftAt - t.updatedAt)
	return true
}

// expectAcknowledgement runs after a push to the parent, which answers with any frame.
func (t *pushTree) expectAcknowledgement() {
	now := t.environment.Now()
	if t.timeoutTask.IsScheduled() && t.parent.receivedAt <= t.pushedAt {
		return
	}
	if now >= t.timeoutAt+stallPenalty || t.timeout == 0 {
		t.timeout = parentTimeout
	}
	t.pushedAt, t.isUnacknowledged = now, true
	t.timeoutTask.ScheduleWithin(t.timeout)
}

// recordAcknowledgement runs for each push from the parent.
func (t *pushTree) recordAcknowledgement() {
	if t.isUnacknowledged && t.environment.Now() >= t.pushedAt+maxAcknowledgementDelay {
		t.recordOverload()
	}
	t.isUnacknowledged = false
}

func (t *pushTree) recordOverload() { t.overloadEnd = t.environment.Now() + stallPenalty }

func (t *pushTree) checkAcknowledgement() {
	now := t.environment.Now()
	if now < t.overloadEnd {
		t.timeout = env.IdleTimeout
	}
	switch remaining := t.pushedAt + t.timeout - now; {
	case t.parent == nil || t.parent.receivedAt > t.pushedAt:
	case remaining > 0:
		t.timeoutTask.Reschedule(remaining)
	case remaining < -graftDelay:
		// This host has stalled itself, and may not have read the answer yet.
		t.pushedAt = now
		t.timeoutTask.Reschedule(t.timeout)
	default:
		t.countEvent("overlay.parents_timed_out")
		t.parent.stalledUntil, t.timeoutAt, t.timeout = now+stallPenalty, now, min(2*t.timeout, env.IdleTimeout)
		t.scheduleUpdate()
		t.environment.AfterFunc(stallPenalty, t.scheduleUpdate)
	}
}
