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
	// snapshotLifetime leaves convergenceTimeout until compareBounds, and as much for that.
	snapshotLifetime = time.Minute
	// maxSnapshotCount limits the snapshots of a host. A further one evicts the oldest.
	maxSnapshotCount = 32
)

// ringSnapshot is a host's ring in one pass of a check.
type ringSnapshot struct {
	id   uint64
	ring *ring.Ring
}

// ringBounds holds the registers that the checking host has changed during a check, as they were before the
// first pass and are now. Registers only grow, so a snapshot's register lies between the two unless a record
// was in transit from the first pass to the snapshot, or from the snapshot until now, however often either ring has changed.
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

// boundsBatch is the bounds of some segments, which fit into one message.
type boundsBatch struct {
	ringBounds
	segmentIndexes map[int]bool
}

// collectBounds covers the segments in which any of hosts differs. It fails if one segment
// exceeds a message, or if the blocks have changed.
func (c *check) collectBounds(hosts hostSet) (batches []*boundsBatch, isCollected bool) {
	if plan := c.state.Plan(); plan.Size() != c.initialPlan.Size() || !plan.Extends(c.initialPlan) {
		return nil, false
	}
	indexes := map[int]bool{}
	for node := range hosts {
		for _, segment := range c.differences[node] {
			indexes[segment.index] = true
		}
	}
	var batch *boundsBatch
	for _, index := range slices.Sorted(maps.Keys(indexes)) {
		current := slices.Collect(c.state.Ring().Ranges(getSegmentSpan(c.initialRing, index)))
		upper := c.initialRing.Clone().Merge(current...).Changed
		var lower ring.Records
		for _, changed := range upper {
			lower = slices.AppendSeq(lower, c.initialRing.Ranges(changed.Span))
		}
		if max(len(lower), len(upper)) > ring.BatchSize {
			return nil, false
		}
		if batch == nil || max(len(batch.Lower)+len(lower), len(batch.Upper)+len(upper)) > ring.BatchSize {
			batch = &boundsBatch{segmentIndexes: map[int]bool{}}
			batches = append(batches, batch)
		}
		batch.Lower, batch.Upper, batch.segmentIndexes[index] = append(batch.Lower, lower...), append(batch.Upper, upper...), true
	}
	return batches, true
}

// compareBounds removes the segments of hosts from c.differences in which the snapshot with snapshotID lies within
// the bounds, and calls done once. A host that has lost its snapshot counts as unreached, as do all if collectBounds fails.
func (c *check) compareBounds(hosts hostSet, snapshotID uint64, done func()) {
	batches, isCollected := c.collectBounds(hosts)
	if !isCollected {
		c.markUnreached(c.differences.selectDiffering(hosts))
	}
	c.sendBounds(hosts, snapshotID, batches, hashSegments(c.state.Ring()), done)
}

// sendBounds polls for one of batches at a time. upperHashes are those of the ring from which they were collected.
func (c *check) sendBounds(hosts hostSet, snapshotID uint64, batches []*boundsBatch, upperHashes []uint32, done func()) {
	if len(batches) == 0 {
		done()
		return
	}
	isInBatch := func(segment segmentDifference) bool { return batches[0].segmentIndexes[segment.index] }
	c.startPoll(poll{
		request: pollRequest{SnapshotID: snapshotID, Bounds: &batches[0].ringBounds}, targets: c.differences.selectHosts(hosts, isInBatch),
		receive: func(from hostid.Node, answer *report) {
			if answer.Comparison == nil {
				c.markUnreached(hostSet{from: answer.describeHost()})
			} else if !answer.Comparison.IsBelowLower {
				c.differences.removeSegments(from, func(segment segmentDifference) bool {
					return isInBatch(segment) && answer.Comparison.Hashes[segment.index] == upperHashes[segment.index]
				})
			}
		},
		done: func(unanswered hostSet) {
			c.markUnreached(unanswered)
			c.sendBounds(hosts, snapshotID, batches[1:], upperHashes, done)
		},
	})
}
