package ring

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// The hash of a set of addresses is the sum, modulo 2^64, over its ranges of
// hashRegister × hashSpan. hashSpan telescopes, so the sum does not depend on
// how the addresses are divided into ranges, and a write updates it in constant
// time. Peers compare these values, so the functions are part of the wire format.

// Digest returns the hash of the whole ring. Equal rings have equal digests.
func (r *Ring) Digest() uint64 { return r.digest }

// Hash returns the hash of the registers in span, which must lie inside the
// ring. It is 0 if no record covers span, and fastest for a span aligned to BucketSize.
func (r *Ring) Hash(span block.Span) uint64 {
	var sum uint64
	for offset := span.First; offset < span.End; {
		if offset%BucketSize == 0 && offset+BucketSize <= span.End {
			sum += r.buckets[offset/BucketSize].hash
			offset += BucketSize
			continue
		}
		current, index := r.findEntry(offset)
		part := block.NewSpan(offset, min(span.End, r.getEntryEnd(current, index)))
		sum += r.hosts.hashRegister(current.entries[index].packedRegister) * hashSpan(part)
		offset = part.End
	}
	return sum
}

func (t *hostTable) hashRegister(packed packedRegister) uint64 {
	if packed == (packedRegister{}) {
		return 0
	}
	return hashWords(packed.version.packFields(), t.slots[packed.owner].hash, t.slots[packed.author].hash, uint64(packed.sequence)<<32|uint64(packed.authorEpoch))
}

func hashSpan(span block.Span) uint64 {
	return hashWords(uint64(span.End)) - hashWords(uint64(span.First))
}

func hashID(id hostid.ID) uint64 {
	return hashWords(uint64(id.Domain)<<32|uint64(id.Epoch), uint64(id.Node))
}

// hashWords hashes up to four words.
func hashWords(words ...uint64) uint64 {
	var buffer [32]byte
	for index, word := range words {
		binary.LittleEndian.PutUint64(buffer[8*index:], word)
	}
	return xxh3.Hash(buffer[:8*len(words)])
}
