package ring

import (
	"encoding/binary"
	"iter"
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

// Vector is a version vector. An entry states that a ring includes or supersedes
// every record of that writer whose Register.GetPosition is at most the entry.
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

// GetPosition returns the register's position among its writer's writes: the
// generation of a takeover, and otherwise Sequence, but at least unnumberedPosition.
func (r Register) GetPosition() uint32 { return getPosition(r.Version, r.Sequence) }

func getPosition(version Version, sequence uint32) uint32 {
	if version.Counter == 0 {
		return version.Generation
	}
	return max(sequence, unnumberedPosition)
}

// AppendTo appends each entry to data, as a host of Records.Encode and two uvarints.
func (v Vector) AppendTo(data []byte) []byte {
	data = slices.Grow(data, (hostFixedBytes+9)*len(v))
	for _, current := range v {
		data = binary.AppendUvarint(appendID(data, current.Writer.Author), uint64(current.Writer.Incarnation))
		data = binary.AppendUvarint(data, uint64(current.Position))
	}
	return data
}

// DecodeVector is the inverse of Vector.AppendTo.
func DecodeVector(data []byte) (vector Vector, err error) {
	for input := (varintReader{data: data}); len(input.data) > 0; {
		if vector = append(vector, VectorEntry{Writer{input.readID(), input.readUint32()}, input.readUint32()}); input.failed {
			return nil, errMalformed
		}
	}
	return vector, nil
}

// CopyVector returns the ring's version vector. It has one entry at most for
// each writer of a current register, so ended processes do not accumulate.
func (r *Ring) CopyVector() Vector {
	vector := make(Vector, 0, len(r.hosts.indexes))
	for index := range r.hosts.slots {
		if slot := &r.hosts.slots[index]; slot.coveredPosition > 0 {
			vector = append(vector, VectorEntry{slot.getWriter(), slot.coveredPosition})
		}
	}
	return vector
}

// GetCoveredPosition returns the entry of writer in the ring's vector.
func (r *Ring) GetCoveredPosition(writer Writer) uint32 {
	return r.hosts.slots[r.hosts.findWriter(writer)].coveredPosition
}

// SumVector returns a number that grows with every entry of the ring's vector.
func (r *Ring) SumVector() (sum uint64) {
	for index := range r.hosts.slots {
		sum += uint64(r.hosts.slots[index].coveredPosition)
	}
	return sum
}

// HasMoreWritersThan reports whether over limit writers have a current register.
func (r *Ring) HasMoreWritersThan(limit int) bool {
	if len(r.hosts.slots) <= limit {
		return false
	}
	writerCount := 0
	for index := range r.hosts.slots {
		if r.hosts.slots[index].authoredCount > 0 {
			writerCount++
		}
	}
	return writerCount > limit
}

// SelectEntriesAbove returns the entries of the ring's vector that exceed those of other.
func (r *Ring) SelectEntriesAbove(other Vector) (selected Vector) {
	for index, position := range r.indexPositions(other) {
		if slot := &r.hosts.slots[index]; slot.coveredPosition > position {
			selected = append(selected, VectorEntry{slot.getWriter(), slot.coveredPosition})
		}
	}
	return selected
}

// AdvanceVector joins entries into the vector. The ring must already include what they cover. It returns
// those that have raised the vector, in the array of entries, and the number of writes that they newly cover.
func (r *Ring) AdvanceVector(entries Vector) (raised Vector, writeCount uint32) {
	raised = entries[:0]
	for _, current := range entries {
		index := r.hosts.findWriter(current.Writer)
		if slot := &r.hosts.slots[index]; index != 0 && slot.authoredCount > 0 && current.Position > slot.coveredPosition {
			raised, writeCount = append(raised, current), writeCount+current.Position-slot.coveredPosition
			slot.coveredPosition = current.Position
		}
	}
	return raised, writeCount
}

// MaxPositions iterates over the processes of author that wrote a current
// register, each with a position at or above those of all its registers.
func (r *Ring) MaxPositions(author hostid.ID) iter.Seq2[Writer, uint32] {
	return func(yield func(Writer, uint32) bool) {
		for index := r.hosts.indexes[author]; index != 0; index = r.hosts.slots[index].nextIndex {
			if slot := &r.hosts.slots[index]; slot.authoredCount > 0 && !yield(slot.getWriter(), slot.maxPosition) {
				return
			}
		}
	}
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

// CountUnnumbered returns the number of ranges without a Sequence that the ring's vector does not cover.
func (r *Ring) CountUnnumbered() (count int) {
	slots := r.hosts.slots
	if !slices.ContainsFunc(slots, func(slot hostSlot) bool {
		return slot.incarnation == 0 && slot.authoredCount > 0 && slot.maxPosition > slot.coveredPosition
	}) {
		return 0
	}
	for range r.filterRanges(r.Span(), func(packed *packedRegister) bool {
		return packed.sequence == 0 && getPosition(packed.version, 0) > slots[packed.author].coveredPosition
	}) {
		count++
	}
	return count
}
