package replica

import (
	"cmp"
	"iter"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/ring"
)

const (
	// MaxEntrySpanCount limits the spans of one HistoryEntry.
	MaxEntrySpanCount = 1024
	// maxHistoryCost limits the entries to 2 MB. A span costs 1, and an entry entryCost more.
	maxHistoryCost = 1 << 18
	entryCost      = 6
	// maxCheckpointCount covers over half an hour of waves under load.
	maxCheckpointCount = 2048
	// recentDigestCount is the number of the ring's own past digests that a History remembers.
	recentDigestCount = 256
)

// WaveID names the ring that a wave has produced: its digest, or the hash of the wave and its base.
// Both follow from the content, so no restored disk or clone can give one WaveID to two rings.
// 0 is the empty ring.
type WaveID = uint64

// HistoryEntry is one change of the ring.
type HistoryEntry struct {
	Spans  []block.Span
	Source env.LinkID
	// chain, unless 0, marks a change that the later checkpoints of that chain include.
	chain uint32
}

// Checkpoint relates the local ring to that of one wave, which it includes. The wave's ring in turn
// includes the changes before coveredEnd, and those of chain before chainEnd. All others are uncovered.
type Checkpoint struct {
	ID WaveID
	// base is an earlier wave that this one includes.
	base WaveID
	// coveredEnd is an index of the History, or 0 if nothing is known to be covered.
	coveredEnd, chainEnd uint64
	chain                uint32
}

// Base returns an earlier wave that the wave includes.
func (c Checkpoint) Base() WaveID { return c.base }

// CoveredEnd returns an index of the History at which the wave's ring included the whole local ring, or 0.
func (c Checkpoint) CoveredEnd() uint64 { return c.coveredEnd }

// History holds the spans of the ring's recent changes, and the checkpoints of the waves that the ring
// includes. A peer that includes one of those waves lacks at most the records in its uncovered spans.
// The indexes of the entries start at 1, and have a meaning only inside one process.
type History struct {
	entries    []HistoryEntry
	firstIndex uint64
	cost       int
	// checkpoints holds the oldest first.
	checkpoints []Checkpoint
	lastChain   uint32

	// digests is a circular buffer. The ring only grows, so it includes every ring with one of these digests.
	digests     [recentDigestCount]uint64
	digestIndex int
}

func newHistory() *History {
	return &History{firstIndex: 1, checkpoints: []Checkpoint{{coveredEnd: 1}}}
}

// End returns the index of the next change.
func (h *History) End() uint64 { return h.firstIndex + uint64(len(h.entries)) }

// FindCheckpoint returns the newest checkpoint of a wave that the ring includes.
func (h *History) FindCheckpoint(id WaveID) (checkpoint Checkpoint, found bool) {
	for _, candidate := range slices.Backward(h.checkpoints) {
		if candidate.ID == id {
			return candidate, true
		}
	}
	return Checkpoint{ID: id}, id == 0 || slices.Contains(h.digests[:], id)
}

// GetNewestCheckpoint returns the checkpoint that was stored last, or that of the empty ring.
func (h *History) GetNewestCheckpoint() Checkpoint {
	if len(h.checkpoints) == 0 {
		return Checkpoint{}
	}
	return h.checkpoints[len(h.checkpoints)-1]
}

// ListCheckpoints returns all checkpoints, oldest first. The caller must not modify them.
func (h *History) ListCheckpoints() []Checkpoint { return h.checkpoints }

// IsAncestor reports whether the wave later is known to include the wave earlier.
func (h *History) IsAncestor(earlier, later WaveID) bool {
	for index := len(h.checkpoints) - 1; index >= 0 && later != earlier; index-- {
		if candidate := h.checkpoints[index]; candidate.ID == later && candidate.base != 0 {
			later = candidate.base
		}
	}
	return earlier == 0 || earlier == later
}

// Includes reports whether the ring is known to include the ring with a digest or WaveID.
func (h *History) Includes(id WaveID) bool {
	_, found := h.FindCheckpoint(id)
	return found
}

// SampleCheckpoints returns about 30 of the newest checkpoints, and older ones at exponentially growing distances.
func (h *History) SampleCheckpoints() (sample []Checkpoint) {
	for distance := 1; distance <= len(h.checkpoints); distance += 1 + max(0, distance-24)/4 {
		sample = append(sample, h.checkpoints[len(h.checkpoints)-distance])
	}
	return sample
}

// IsBounded reports whether the History can list the uncovered changes of checkpoint.
func (h *History) IsBounded(checkpoint Checkpoint) bool {
	return checkpoint.coveredEnd >= h.firstIndex
}

// IterateUncovered yields the index and the entry of each uncovered change. IsBounded(checkpoint) must hold.
func (h *History) IterateUncovered(checkpoint Checkpoint) iter.Seq2[uint64, HistoryEntry] {
	return func(yield func(uint64, HistoryEntry) bool) {
		for index := checkpoint.coveredEnd; index < h.End(); index++ {
			if !h.isInChain(index, checkpoint) && !yield(index, h.entries[index-h.firstIndex]) {
				return
			}
		}
	}
}

// ListUncovered returns the uncovered spans of checkpoint, unless they are unknown or over maxCount.
func (h *History) ListUncovered(checkpoint Checkpoint, maxCount int) (spans []block.Span, isComplete bool) {
	if !h.IsBounded(checkpoint) {
		return nil, false
	}
	for _, entry := range h.IterateUncovered(checkpoint) {
		if len(spans)+len(entry.Spans) > maxCount {
			return nil, false
		}
		spans = append(spans, entry.Spans...)
	}
	return spans, true
}

// ListMissing returns the spans in which a peer may lack records. That peer includes the wave of checkpoint,
// the local ring at the index includedEnd, and the changes from source. isComplete is false if the spans are unknown.
func (h *History) ListMissing(checkpoint Checkpoint, includedEnd uint64, source env.LinkID) (spans []block.Span, isComplete bool) {
	if checkpoint.coveredEnd = max(checkpoint.coveredEnd, includedEnd); !h.IsBounded(checkpoint) {
		return nil, false
	}
	for _, entry := range h.IterateUncovered(checkpoint) {
		if entry.Source != source {
			spans = append(spans, entry.Spans...)
		}
	}
	return spans, true
}

// StartChain returns a chain that no change belongs to yet.
func (h *History) StartChain() uint32 {
	h.lastChain++
	return h.lastChain
}

func (h *History) isInChain(index uint64, checkpoint Checkpoint) bool {
	return checkpoint.chain != 0 && index < checkpoint.chainEnd && h.entries[index-h.firstIndex].chain == checkpoint.chain
}

// selectChain returns the chain of the wave that follows base. A chain has no branches, so that each of
// its checkpoints includes the earlier ones.
func (h *History) selectChain(base Checkpoint) uint32 {
	for _, candidate := range slices.Backward(h.checkpoints) {
		if candidate.chain == base.chain {
			if base.chain != 0 && candidate == base {
				return base.chain
			}
			break
		}
	}
	return h.StartChain()
}

func (h *History) addRecords(records ring.Records, source env.LinkID, chain uint32, digest uint64) {
	if len(records) == 0 {
		return
	}
	spans := make([]block.Span, len(records))
	for index := range records {
		spans[index] = records[index].Span
	}
	h.addSpans(spans, source, chain)
	h.digestIndex = (h.digestIndex + 1) % recentDigestCount
	h.digests[h.digestIndex] = digest
}

func (h *History) addSpans(spans []block.Span, source env.LinkID, chain uint32) {
	for chunk := range slices.Chunk(spans, MaxEntrySpanCount) {
		h.entries = append(h.entries, HistoryEntry{chunk, source, chain})
		h.cost += entryCost + len(chunk)
	}
	for h.cost > maxHistoryCost {
		h.cost -= entryCost + len(h.entries[0].Spans)
		h.entries[0] = HistoryEntry{}
		h.entries = h.entries[1:]
		h.firstIndex++
	}
}

// addCheckpoint completes and stores the checkpoint of a wave that the ring, which has digest, includes.
func (h *History) addCheckpoint(checkpoint Checkpoint, digest uint64) Checkpoint {
	checkpoint.chainEnd = h.End()
	if checkpoint.ID == digest {
		checkpoint.coveredEnd = h.End()
	}
	for h.IsBounded(checkpoint) && checkpoint.coveredEnd < h.End() && h.isInChain(checkpoint.coveredEnd, checkpoint) {
		checkpoint.coveredEnd++
	}
	if len(h.checkpoints) == maxCheckpointCount {
		h.checkpoints = h.checkpoints[1:]
	}
	h.checkpoints = append(h.checkpoints, checkpoint)
	return checkpoint
}

// reset forgets all changes, and the rings that the local one has included. No earlier index stays valid.
func (h *History) reset() {
	h.firstIndex, h.entries, h.cost = h.End()+1, nil, 0
	h.checkpoints = nil
	clear(h.digests[:])
}

// JoinSpans sorts spans in place, and joins those that overlap or are adjacent.
func JoinSpans(spans []block.Span) []block.Span {
	slices.SortFunc(spans, func(a, b block.Span) int { return cmp.Compare(a.First, b.First) })
	joined := spans[:0]
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && span.First <= joined[last].End {
			joined[last].End = max(joined[last].End, span.End)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}
