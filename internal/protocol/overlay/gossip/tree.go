package gossip

import (
	"cmp"
	"math/bits"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/hubs"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

// The gossip links form one spanning tree around the connected host with the least Node, preferably
// of a hub. The tree enters a site over links from the nearest site, and is about breadth-first
// inside it. The other links are lazy: they carry only summaries.
//
// Convergence does not depend on the tree being right. A link is lazy only while
// both ends name the same root, and then each has a chain of parents to that root.
// So the links that are not lazy connect whatever all links connect.
const (
	// maxTreeDepth and maxTreeDistance end a loop of parents, around which one of the two keeps rising.
	maxTreeDepth, maxTreeDistance = 24, 12
	// minDepthGain is the least gain for which a host replaces a working parent.
	minDepthGain = 2
	// While the ring has changed within busyDuration, a new parent costs pulls, also in the host's subtree. A host then
	// keeps a working parent until its position has been constant for SettleDuration, unless that is deep or has another root.
	busyDuration, SettleDuration, maxSettlingDepth = 1500 * time.Millisecond, 10 * time.Second, maxTreeDepth * 2 / 3
	// treeUpdateInterval is the least time between two evaluations.
	treeUpdateInterval = 5 * time.Millisecond
	// holdDown is how long a host that has lost its path to the root adopts no other, so that its former
	// descendants stop advertising the lost one.
	holdDown = 50 * time.Millisecond
	// For stretchDuration after its position has become worse, a host prefers its former root. Without
	// replica.FeatureRootSequences it then forgets its known paths, because an older daemon forwards no request.
	stretchDuration = 1500 * time.Millisecond
	// The least of 16,384 node IDs has about electionStepCount leading zeros.
	electionStep, electionStepCount = 50 * time.Millisecond, 14
	// attachDelay is how long a new link of the tree stays lazy. During an election most last shorter, and then cost no pull.
	attachDelay = 200 * time.Millisecond
	// GraftDelay is how long a link stays lazy although its ends name different roots. It exceeds stretchDuration.
	GraftDelay = 2 * time.Second
)

// treePath is the path from the root to a site.
type treePath struct {
	Root hostid.Node `cbor:"1,keyasint"`
	// IsSpokeRoot is also set by a root that is demoted.
	IsSpokeRoot bool `cbor:"4,keyasint,omitempty"`
	// Distance counts each link from a hub once, and each link from a spoke twice.
	Distance uint8 `cbor:"5,keyasint,omitempty"`
}

func (p treePath) compare(other treePath) int {
	if p.IsSpokeRoot != other.IsSpokeRoot {
		if p.IsSpokeRoot {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(p.Root, other.Root), cmp.Compare(p.Distance, other.Distance))
}

// treeNotice is a host's position in the tree.
type treeNotice struct {
	treePath
	// Depth counts the links inside the site.
	Depth uint8 `cbor:"2,keyasint,omitempty"`
	// IsChild means that the receiver is the sender's parent.
	IsChild bool `cbor:"3,keyasint,omitempty"`
	// IsBackupChild means that the receiver is the sender's backup parent.
	IsBackupChild bool `cbor:"6,keyasint,omitempty"`
	// HasBackup, with IsChild, means that the sender has a backup parent.
	HasBackup bool `cbor:"7,keyasint,omitempty"`
	// Sequence numbers the root's claim, and RequestedSequence asks for at least that one; see rootclaims.go. A position has neither.
	Sequence          uint32 `cbor:"8,keyasint,omitempty"`
	RequestedSequence uint32 `cbor:"9,keyasint,omitempty"`
}

func (n treeNotice) isNearerThan(other treeNotice) bool {
	return cmp.Or(n.compare(other.treePath), cmp.Compare(n.Depth, other.Depth)) < 0
}

// treeState is one link's part in the tree.
type treeState struct {
	// The notices are zero until the first.
	sentNotice, peerNotice treeNotice
	requestedSequence      uint32
	// At most one of isLazy and isChild is true. With neither, the link leads to the parent or to another tree.
	isLazy, isChild bool
	// isClassified means that those two follow from a notice of the peer.
	isClassified bool
	// attachAt and graftAt, unless 0, are when a lazy link stops being lazy, as a link of the tree or to another tree.
	attachAt, graftAt time.Duration
}

// pushTree selects the host's parent, and the links that are lazy. A link without supportsWaves is in no tree, and pushes.
type pushTree struct {
	*link.Host
	links *peerTable
	// handleRoleChange runs after isLazy or isChild of a link has changed, and handleUpdate after each evaluation.
	handleRoleChange func(l *peerLink)
	handleUpdate     func()
	task             *env.Task

	// parent is nil at a root. backup, unless nil, also supplies the waves and takes the pushes until backupEnd; see backup.go.
	parent, backup       *peerLink
	backupEnd            time.Duration
	hasSpokes, isInSpoke bool
	position             treeNotice
	updatedAt            time.Duration
	// isDemoted makes the host rank like one of a spoke; see updateDemotion.
	isDemoted bool
	// bypassChild, unless nil, is a child that takes the pushes of this host; see selectBypassChild.
	bypassChild *peerLink
	isIdle      func() bool
	// lostAt is when the host last lost its path.
	lostAt time.Duration
	// formerRoot is constant until stretchEnd.
	formerRoot hostid.Node
	stretchEnd time.Duration
	rootClaims
	// movedAt is when position last changed, and ringChangedAt when the ring did.
	movedAt, ringChangedAt time.Duration
}

// isUpstream reports whether l, which may be nil, leads to the parent or the backup parent.
func (t *pushTree) isUpstream(l *peerLink) bool { return l != nil && (l == t.parent || l == t.backup) }

func (t *pushTree) handleNotice(l *peerLink, notice *treeNotice) error {
	if t.links.supportsWaves(l) {
		l.peerNotice = *notice
		t.scheduleUpdate()
	}
	return nil
}

func (t *pushTree) scheduleUpdate() {
	t.task.ScheduleWithin(max(0, t.updatedAt+treeUpdateInterval-t.Environment.Now()))
}

func (t *pushTree) updateTree() {
	if t.State.Genesis() == nil {
		return
	}
	t.updatedAt = t.Environment.Now()
	t.selectParent()
	t.expireBackup()
	t.selectBypassChild()
	notice := t.position
	if t.IsResuming() {
		// No neighbor selects such a parent, so none waits while this host catches up.
		notice.Depth = maxTreeDepth
	}
	for _, l := range t.links.gossipPeers {
		if !t.links.supportsWaves(l) {
			l.isClassified = true
			continue
		}
		notice.HasBackup = l == t.parent && t.backup != nil
		notice.IsChild, notice.IsBackupChild = l == t.parent, l == t.backup
		if completed := t.addSequences(notice, l); completed != l.sentNotice {
			l.sentNotice = completed
			t.links.SendFrame(l.Link, link.EncodeFrame(link.FrameTreeNotice, completed))
		}
		// A resuming host joins the tree within GraftDelay. Only its parent then needs to pull from it.
		awaitsPeer := !l.isClassified && l.peerNotice.Depth == maxTreeDepth && l.peerNotice.Root == l.Peer.Node && !t.IsResuming()
		if awaitsPeer {
			t.scheduleUpdate()
		}
		l.isClassified = l.peerNotice.Root != 0
		isLazy := (t.shouldBeLazy(l) || awaitsPeer) && l != t.backup && !l.peerNotice.IsBackupChild
		isChild := !isLazy && (l.peerNotice.IsChild || l.peerNotice.IsBackupChild) && !t.isUpstream(l) && l != t.bypassChild
		if isLazy != l.isLazy || isChild != l.isChild {
			l.isLazy, l.isChild = isLazy, isChild
			t.handleRoleChange(l)
		}
	}
	t.handleUpdate()
}

// computePosition returns the position that the host would have as a child on l.
func (t *pushTree) computePosition(l *peerLink, layout *hubs.Layout) (position treeNotice, isPossible bool) {
	notice := l.peerNotice
	if l.IsClosed || notice.Root == 0 || notice.Root == t.Self.Node || notice.IsChild ||
		notice.Depth >= maxTreeDepth || notice.Distance >= maxTreeDistance {
		return position, false
	}
	position.treePath = notice.treePath
	switch {
	case l.Peer.Site == t.Self.Site:
		position.Depth = notice.Depth + 1
	case layout.IsHub(l.Peer.Site):
		position.Distance++
	default:
		position.Distance += 2
	}
	return position, l.peerNotice.Sequence >= t.findRequiredSequence(position)
}

// isAdoptable reports whether the peer of l, which offers position, is unlikely to be a former descendant.
func (t *pushTree) isAdoptable(l *peerLink, position treeNotice) bool {
	isLocal, sinceLoss := l.Peer.Site == t.Self.Site, t.updatedAt-t.lostAt
	switch {
	case sinceLoss < t.computeHoldDown(position.Root):
		t.task.ScheduleWithin(t.computeHoldDown(position.Root) - sinceLoss)
		return false
	case isLocal && position.treePath == t.position.treePath:
		// A neighbor that is no deeper can replace a lost parent at once.
		return cmp.Or(cmp.Compare(l.peerNotice.Depth, t.position.Depth), cmp.Compare(l.Peer.Node, t.Self.Node)) < 0
	default:
		return true
	}
}

// computeHoldDown returns the time from the loss of a path until the host adopts one to root. A new root waits
// one electionStep longer for each doubling of its Node, so most hosts adopt only the winner of an election.
func (t *pushTree) computeHoldDown(root hostid.Node) time.Duration {
	if root == t.formerRoot {
		return holdDown
	}
	return holdDown + electionStep*time.Duration(max(0, electionStepCount-bits.LeadingZeros64(uint64(root))))
}

// selectParent keeps the parent unless another neighbor offers a nearer position.
func (t *pushTree) selectParent() {
	layout := hubs.ComputeLayout(t.State.ListPeerEpochs())
	if t.updatedAt >= t.stretchEnd {
		t.formerRoot = t.position.Root
		if !t.State.Supports(replica.FeatureRootSequences) {
			clear(t.knownPaths)
			t.recordPosition()
		}
	}
	t.hasSpokes, t.isInSpoke = len(layout.Spokes) > 0, !layout.IsHub(t.Self.Site)
	t.updateDemotion()
	var parent *peerLink
	best := treeNotice{treePath: treePath{Root: t.Self.Node, IsSpokeRoot: t.isInSpoke || t.isDemoted}}
	if t.parent != nil {
		if position, isPossible := t.computePosition(t.parent, layout); isPossible && position.isNearerThan(best) {
			parent, best = t.parent, position
		}
	}
	for _, l := range t.links.gossipPeers {
		position, isPossible := t.computePosition(l, layout)
		if !isPossible || !position.isNearerThan(best) || !t.isAdoptable(l, position) {
			continue
		}
		// A new parent costs a pull, and a further link into a spoke another copy of each wave.
		isSmallGain := position.Depth+minDepthGain > best.Depth || (l.Peer.Site != t.Self.Site && t.isInSpoke)
		isKept := parent != nil && parent == t.parent && position.Root == best.Root &&
			((position.treePath == best.treePath && isSmallGain) || t.awaitSettling(best, l))
		if !isKept {
			parent, best = l, position
		}
	}
	if parent != t.parent {
		t.CountEvent("overlay.parents_changed")
	}
	if t.position.Root != 0 && best.compare(t.position.treePath) > 0 {
		t.lostAt = t.updatedAt
	}
	if t.position.Root != 0 && t.position.isNearerThan(best) && t.updatedAt >= t.stretchEnd {
		t.stretchEnd = t.updatedAt + stretchDuration
	}
	if best != t.position || parent != t.parent {
		t.movedAt = t.updatedAt
	}
	wasRoot := t.position.Root == t.Self.Node
	t.parent, t.position = parent, best
	for _, l := range t.links.gossipPeers {
		l.requestedSequence = 0
		if position, isPossible := t.computePosition(l, layout); !isPossible && position.Root != 0 && position.isNearerThan(best) {
			l.requestedSequence = t.findRequiredSequence(position)
		}
	}
	t.updateSequence(wasRoot)
	if remaining := t.stretchEnd - t.updatedAt; remaining > 0 {
		t.task.ScheduleWithin(remaining)
	}
}

// updateDemotion keeps a host that has started or resumed from replacing a working root. That would cost an
// election, and stop the waves until the host has caught up. It competes again once no neighbor has a better root.
func (t *pushTree) updateDemotion() {
	hasNotice, hasRoot := false, false
	for _, l := range t.links.gossipPeers {
		if notice := l.peerNotice; notice.Root != 0 {
			hasNotice, hasRoot = true, hasRoot || (!notice.IsSpokeRoot && notice.Root != t.Self.Node)
		}
	}
	t.isDemoted = t.IsResuming() || (t.isDemoted && (hasRoot || !hasNotice))
}

// awaitSettling reports whether the host keeps a working parent, which offers position, for now.
// The link to candidate must be SettleDuration old too: a joiner's links to the seeds offer short paths and close soon.
func (t *pushTree) awaitSettling(position treeNotice, candidate *peerLink) bool {
	movedAt := max(t.movedAt, candidate.EstablishedAt)
	if position != t.position {
		movedAt = t.updatedAt
	}
	remaining := min(movedAt+SettleDuration, t.ringChangedAt+busyDuration) - t.updatedAt
	if remaining <= 0 || position.Depth >= maxSettlingDepth {
		return false
	}
	t.task.ScheduleWithin(remaining)
	return true
}

func (t *pushTree) shouldBeLazy(l *peerLink) bool {
	isTreeLink, isSameTree := l == t.parent || l.peerNotice.IsChild, l.peerNotice.Root == t.position.Root
	if !isTreeLink || !l.isLazy {
		l.attachAt = 0
	}
	if isSameTree || !l.isLazy {
		l.graftAt = 0
	}
	switch {
	case !l.isLazy || (isSameTree && !isTreeLink):
		return isSameTree && !isTreeLink
	case isTreeLink:
		return t.awaitDeadline(&l.attachAt, attachDelay)
	case t.awaitDeadline(&l.graftAt, GraftDelay):
		return true
	default:
		t.CountEvent("overlay.links_grafted")
		return false
	}
}

// awaitDeadline starts a deadline that is 0 with delay, and reports whether it is still ahead.
func (t *pushTree) awaitDeadline(deadline *time.Duration, delay time.Duration) bool {
	*deadline = cmp.Or(*deadline, t.updatedAt+delay)
	if t.updatedAt < *deadline {
		t.task.ScheduleWithin(*deadline - t.updatedAt)
	}
	return t.updatedAt < *deadline
}
