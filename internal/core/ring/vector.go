package ring

import (
	"encoding/binary"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// Vector is a version vector. An entry states that a ring includes or supersedes
// every record of that author whose Register.GetPosition is at most the entry.
// Such a record is covered. A missing entry is 0, so dropping one is always safe.
type Vector map[hostid.ID]uint32

// UnnumberedPosition is the position of all of an author's writes without a Sequence.
const UnnumberedPosition = 1

// GetPosition returns the register's position among its author's writes: the
// generation of a takeover, and otherwise Sequence, but at least UnnumberedPosition.
func (r Register) GetPosition() uint32 { return getPosition(r.Version, r.Sequence) }

func getPosition(version Version, sequence uint32) uint32 {
	if version.Counter == 0 {
		return version.Generation
	}
	return max(sequence, UnnumberedPosition)
}

// Join raises the entries of v, which may be nil, to those of other, and returns the result.
func (v Vector) Join(other Vector) Vector {
	if v == nil && len(other) > 0 {
		v = make(Vector, len(other))
	}
	for author, position := range other {
		v[author] = max(v[author], position)
	}
	return v
}

// SelectAbove returns the entries of v that exceed those of other.
func (v Vector) SelectAbove(other Vector) Vector {
	selected := make(Vector)
	for author, position := range v {
		if position > other[author] {
			selected[author] = position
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

// Encode returns the entries in any order, each as a host of Records.Encode and a uvarint.
func (v Vector) Encode() []byte {
	data := make([]byte, 0, (hostFixedBytes+4)*len(v))
	for author, position := range v {
		data = binary.AppendUvarint(appendID(data, author), uint64(position))
	}
	return data
}

// DecodeVector is the inverse of Vector.Encode.
func DecodeVector(data []byte) (Vector, error) {
	vector, input := make(Vector), varintReader{data: data}
	for len(input.data) > 0 {
		author := input.readID()
		if vector[author] = input.readUint32(); input.failed {
			return nil, errMalformed
		}
	}
	return vector, nil
}

// GetMaxPosition returns a position at or above those of all registers by author, or 0 if there are none.
func (r *Ring) GetMaxPosition(author hostid.ID) uint32 {
	if slot := &r.hosts.slots[r.hosts.indexes[author]]; slot.authoredCount > 0 {
		return slot.maxPosition
	}
	return 0
}

// buildUncoveredFilter returns a predicate for the registers that vector does not cover.
func (r *Ring) buildUncoveredFilter(vector Vector) func(packedRegister) bool {
	positions := make([]uint32, len(r.hosts.slots))
	for index, slot := range r.hosts.slots {
		positions[index] = vector[slot.id]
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
