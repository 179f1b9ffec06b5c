package epoch

import (
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

const (
	// GenerationGap is the number of generations that a release skips for each closure. It exceeds
	// the generations that closed domains may have decided unseen, so their records lose the merge.
	GenerationGap = 1 << 16
	// MaxClosureCount keeps the sum of all gaps within half of the 32 bits of a generation.
	MaxClosureCount = 255
)

// ClosureProgress is what an epoch records about the cluster's closures.
type ClosureProgress struct {
	// Count is the number of closures that the coordinator had.
	Count uint32 `cbor:"1,keyasint,omitempty"`
	// Since is the number of the first epoch with that Count, or 0 if the domain was founded with it.
	Since uint32 `cbor:"2,keyasint,omitempty"`
	// ReleasedCount is the Count of the domain's last release.
	ReleasedCount uint32 `cbor:"3,keyasint,omitempty"`
}

// IsReleased reports whether the closures that e records no longer restrict the domain's takeovers.
func (e *Epoch) IsReleased() bool { return e.Closure.ReleasedCount == e.Closure.Count }

// IsSettled reports whether every host that the domain has admitted has reported its ring
// and its pending exports after it stored the closures of e, or is retired. An admission
// without these closures has a row one epoch after Since at the latest.
func (e *Epoch) IsSettled() bool {
	return e.Number > e.Closure.Since && !slices.ContainsFunc(e.Members, e.isUnsettled)
}

func (e *Epoch) isUnsettled(member *Member) bool {
	return e.GetInterval(member).LastAnswered < e.Closure.Since
}

// ListSettlementBlockers returns the suspended members that must answer or be fenced before the
// domain settles: those that are silent since the closure, and those that block a retirement.
func (e *Epoch) ListSettlementBlockers() (blockers []*Member) {
	for _, member := range e.Members {
		if member.State == Suspended && e.isUnsettled(member) {
			blockers = append(blockers, member)
		}
	}
	for fenced, linked := range e.FindBlockers() {
		if e.isUnsettled(fenced) {
			blockers = append(blockers, linked...)
		}
	}
	slices.SortFunc(blockers, compareMembers)
	return slices.Compact(blockers)
}

// FindConfirmedMember returns the unfenced row of node that has answered a poll after the
// epoch of its identity, or nil. Its host can no longer abandon that identity.
func FindConfirmedMember(epochs []*Epoch, node hostid.Node) *Member {
	for _, newest := range epochs {
		for _, member := range newest.ListNodeMembers(node) {
			if member.State != Fenced && newest.GetInterval(member).LastAnswered > member.ID.Epoch {
				return member
			}
		}
	}
	return nil
}

// recordClosures sets the progress of e, the successor of polled, and adds the generation gap to a releasing epoch.
func (e *Epoch) recordClosures(polled *Epoch, poll *PollResult) {
	e.Closure = polled.Closure
	if count := poll.Closures.Count(); count > e.Closure.Count {
		e.Closure.Count, e.Closure.Since, e.NeedsFollowUp = count, e.Number, true
	}
	if !poll.HasRelease || e.IsReleased() {
		return
	}
	e.Closure.ReleasedCount = e.Closure.Count
	if e.TakesOverLockedRanges(poll.Closures) {
		e.Generation = max(e.Generation, poll.MaxEpochGeneration) + GenerationGap*e.Closure.Count
		// The first round that finds no locked range releases the other domains.
		e.NeedsFollowUp = true
	}
}

// TakesOverLockedRanges reports whether e belongs to the takeover domain of closures, and is released for all of them.
func (e *Epoch) TakesOverLockedRanges(closures *Closures) bool {
	return e.Closure.ReleasedCount == closures.Count() && e.Domain == closures.FindTakeoverDomain()
}

// findLockedRangeHolder returns the identity of the only host that can have adopted a
// locked range of owner. It returns zero if the release has shown that none exists.
func findLockedRangeHolder(owner hostid.ID, poll *PollResult) hostid.ID {
	if !poll.Closures.IsClosed(owner.Domain) {
		return owner
	}
	if survivor := FindConfirmedMember(poll.Epochs, owner.Node); survivor != nil {
		return survivor.ID
	}
	return hostid.ID{}
}

// mayBeLateRecord reports whether register may derive from a locked range without the takeover
// domain knowing of it: it is a refused grant, or its author was retired in e or earlier.
func (e *Epoch) mayBeLateRecord(register ring.Register) bool {
	author := register.Author
	hasRetiredAuthor := author.Domain == e.Domain && !author.IsPool() && e.IsRetired(author)
	return register.Owner.IsPool() || hasRetiredAuthor
}
