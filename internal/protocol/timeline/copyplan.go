package timeline

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
)

// maxHandoverFailureCount is the number of requests without progress after which a leaving host skips their recipient.
const maxHandoverFailureCount = 3

// recipient is the target of a copyRequest.
type recipient struct {
	node hostid.Node
	// isForced is that of the request. Only the answer to an unforced one shows that node is a holder.
	isForced bool
	// needsSync is that of the request.
	needsSync bool
}

type copyKey struct {
	segment SegmentID
	recipient
}

// remoteCopy is another host's copy of a segment.
type remoteCopy struct {
	// size is valid if isKnown.
	size    int64
	isKnown bool
	// failure is 0, or the refusedSize or unwritableSize of the latest request. A timeout counts as refusedSize.
	failure int64
	// retryAt is the loop time at which retryDelay ends, after a failure.
	retryAt, retryDelay time.Duration
}

func (c *remoteCopy) isExpired() bool { return c.isKnown && c.size == ExpiredSize }

// isComplete also holds if the other host needs no copy, because the segment has expired there.
func (c *remoteCopy) isComplete(segment Segment) bool { return c.isKnown && c.size >= segment.Size }

// copyPlan is the work that the stored segments need.
type copyPlan struct {
	replicator *Replicator
	// copies replaces Replicator.copies.
	copies map[copyKey]*remoteCopy
	// recipient gets parts in the next request.
	recipient recipient
	parts     []part
	obsolete  []SegmentID
	// hasOwnPart means that a part is of the host's own segment, and isPostponed that a segment must wait.
	hasOwnPart, isPostponed bool
	handover                HandoverResult
}

func (r *Replicator) planCopies() *copyPlan {
	r.placement.setEpochs(r.State)
	segments := r.Store.List()
	isOwn := func(segment Segment) bool { return segment.ID.Source == r.Self }
	own := slices.DeleteFunc(slices.Clone(segments), func(segment Segment) bool { return !isOwn(segment) })
	plan := &copyPlan{replicator: r, copies: make(map[copyKey]*remoteCopy, len(segments))}
	hasNewerSegment := map[Source]bool{}
	for _, segment := range slices.Concat(own, slices.DeleteFunc(segments, isOwn)) {
		source := segment.ID.Source
		holders, spares := r.placement.listHolders(source)
		switch index := slices.Index(holders, r.Self.Node); {
		case r.handoverFailures != nil:
			plan.planHandover(segment, r.appendNeighbors(slices.Concat(holders, spares)))
		case index < 0 && source.Node != r.Self.Node:
			plan.planRemoval(segment, holders)
		default:
			plan.planForwarding(segment, slices.Concat(holders[index+1:], holders[:max(index, 0)]), spares)
			// The source may have lost a segment that it no longer appends to.
			if index == 1 && holders[0] == source.Node && hasNewerSegment[source] {
				plan.requestCopy(segment, recipient{node: source.Node})
			}
		}
		hasNewerSegment[source] = true
	}
	r.copies = plan.copies
	return plan
}

// planForwarding copies segment to the first of successors that accepts it, and to one of spares for each whose disk refuses it.
func (p *copyPlan) planForwarding(segment Segment, successors, spares []hostid.Node) {
	for _, holder := range successors {
		if holder == segment.ID.Source.Node {
			return
		}
		remote := p.requestCopy(segment, recipient{node: holder})
		for needsSpare := remote != nil && remote.failure == unwritableSize; needsSpare && len(spares) > 0; spares = spares[1:] {
			spare := p.requestCopy(segment, recipient{node: spares[0], isForced: true})
			needsSpare = spare == nil || spare.failure != 0
		}
		if remote != nil && remote.failure == 0 && !remote.isExpired() {
			return
		}
	}
}

// planRemoval is for a host that is no holder. It deletes segment once all holders have synced it.
func (p *copyPlan) planRemoval(segment Segment, holders []hostid.Node) {
	for _, holder := range holders {
		// One transfer at a time is enough, because that holder forwards the segment.
		if remote := p.requestDurableCopy(segment, recipient{node: holder}); remote != nil && remote.failure == 0 && !remote.isComplete(segment) {
			return
		}
	}
	isMissing := func(holder hostid.Node) bool {
		remote := p.copies[copyKey{segment.ID, recipient{node: holder, needsSync: true}}]
		return remote == nil || !remote.isComplete(segment)
	}
	if len(holders) > 0 && !slices.ContainsFunc(holders, isMissing) {
		p.obsolete = append(p.obsolete, segment.ID)
	}
}

// appendNeighbors adds the hosts that take a leaving host's segment whose own site is unreachable.
func (r *Replicator) appendNeighbors(candidates []hostid.Node) []hostid.Node {
	neighbors := r.Network.Neighbors()
	for _, peer := range neighbors[:min(len(neighbors), holderCount)] {
		if !slices.Contains(candidates, peer.Node) {
			candidates = append(candidates, peer.Node)
		}
	}
	return candidates
}

// planHandover is for a host that has left. It copies segment to one of candidates, which then forwards it.
func (p *copyPlan) planHandover(segment Segment, candidates []hostid.Node) {
	r := p.replicator
	var usable []hostid.Node
	var isExpired, isRefused, hasUnreachable bool
	for _, node := range candidates {
		remote := p.keepCopy(segment, recipient{node: node, isForced: true})
		if remote.isComplete(segment) && !remote.isExpired() {
			remote = p.keepCopy(segment, recipient{node: node, isForced: true, needsSync: true})
		}
		isRefused = isRefused || remote.failure == unwritableSize
		switch {
		case remote.isExpired():
			isExpired = true
		case remote.isComplete(segment):
			return
		case r.Network.IsUnreachable(node):
			hasUnreachable = true
		case node != r.Self.Node && r.handoverFailures[node] < maxHandoverFailureCount:
			usable = append(usable, node)
		}
	}
	switch {
	case len(usable) > 0:
		node := slices.MinFunc(usable, func(first, second hostid.Node) int {
			return cmp.Compare(r.handoverFailures[first], r.handoverFailures[second])
		})
		p.requestDurableCopy(segment, recipient{node: node, isForced: true})
	case isExpired:
	case hasUnreachable && !isRefused:
		p.handover.UnreachedCount++
	default:
		p.handover.RefusedCount++
	}
}

// keepCopy carries what is known of target's copy of segment over to this plan.
func (p *copyPlan) keepCopy(segment Segment, target recipient) *remoteCopy {
	key := copyKey{segment.ID, target}
	p.copies[key] = cmp.Or(p.copies[key], p.replicator.copies[key], &remoteCopy{})
	return p.copies[key]
}

// requestDurableCopy is requestCopy for a host that is about to drop segment. Only a complete copy is
// synced, so that a long transfer does not compete with the recipient's allocations for its disk.
func (p *copyPlan) requestDurableCopy(segment Segment, target recipient) *remoteCopy {
	if remote := p.requestCopy(segment, target); remote == nil || !remote.isComplete(segment) {
		return remote
	}
	target.needsSync = true
	return p.requestCopy(segment, target)
}

// requestCopy adds the part of segment that target lacks to this plan or a later one. It returns nil if target is unreachable.
func (p *copyPlan) requestCopy(segment Segment, target recipient) *remoteCopy {
	r := p.replicator
	if target.node == r.Self.Node || r.Network.IsUnreachable(target.node) {
		return nil
	}
	remote := p.keepCopy(segment, target)
	switch {
	case remote.isComplete(segment):
	case r.Environment.Now() < remote.retryAt || len(p.parts) == maxPartCount || (len(p.parts) > 0 && p.recipient != target):
		p.isPostponed = true
	default:
		p.recipient, p.hasOwnPart = target, p.hasOwnPart || segment.ID.Source == r.Self
		p.parts = append(p.parts, part{Segment: segment.ID, Offset: remote.size})
	}
	return remote
}
