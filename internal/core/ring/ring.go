// Package ring implements the ownership map: one register per address, stored
// as ranges. Merge keeps the greater register of each address, so it is
// commutative, associative and idempotent, and every replica has exactly one
// owner per address whichever records it has received.
package ring

import (
	"slices"
	"sort"

	"ringlet/internal/core/block"
)

// BucketSize is the number of addresses in one storage bucket. A merge costs
// time in proportion to the buckets that it covers, not to the ring's size.
const BucketSize = 256

// minReservedChangeCount is the number of changes after which a merge expects all its other records to be new too.
const minReservedChangeCount = 16

// prefetchCount is the number of records whose cache misses a merge overlaps.
const prefetchCount = 32

// Ring is one replica of the ownership map. It is not safe for concurrent use.
// An address that no record has covered has the zero Register.
type Ring struct {
	size          uint32
	buckets       []bucket
	hosts         hostTable
	digest        uint64
	maxGeneration uint32
}

// bucket holds the entries of BucketSize aligned addresses. The first entry
// starts at the bucket's first address, and adjacent entries differ.
type bucket struct {
	entries []entry
	hash    uint64
	// isShared means that a clone may have the same array, which must then not change.
	isShared bool
}

// prepareWrite gives the bucket an array of its own, with a capacity of at least length.
func (b *bucket) prepareWrite(length int) {
	if b.isShared || length > cap(b.entries) {
		// append would double the capacity, and entries are most of a daemon's heap.
		b.entries, b.isShared = append(slices.Grow([]entry(nil), length+len(b.entries)/4), b.entries...), false
	}
}

// entry covers the addresses from first to the next entry or the bucket's end.
type entry struct {
	first block.Offset
	packedRegister
}

// packedRegister is a Register with identities replaced by hostTable indexes.
type packedRegister struct {
	version       Version
	owner, author uint32
	authorEpoch   uint32
	sequence      uint32
}

// Conflict reports two different registers with equal versions.
type Conflict struct {
	Span          block.Span
	Winner, Loser Register
}

// MergeResult describes the effect of a merge.
type MergeResult struct {
	// Changed holds the parts of the merged records that replaced a register.
	Changed Records
	// Conflicts is empty unless an assumption of the fault model was violated.
	Conflicts []Conflict
}

// New returns a ring of size addresses without records.
func New(size uint32) *Ring {
	r := &Ring{hosts: newHostTable()}
	r.Grow(size)
	return r
}

// Grow extends the ring to size addresses. No record covers the new ones.
func (r *Ring) Grow(size uint32) {
	if size <= r.size {
		return
	}
	if r.size%BucketSize != 0 && r.Lookup(r.size-1) != (Register{}) {
		last := &r.buckets[len(r.buckets)-1]
		last.prepareWrite(len(last.entries) + 1)
		last.entries = append(last.entries, entry{first: r.size})
	}
	entries := make([]entry, int((size+BucketSize-1)/BucketSize)-len(r.buckets))
	r.buckets = slices.Grow(r.buckets, len(entries))
	for index := range entries {
		entries[index].first = uint32(len(r.buckets)) * BucketSize
		r.buckets = append(r.buckets, bucket{entries: entries[index : index+1 : index+1]})
	}
	r.hosts.slots[0].ownedCount += size - r.size
	r.size = size
}

// Clone returns an independent copy, which another goroutine may use. Both rings share
// each bucket's entries until they write to it.
func (r *Ring) Clone() *Ring {
	for index := range r.buckets {
		r.buckets[index].isShared = true
	}
	clone := *r
	clone.hosts, clone.buckets = r.hosts.copyTable(), slices.Clone(r.buckets)
	return &clone
}

// Merge joins records into the ring. They must have passed Records.Validate.
func (r *Ring) Merge(records ...Record) MergeResult {
	var result MergeResult
	r.mergeRecords(records, &result)
	return result
}

// Load is Merge without the cost of a result, for replaying a log.
func (r *Ring) Load(records Records) { r.mergeRecords(records, nil) }

// mergeRecords and mergeRecord describe their effect in result, unless it is nil.
func (r *Ring) mergeRecords(records Records, result *MergeResult) {
	for index := range records {
		if bucketIndex := records[index].First / BucketSize; result == nil && (index == 0 || records[index-1].First/BucketSize != bucketIndex) {
			r.reserveEntries(bucketIndex, records[index:])
		}
		if index%prefetchCount == 0 {
			r.prefetchEntries(records[index:min(index+prefetchCount, len(records))])
		}
		r.mergeRecord(&records[index], result)
		// Growth by append would allocate five times the final size.
		if result != nil && len(result.Changed) == minReservedChangeCount {
			result.Changed = slices.Grow(result.Changed, len(records)-index-1)
		}
	}
	if r.hosts.needsCompaction() {
		r.compactHosts()
	}
}

// prefetchEntries reads the entries that a merge of records will search and move. These loads are
// independent, so the processor overlaps their cache misses. The result only keeps them in the compiled code.
//
//go:noinline
func (r *Ring) prefetchEntries(records Records) (sum uint32) {
	for index := range records {
		entries := r.buckets[min(records[index].First, r.size-1)/BucketSize].entries
		// Two entries fit into one cache line.
		for entryIndex := len(entries) - 1; entryIndex >= 0; entryIndex -= 2 {
			sum += entries[entryIndex].first
		}
	}
	return sum
}

// reserveEntries sizes a bucket for the leading records that start in it, if they
// outnumber its entries, so that loading a snapshot allocates each bucket once.
func (r *Ring) reserveEntries(bucketIndex uint32, records Records) {
	count, target := 0, &r.buckets[bucketIndex]
	for count < len(records) && records[count].First/BucketSize == bucketIndex {
		count++
	}
	if len(target.entries) < count {
		target.prepareWrite(min(len(target.entries)+count+1, BucketSize))
	}
}

func (r *Ring) mergeRecord(record *Record, result *MergeResult) {
	// packed is zero until the record replaces a register, so an outdated record adds no host.
	var packed packedRegister
	for offset := record.First; offset < record.End; {
		current, index := r.findEntry(offset)
		span := block.NewSpan(offset, min(record.End, r.getEntryEnd(current, index)))
		offset = span.End
		order := record.Version.Compare(current.entries[index].version)
		if order == 0 {
			existing := r.hosts.unpackRegister(current.entries[index].packedRegister)
			if existing == record.Register {
				continue
			}
			conflict := Conflict{span, existing, record.Register}
			if order = record.Compare(existing); order > 0 {
				conflict.Winner, conflict.Loser = conflict.Loser, conflict.Winner
			}
			// Registers that differ only in their pins name the same transfer.
			if existing.IsPinned = record.IsPinned; result != nil && existing != record.Register {
				result.Conflicts = append(result.Conflicts, conflict)
			}
		}
		if order > 0 {
			if packed.owner == 0 {
				packed = r.hosts.packRegister(record.Register)
			}
			r.overwriteSpan(current, index, span, packed)
			if result != nil {
				result.Changed = result.Changed.appendJoined(Record{span, record.Register})
			}
		}
	}
}

// overwriteSpan sets the register of span, which lies inside target.entries[index].
func (r *Ring) overwriteSpan(target *bucket, index int, span block.Span, packed packedRegister) {
	previous := target.entries[index]
	hashDelta := (r.hosts.hashRegister(packed) - r.hosts.hashRegister(previous.packedRegister)) * hashSpan(span)
	target.hash += hashDelta
	r.digest += hashDelta
	r.hosts.slots[previous.owner].ownedCount -= uint32(span.Count())
	r.hosts.slots[packed.owner].ownedCount += uint32(span.Count())
	r.maxGeneration = max(r.maxGeneration, packed.version.Generation)

	replacement := make([]entry, 0, 3)
	if previous.first < span.First {
		replacement = append(replacement, previous, entry{span.First, packed})
	} else if index == 0 || target.entries[index-1].packedRegister != packed {
		replacement = append(replacement, entry{span.First, packed})
	}
	replacedEnd := index + 1
	if span.End < r.getEntryEnd(target, index) {
		replacement = append(replacement, entry{span.End, previous.packedRegister})
	} else if replacedEnd < len(target.entries) && target.entries[replacedEnd].packedRegister == packed {
		replacedEnd++
	}
	target.prepareWrite(len(target.entries) + len(replacement) - (replacedEnd - index))
	target.entries = slices.Replace(target.entries, index, replacedEnd, replacement...)
}

// findEntry returns the bucket and the index of the entry that cover offset.
func (r *Ring) findEntry(offset block.Offset) (*bucket, int) {
	target := &r.buckets[offset/BucketSize]
	// Sorted records hit the last entry.
	index := len(target.entries) - 1
	if target.entries[index].first > offset {
		index = sort.Search(index, func(index int) bool { return target.entries[index].first > offset }) - 1
	}
	return target, index
}

func (r *Ring) getEntryEnd(target *bucket, index int) block.Offset {
	if index+1 < len(target.entries) {
		return target.entries[index+1].first
	}
	return min(r.size, target.entries[0].first+BucketSize)
}
