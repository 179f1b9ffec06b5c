package ringdiff

import (
	"crypto/subtle"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"ringlet/internal/block"
	"ringlet/internal/hostid"
	"ringlet/internal/ring"
)

// Alternative reconciliation methods, for comparison with BenchmarkPull.

func transferRecords(requester *ring.Ring, records ring.Records) (byteCount int) {
	for batch := range slices.Chunk(records, ring.BatchSize) {
		byteCount += len(batch.Encode())
		requester.Merge(batch...)
	}
	return byteCount
}

func BenchmarkFullState(b *testing.B) {
	runPullBenchmark(b, func(requester, responder *ring.Ring) cost {
		return cost{byteCount: transferRecords(requester, slices.Collect(responder.Ranges(responder.Span()))), roundTripCount: 1}
	})
}

func BenchmarkFlatBuckets(b *testing.B) {
	runPullBenchmark(b, func(requester, responder *ring.Ring) cost {
		var records ring.Records
		for first := block.Offset(0); first < fleetBlockSize; first += ring.BucketSize {
			if span := block.NewSpan(first, first+ring.BucketSize); requester.Hash(span) != responder.Hash(span) {
				records = slices.AppendSeq(records, responder.Ranges(span))
			}
		}
		return cost{byteCount: 8*fleetBlockSize/ring.BucketSize + transferRecords(requester, records), roundTripCount: 1}
	})
}

// item is a record in fixed width.
type item [52]byte

func encodeItem(r ring.Record) (encoded item) {
	words := [...]uint32{
		r.First, r.End, r.Version.Generation, r.Version.Counter, r.AuthorEpoch,
		uint32(r.Owner.Domain), r.Owner.Epoch, uint32(r.Owner.Node), uint32(r.Owner.Node >> 32),
		uint32(r.Author.Domain), r.Author.Epoch, uint32(r.Author.Node), uint32(r.Author.Node >> 32),
	}
	for index, word := range words {
		binary.LittleEndian.PutUint32(encoded[4*index:], word)
	}
	return encoded
}

func decodeItem(encoded item) ring.Record {
	getWord := func(index int) uint32 { return binary.LittleEndian.Uint32(encoded[4*index:]) }
	getID := func(index int) hostid.ID {
		return hostid.ID{Domain: hostid.Domain(getWord(index)), Epoch: getWord(index + 1), Node: hostid.Node(binary.LittleEndian.Uint64(encoded[4*index+8:]))}
	}
	return ring.Record{Span: block.NewSpan(getWord(0), getWord(1)), Register: ring.Register{
		Version: ring.Version{Generation: getWord(2), Counter: getWord(3)}, AuthorEpoch: getWord(4), Owner: getID(5), Author: getID(9),
	}}
}

// symbol is one coded symbol of a rateless invertible Bloom lookup table.
type symbol struct {
	sum      item
	checksum uint64
	count    int
}

const symbolBytes = len(item{}) + 8 + 1

// addItem adds value to symbol i with probability 1/(1+i/2), and calls visit for each such i.
func addItem(symbols []symbol, value item, sign int, visit func(index int)) {
	checksum := xxh3.Hash(value[:])
	random := rand.NewPCG(checksum, 0)
	for index := 0; index < len(symbols); {
		target := &symbols[index]
		subtle.XORBytes(target.sum[:], target.sum[:], value[:])
		target.checksum ^= checksum
		target.count += sign
		visit(index)
		index += max(1, int(math.Ceil((float64(index)+1.5)*((1<<32)/math.Sqrt(float64(random.Uint64())+1)-1))))
	}
}

// BenchmarkRatelessIBLT counts only the symbols that decoding needs, as if the sender stopped at once.
func BenchmarkRatelessIBLT(b *testing.B) {
	runPullBenchmark(b, func(requester, responder *ring.Ring) cost {
		for capacity := 1024; ; capacity *= 32 {
			symbols := make([]symbol, capacity)
			for sign, source := range map[int]*ring.Ring{1: responder, -1: requester} {
				for record := range source.Ranges(source.Span()) {
					addItem(symbols, encodeItem(record), sign, func(int) {})
				}
			}
			var missing ring.Records
			for lastIndex := range symbols {
				for stack := []int{lastIndex}; len(stack) > 0; {
					candidate := symbols[stack[len(stack)-1]]
					stack = stack[:len(stack)-1]
					if candidate.count*candidate.count != 1 || xxh3.Hash(candidate.sum[:]) != candidate.checksum {
						continue
					}
					if candidate.count == 1 {
						missing = append(missing, decodeItem(candidate.sum))
					}
					addItem(symbols, candidate.sum, -candidate.count, func(index int) {
						if index <= lastIndex {
							stack = append(stack, index)
						}
					})
				}
				if symbols[0] == (symbol{}) {
					requester.Merge(missing...)
					return cost{byteCount: (lastIndex + 1) * symbolBytes, roundTripCount: 1}
				}
			}
		}
	})
}
