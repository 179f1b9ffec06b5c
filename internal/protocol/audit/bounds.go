package audit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

const (
	// snapshotLifetime exceeds the longest time from lastPass to the end of compareBounds.
	snapshotLifetime = time.Minute
	// maxSnapshotCount limits the snapshots of a host. A further one evicts the oldest.
	maxSnapshotCount = 32
)

// ringSnapshot is a host's ring in the lastPass of one check.
type ringSnapshot struct {
	id   uint64
	ring *ring.Ring
}

// ringBounds holds the registers that the checking host has changed during a check, as they were two
// passIntervals before and after the snapshots. Registers only grow, so a snapshot's register lies
// between the two unless a record was in transit for that long, however often either ring has changed.
type ringBounds struct {
	Lower ring.Records `cbor:"1,keyasint,omitempty"`
	Upper ring.Records `cbor:"2,keyasint,omitempty"`
}

// boundsComparison relates a snapshot to a ringBounds.
type boundsComparison struct {
	IsBelowLower bool `cbor:"1,keyasint,omitempty"`
	// Hashes are those of the snapshot after a merge of Upper. They differ from the checking
	// host's if a register exceeds Upper, or if one outside the bounds differs.
	Hashes []uint32 `cbor:"2,keyasint"`
}

// findSnapshot returns nil if the host has no snapshot with id.
func (a *Auditor) findSnapshot(id uint64) *ring.Ring {
	for _, snapshot := range a.snapshots {
		if snapshot.id == id {
			return snapshot.ring
		}
	}
	return nil
}

// takeSnapshot keeps the first snapshot with id, because a repeated request can arrive after its pass.
func (a *Auditor) takeSnapshot(id uint64) {
	if a.findSnapshot(id) != nil {
		return
	}
	if len(a.snapshots) == maxSnapshotCount {
		a.snapshots = slices.Delete(a.snapshots, 0, 1)
	}
	a.snapshots = append(a.snapshots, ringSnapshot{id, a.state.Ring().Clone()})
	a.environment.AfterFunc(snapshotLifetime, func() {
		a.snapshots = slices.DeleteFunc(a.snapshots, func(snapshot ringSnapshot) bool { return snapshot.id == id })
	})
}

// compareSnapshot returns nil if the host has no snapshot with id, or if bounds are invalid for it.
func (a *Auditor) compareSnapshot(id uint64, bounds *ringBounds) *boundsComparison {
	snapshot := a.findSnapshot(id)
	if snapshot == nil || cmp.Or(bounds.Lower.Validate(snapshot.Span().End), bounds.Upper.Validate(snapshot.Span().End)) != nil {
		return nil
	}
	merged := snapshot.Clone()
	isBelowLower := len(merged.Merge(bounds.Lower...).Changed) > 0
	merged.Load(bounds.Upper)
	return &boundsComparison{isBelowLower, hashSegments(merged)}
}

// collectBounds covers the segments in which any of hosts differs.
func (c *check) collectBounds(hosts hostSet) *ringBounds {
	indexes := map[int]bool{}
	for node := range hosts {
		for _, segment := range c.differences[node] {
			indexes[segment.index] = true
		}
	}
	var current ring.Records
	for _, index := range slices.Sorted(maps.Keys(indexes)) {
		current = slices.AppendSeq(current, c.state.Ring().Ranges(getSegmentSpan(c.initialRing, index)))
	}
	bounds := &ringBounds{Upper: c.initialRing.Clone().Merge(current...).Changed}
	for _, changed := range bounds.Upper {
		bounds.Lower = slices.AppendSeq(bounds.Lower, c.initialRing.Ranges(changed.Span))
	}
	return bounds
}

// compareBounds follows lastDifferencePass, and calls done once. It removes those of unproven from
// c.differences whose snapshot lies within the bounds. A host that has lost its snapshot counts as
// unreached, as do all if the bounds exceed a message or the blocks have changed.
func (c *check) compareBounds(unproven hostSet, done func()) {
	var bounds *ringBounds
	if plan := c.state.Plan(); plan.Size() == c.initialPlan.Size() && plan.Extends(c.initialPlan) {
		bounds = c.collectBounds(unproven)
	}
	if bounds == nil || max(len(bounds.Lower), len(bounds.Upper)) > ring.BatchSize {
		c.markUnreached(unproven)
		done()
		return
	}
	upperHashes := hashSegments(c.state.Ring())
	c.startPoll(poll{
		request: pollRequest{SnapshotID: c.snapshotID, Bounds: bounds}, targets: unproven,
		receive: func(from hostid.Node, answer *report) {
			hasOtherHash := func(segment segmentDifference) bool {
				return answer.Comparison.Hashes[segment.index] != upperHashes[segment.index]
			}
			switch {
			case answer.Comparison == nil:
				c.markUnreached(hostSet{from: answer.describeHost()})
			case !answer.Comparison.IsBelowLower && !slices.ContainsFunc(c.differences[from], hasOtherHash):
				delete(c.differences, from)
			}
		},
		done: func(unanswered hostSet) {
			c.markUnreached(unanswered)
			done()
		},
	})
}
