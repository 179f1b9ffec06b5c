package replica

import (
	"iter"
	"math"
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
	// At maxCheckpointCount, a History keeps the newest recentCheckpointCount, and up to sparseCheckpointCount
	// earlier ones whose IDs are multiples of sparseDivisor. Those cover over an hour of waves under load.
	maxCheckpointCount, recentCheckpointCount, sparseCheckpointCount = 2048, 512, 1024
	sparseDivisor                                                    = 16
	// maxSampleStep keeps a sample below 62 checkpoints.
	maxSampleStep = 128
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
	// earlierSpanCount is History.spanCount before the change.
	earlierSpanCount uint64
}

// WaveLink states that the ring of the wave ID includes that of the wave Base.
type WaveLink struct {
	_        struct{} `cbor:",toarray"`
	Base, ID WaveID
}

// Checkpoint relates the local ring to that of one wave, which it includes. The wave's ring in turn
// includes the changes of the Coverage.
type Checkpoint struct {
	WaveLink
	Coverage
}

// isSparse depends only on the wave, so both sides of a split keep the same old checkpoints.
func (c Checkpoint) isSparse() bool { return c.ID%sparseDivisor == 0 }

// History holds the spans of the ring's recent changes, and the checkpoints of the waves that the ring
// includes. A peer that includes one of those waves lacks at most the records in its uncovered spans.
// The indexes of the entries start at 1, and have a meaning only inside one process.
type History struct {
	entries    []HistoryEntry
	firstIndex uint64
	cost       int
	// spanCount counts the spans of all entries, including the discarded ones.
	spanCount uint64
	// checkpoints holds the oldest first.
	checkpoints []Checkpoint
	// checkpointIndexes locates the newest checkpoint of each wave.
	checkpointIndexes map[WaveID]int

	// digests is a circular buffer. The ring only grows, so it includes every ring with one of these digests.
	digests     [recentDigestCount]uint64
	digestIndex int
}

func newHistory() *History {
	return &History{firstIndex: 1, checkpoints: []Checkpoint{{Coverage: CoverBefore(1)}}, checkpointIndexes: map[WaveID]int{0: 0}}
}

// End returns the index of the next change.
func (h *History) End() uint64 { return h.firstIndex + uint64(len(h.entries)) }

// FindCheckpoint returns the newest checkpoint of a wave that the ring includes.
func (h *History) FindCheckpoint(id WaveID) (checkpoint Checkpoint, found bool) {
	if index, isStored := h.checkpointIndexes[id]; isStored {
		return h.checkpoints[index], true
	}
	return Checkpoint{WaveLink: WaveLink{ID: id}}, id == 0 || slices.Contains(h.digests[:], id)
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

// ListLineage returns links from the waves known, or from earlier ones, to the wave head, oldest first.
// Of the links between other waves it returns the newest maxCount.
func (h *History) ListLineage(head WaveID, known []WaveID, maxCount int) (links []WaveLink) {
	var shortcuts []WaveLink
	isAncestor := map[WaveID]bool{head: true}
	for _, candidate := range slices.Backward(h.checkpoints) {
		switch {
		case !isAncestor[candidate.ID] || isAncestor[candidate.Base] || slices.Contains(known, candidate.ID):
		case len(links) < maxCount:
			isAncestor[candidate.Base], links = candidate.Base != 0, append(links, candidate.WaveLink)
		default:
			isAncestor[candidate.Base] = candidate.Base != 0
			if slices.Contains(known, candidate.Base) {
				shortcuts = append(shortcuts, WaveLink{Base: candidate.Base, ID: head})
			}
		}
	}
	slices.Reverse(links)
	return append(links, shortcuts...)
}

// FindClosestCheckpoint returns the recent checkpoint with the fewest uncovered spans, or the zero value.
func (h *History) FindClosestCheckpoint() (closest Checkpoint) {
	leastCount := uint64(math.MaxUint64)
	for _, candidate := range h.SampleCheckpoints() {
		if !h.IsBounded(candidate.Coverage) {
			continue
		}
		var count uint64
		for _, gap := range candidate.gaps {
			count += h.countSpansBefore(gap.end) - h.countSpansBefore(gap.first)
		}
		if count < leastCount {
			closest, leastCount = candidate, count
		}
	}
	return closest
}

func (h *History) countSpansBefore(index uint64) uint64 {
	if index >= h.End() {
		return h.spanCount
	}
	return h.entries[index-h.firstIndex].earlierSpanCount
}

// Includes reports whether the ring is known to include the ring with a digest or WaveID.
func (h *History) Includes(id WaveID) bool {
	_, found := h.FindCheckpoint(id)
	return found
}

// SampleCheckpoints returns about 30 of the newest checkpoints, and older ones at exponentially growing distances.
// It prefers those that a peer keeps longest.
func (h *History) SampleCheckpoints() (sample []Checkpoint) {
	for distance := 1; distance <= len(h.checkpoints); {
		step := min(1+max(0, distance-24)/4, maxSampleStep)
		index := len(h.checkpoints) - distance
		selected := h.checkpoints[index]
		for _, candidate := range slices.Backward(h.checkpoints[max(0, index-step+1) : index+1]) {
			if candidate.isSparse() && candidate.ID != 0 {
				selected = candidate
				break
			}
		}
		sample, distance = append(sample, selected), distance+step
	}
	return sample
}

// IsBounded reports whether the History can list the changes that coverage leaves uncovered.
func (h *History) IsBounded(coverage Coverage) bool { return coverage.CoveredEnd() >= h.firstIndex }

// IterateUncovered yields the index and the entry of each uncovered change. IsBounded(coverage) must hold.
func (h *History) IterateUncovered(coverage Coverage) iter.Seq2[uint64, HistoryEntry] {
	return func(yield func(uint64, HistoryEntry) bool) {
		for _, gap := range coverage.gaps {
			for index := gap.first; index < min(gap.end, h.End()); index++ {
				if !yield(index, h.entries[index-h.firstIndex]) {
					return
				}
			}
		}
	}
}

// ListUncovered returns the uncovered spans of coverage, unless they are unknown or over maxCount.
func (h *History) ListUncovered(coverage Coverage, maxCount int) (spans []block.Span, isComplete bool) {
	if !h.IsBounded(coverage) {
		return nil, false
	}
	for _, entry := range h.IterateUncovered(coverage) {
		if len(spans)+len(entry.Spans) > maxCount {
			return nil, false
		}
		spans = append(spans, entry.Spans...)
	}
	return spans, true
}

// ListMissing returns the spans in which a peer may lack records. That peer includes the changes of
// coverage, and those from source. isComplete is false if the spans are unknown.
func (h *History) ListMissing(coverage Coverage, source env.LinkID) (spans []block.Span, isComplete bool) {
	if !h.IsBounded(coverage) {
		return nil, false
	}
	count := 0
	for _, entry := range h.IterateUncovered(coverage) {
		if entry.Source != source {
			count += len(entry.Spans)
		}
	}
	spans = slices.Grow(spans, count)
	for _, entry := range h.IterateUncovered(coverage) {
		if entry.Source != source {
			spans = append(spans, entry.Spans...)
		}
	}
	return spans, true
}

// addRecords returns the Coverage of the new entries.
func (h *History) addRecords(records ring.Records, source env.LinkID, digest uint64) Coverage {
	if len(records) == 0 {
		return Coverage{}
	}
	firstIndex := h.End()
	spans := make([]block.Span, len(records))
	for index := range records {
		spans[index] = records[index].Span
	}
	h.addSpans(spans, source)
	h.digestIndex = (h.digestIndex + 1) % recentDigestCount
	h.digests[h.digestIndex] = digest
	return coverRange(firstIndex, h.End())
}

func (h *History) addSpans(spans []block.Span, source env.LinkID) {
	for chunk := range slices.Chunk(spans, MaxEntrySpanCount) {
		h.entries = append(h.entries, HistoryEntry{chunk, source, h.spanCount})
		h.spanCount += uint64(len(chunk))
		h.cost += entryCost + len(chunk)
	}
	for h.cost > maxHistoryCost {
		h.cost -= entryCost + len(h.entries[0].Spans)
		h.entries[0] = HistoryEntry{}
		h.entries = h.entries[1:]
		h.firstIndex++
	}
}

// addCheckpoint stores the checkpoint of a wave that the ring, which has digest, includes.
// The wave covers coverage, and whatever its base and its earlier checkpoint do.
func (h *History) addCheckpoint(link WaveLink, coverage Coverage, digest uint64) Checkpoint {
	base, _ := h.FindCheckpoint(link.Base)
	known, _ := h.FindCheckpoint(link.ID)
	checkpoint := Checkpoint{link, coverage.Unite(base.Coverage).Unite(known.Coverage)}
	if link.ID == digest {
		checkpoint.Coverage = CoverBefore(h.End())
	}
	if len(h.checkpoints) == maxCheckpointCount {
		h.pruneCheckpoints()
	}
	h.checkpointIndexes[link.ID] = len(h.checkpoints)
	h.checkpoints = append(h.checkpoints, checkpoint)
	return checkpoint
}

func (h *History) pruneCheckpoints() {
	recentIndex := len(h.checkpoints) - recentCheckpointCount
	sparse := slices.DeleteFunc(h.checkpoints[:recentIndex], func(old Checkpoint) bool { return !old.isSparse() })
	h.checkpoints = slices.Concat(sparse[max(0, len(sparse)-sparseCheckpointCount):], h.checkpoints[recentIndex:])
	clear(h.checkpointIndexes)
	for index, kept := range h.checkpoints {
		h.checkpointIndexes[kept.ID] = index
	}
}

// reset forgets all changes, and the rings that the local one has included. No earlier index stays valid.
func (h *History) reset() {
	h.firstIndex, h.entries, h.cost = h.End()+1, nil, 0
	h.checkpoints = nil
	clear(h.checkpointIndexes)
	clear(h.digests[:])
}
