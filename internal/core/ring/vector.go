package ring

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// Writer is one process of an author. Each has its own sequences, because a process cannot
// know how many its predecessors have used: its disk may have been restored from a snapshot.
type Writer struct {
	Author      hostid.ID
	Incarnation uint32
}

// FirstIncarnation is that of the process which has created the author's node. Only one process
// can have done that, so it needs no random number, and its records are shorter on a link.
const FirstIncarnation = 1

// Vector is the version vector of a daemon at cluster version 4, which pulls by it. An entry states that a ring includes or supersedes
// every record of that writer whose position (see getPosition) is at most the entry.
// Such a record is covered. A missing entry is 0, so dropping one is always safe.
// Of several entries for one writer the highest counts, so append joins two vectors.
type Vector []VectorEntry

// VectorEntry is one entry of a Vector.
type VectorEntry struct {
	Writer   Writer
	Position uint32
}

// unnumberedPosition is the position of all of an author's writes without a Sequence.
const unnumberedPosition = 1

// GetWriter returns the key of the entry that can cover the register.
func (r Register) GetWriter() Writer { return Writer{r.Author, r.Incarnation} }

// getPosition returns a register's position among its writer's writes: the
// generation of a takeover, and otherwise sequence, but at least unnumberedPosition.
func getPosition(version Version, sequence uint32) uint32 {
	if version.Counter == 0 {
		return version.Generation
	}
	return max(sequence, unnumberedPosition)
}

// indexPositions returns the entries of vector by the index of their writer's slot.
func (r *Ring) indexPositions(vector Vector) []uint32 {
	positions := make([]uint32, len(r.hosts.slots))
	for _, current := range vector {
		index := r.hosts.findWriter(current.Writer)
		positions[index] = max(positions[index], current.Position)
	}
	return positions
}

// ListUncovered returns up to maxCount of the ranges from first on that vector does
// not cover, in ascending order. next is where the following one starts, or 0.
func (r *Ring) ListUncovered(vector Vector, first block.Offset, maxCount int) (records Records, next block.Offset) {
	positions := r.indexPositions(vector)
	isUncovered := func(packed *packedRegister) bool {
		return getPosition(packed.version, packed.sequence) > positions[packed.author]
	}
	for record := range r.filterRanges(block.NewSpan(min(first, r.size), r.size), isUncovered) {
		if len(records) == maxCount {
			return records, record.First
		}
		if len(records) == cap(records) {
			// Growth by append would allocate five times the final size.
			records = slices.Grow(records, min(3*len(records), maxCount-len(records)))
		}
		records = append(records, record)
	}
	return records, 0
}
