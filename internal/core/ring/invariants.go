package ring

import (
	"fmt"

	"ringlet/internal/core/block"
)

// CheckInvariants returns an error unless every address has exactly one register, and all
// hashes and counts agree with the registers. It scans the whole ring, so only tests call it.
func (r *Ring) CheckInvariants() error {
	var digest uint64
	counts := make([]hostSlot, len(r.hosts.slots))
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
		if expected := counts[index]; slot.ownedCount != expected.ownedCount || slot.authoredCount != expected.authoredCount {
			return fmt.Errorf("ring: host %s has ownedCount %d and authoredCount %d, expected %d and %d",
				slot.id, slot.ownedCount, slot.authoredCount, expected.ownedCount, expected.authoredCount)
		}
		if slot.coveredPosition > 0 && slot.authoredCount == 0 {
			return fmt.Errorf("ring: the vector has an entry for %v, which wrote no register", slot.getWriter())
		}
	}
	return nil
}

// checkBucket also adds the bucket's addresses to counts, which is indexed like the host table.
func (r *Ring) checkBucket(bucketIndex int, counts []hostSlot) error {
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
		case getPosition(checked.version, checked.sequence) > r.hosts.slots[checked.author].maxPosition:
			return fmt.Errorf("entry %d exceeds its writer's maxPosition", index)
		}
		expectedFirst = span.End
		hash += r.hosts.hashRegister(checked.packedRegister) * hashSpan(span)
		counts[checked.owner].ownedCount += uint32(span.Count())
		counts[checked.author].authoredCount += uint32(span.Count())
	}
	if hash != current.hash {
		return fmt.Errorf("the hash is %#x, expected %#x", current.hash, hash)
	}
	return nil
}
