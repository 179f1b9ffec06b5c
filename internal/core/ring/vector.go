package ring

import (
	"cmp"
	"encoding/binary"
	"iter"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// Writer is one process of an author. Each has its own sequences, because a process cannot
// know how many its predecessors have used: its disk may have been restored from a snapshot.
type Writer struct {
	Author      hostid.ID
	Incarnation uint32
}

// Compare orders writers by Author, then Incarnation.
func (w Writer) Compare(other Writer) int {
	return cmp.Or(w.Author.Compare(other.Author), cmp.Compare(w.Incarnation, other.Incarnation))
}

// Vector is a version vector. An entry states that a ring includes or supersedes
// every record of that writer whose Register.GetPosition is at most the entry.
// Such a record is covered. A missing entry is 0, so dropping one is always safe.
type Vector map[Writer]uint32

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

// Join raises the entries of v, which may be nil, to those of other, and returns the result.
func (v Vector) Join(other Vector) Vector {
	if v == nil && len(other) > 0 {
		v = make(Vector, len(other))
	}
	for writer, position := range other {
		v[writer] = max(v[writer], position)
	}
	return v
}

// SelectAbove returns the entries of v that exceed those of other.
func (v Vector) SelectAbove(other Vector) Vector {
	selected := make(Vector)
	for writer, position := range v {
		if position > other[writer] {
			selected[writer] = position
		}
	}
	return selected
}

// SumEntries returns a number that grows with every entry.
func (v Vector) SumEntries() (sum uint64) {
	for _, position := range v {
		sum += uint64(position)
	}
	return sum
}

// Encode returns the entries in any order, each as a host of Records.Encode and two uvarints.
func (v Vector) Encode() []byte {
	data := make([]byte, 0, (hostFixedBytes+9)*len(v))
	for writer, position := range v {
		data = binary.AppendUvarint(appendID(data, writer.Author), uint64(writer.Incarnation))
		data = binary.AppendUvarint(data, uint64(position))
	}
	return data
}

// DecodeVector is the inverse of Vector.Encode.
func DecodeVector(data []byte) (Vector, error) {
	vector, input := make(Vector), varintReader{data: data}
	for len(input.data) > 0 {
		writer := Writer{input.readID(), input.readUint32()}
		if vector[writer] = input.readUint32(); input.failed {
			return nil, errMalformed
		}
	}
	return vector, nil
}

// Vector returns the ring's version vector. The caller must not modify it. It has
// entries only for the writers of current registers, so ended processes do not accumulate.
func (r *Ring) Vector() Vector { return r.vector }

// AdvanceVector joins entries into the vector, and returns those that have raised it, with
// the number of writes that they newly cover. The ring must already include what they cover.
func (r *Ring) AdvanceVector(entries Vector) (raised Vector, writeCount uint32) {
	raised = entries.SelectAbove(r.vector)
	for writer, position := range raised {
		if index := r.hosts.findWriter(writer); index == 0 || r.hosts.slots[index].authoredCount == 0 {
			delete(raised, writer)
		} else {
			writeCount += position - r.vector[writer]
		}
	}
	r.vector = r.vector.Join(raised)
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

// buildUncoveredFilter returns a predicate for the registers that vector does not cover.
func (r *Ring) buildUncoveredFilter(vector Vector) func(packedRegister) bool {
	positions := make([]uint32, len(r.hosts.slots))
	for index, slot := range r.hosts.slots {
		positions[index] = vector[slot.getWriter()]
	}
	return func(packed packedRegister) bool {
		return getPosition(packed.version, packed.sequence) > positions[packed.author]
	}
}

// ListUncovered returns up to maxCount of the ranges from first on that vector does
// not cover, in ascending order. next is where the following one starts, or 0.
func (r *Ring) ListUncovered(vector Vector, first block.Offset, maxCount int) (records Records, next block.Offset) {
	span, isUncovered := block.NewSpan(min(first, r.size), r.size), r.buildUncoveredFilter(vector)
	records = make(Records, 0, min(maxCount, r.countIncluded(span.First, isUncovered)))
	for record := range r.filterRanges(span, isUncovered) {
		if len(records) == maxCount {
			return records, record.First
		}
		records = append(records, record)
	}
	return records, 0
}

// CountUnnumbered returns the number of ranges without a Sequence that vector does not cover.
func (r *Ring) CountUnnumbered(vector Vector) int {
	isUncovered := r.buildUncoveredFilter(vector)
	return r.countIncluded(0, func(packed packedRegister) bool { return packed.sequence == 0 && isUncovered(packed) })
}

// countIncluded returns the number of included ranges from the bucket of first on.
func (r *Ring) countIncluded(first block.Offset, isIncluded func(packedRegister) bool) (count int) {
	var previous packedRegister
	for _, current := range r.buckets[first/BucketSize:] {
		for _, next := range current.entries {
			if isIncluded(next.packedRegister) && next.packedRegister != previous {
				count++
			}
			previous = next.packedRegister
		}
	}
	return count
}
