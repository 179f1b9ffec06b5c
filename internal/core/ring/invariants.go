package ring

import (
	"fmt"

	"ringlet/internal/core/block"
)

// CheckInvariants returns an error unless every address has exactly one register, and all
// hashes and counts agree with the registers. It scans the whole ring, so only tests call it.
func (r *Ring) CheckInvariants() error {
	var digest uint64
	counts := make([]uint32, len(r.hosts.slots))
	for index := range r.buckets {
		if err := r.checkBucket(index, counts); err != nil {
			return fmt.Errorf("ring: bucket %d: %w", index, err)
		}
		digest += r.buckets[index].hash
	}
	if digest != r.digest {
		return fmt.Errorf("ring: the digest is %#x, but the bucket hashes add up to %#x", r.digest, digest)
	}
	for index, slot := range r.hosts.slots {
		if slot.ownedCount != counts[index] {
			return fmt.Errorf("ring: host %s has ownedCount %d, expected %d", slot.id, slot.ownedCount, counts[index])
		}
	}
	return nil
}

// checkBucket also adds the bucket's addresses to counts, which is indexed like the host table.
func (r *Ring) checkBucket(bucketIndex int, counts []uint32) error {
	var hash uint64
	current, expectedFirst := &r.buckets[bucketIndex], block.Offset(bucketIndex*BucketSize)
	for index, checked := range current.entries {
		span := block.NewSpan(checked.first, r.getEntryEnd(current, index))
		switch {
		case span.First != expectedFirst || span.End <= span.First:
			return fmt.Errorf("entry %d covers %v, expected a span from offset %d", index, span, expectedFirst)
		case index > 0 && current.entries[index-1].packedRegister == checked.packedRegister:
			return fmt.Errorf("entries %d and %d have equal registers", index-1, index)
		case checked.version.Generation > r.maxGeneration:
			return fmt.Errorf("entry %d exceeds maxGeneration %d", index, r.maxGeneration)
		}
		expectedFirst = span.End
		hash += r.hosts.hashRegister(checked.packedRegister) * hashSpan(span)
		counts[checked.owner] += uint32(span.Count())
	}
	if hash != current.hash {
		return fmt.Errorf("the hash is %#x, expected %#x", current.hash, hash)
	}
	return nil
}
