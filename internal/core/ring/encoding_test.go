package ring

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
)

// generateFragmentedRecords covers a /12 with 100,000 ranges whose owners and
// authors are drawn independently from 1,800 hosts.
func generateFragmentedRecords() Records {
	random := rand.New(rand.NewPCG(1, 1))
	ends := append(random.Perm(1<<20 - 1)[:99_999], 1<<20-1)
	slices.Sort(ends)
	var records Records
	var first uint32
	for _, last := range ends {
		register := Register{Version{1 + random.Uint32N(4), 1 + random.Uint32N(8)}, makeHost(random.IntN(1800)), makeHost(random.IntN(1800)), random.Uint32N(16), 0, 0, false}
		records = append(records, Record{block.NewSpan(first, uint32(last+1)), register})
		first = uint32(last + 1)
	}
	return records
}

func TestEncodingRoundTripsUnsortedRecords(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		expected := generateRecords(random)
		var actual Records
		require.NoError(t, codec.Decode(codec.Encode(expected), &actual))
		require.Equal(t, expected, actual)
	})
}

func TestFragmentedRingFitsTransferBudget(t *testing.T) {
	byteCount := 0
	for batch := range slices.Chunk(generateFragmentedRecords(), BatchSize) {
		byteCount += len(batch.Encode())
	}
	t.Logf("100,000 ranges encode to %d bytes", byteCount)
	require.LessOrEqual(t, byteCount, 700_000)
}

func TestTruncatedEncodingIsRejected(t *testing.T) {
	for _, count := range []int{3, 900} {
		encoded := generateFragmentedRecords()[:count].Encode()
		for length := 0; length < len(encoded); length += 1 + length/64 {
			require.Error(t, new(Records).UnmarshalBinary(encoded[:length]), "length %d of %d", length, len(encoded))
		}
	}
}

func FuzzUnmarshalRecords(f *testing.F) {
	f.Add(generateRecords(rand.New(rand.NewPCG(3, 0))).Encode())
	f.Add(generateFragmentedRecords()[:900].Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var records, again Records
		if records.UnmarshalBinary(data) != nil {
			return
		}
		require.NoError(t, again.UnmarshalBinary(records.Encode()))
		require.Equal(t, records, again)
		if records.Validate(testSize) == nil {
			merged := buildRing(records)
			requireEqualRings(t, merged, buildRing(listRanges(merged)))
		}
	})
}

func BenchmarkFragmentedRing(b *testing.B) {
	records := generateFragmentedRecords()
	fragmented := New(1 << 20)
	fragmented.Merge(records...)
	encoded := records.Encode()
	index := 0
	for _, benchmark := range []struct {
		name string
		run  func()
	}{
		{"MergeKnownRecord", func() { index++; fragmented.Merge(records[index*7919%len(records)]) }},
		{"MergeNewRecord", func() {
			index++
			record := records[index*7919%len(records)]
			record.Version.Counter += uint32(index)
			fragmented.Merge(record)
		}},
		{"MergeAll", func() { New(1 << 20).Merge(records...) }},
		{"LoadAll", func() { New(1 << 20).Load(records) }},
		{"EncodeAll", func() { records.Encode() }},
		{"DecodeAll", func() { require.NoError(b, new(Records).UnmarshalBinary(encoded)) }},
		{"CountRanges", func() { fragmented.CountRanges() }},
		{"ListOwnedRanges", func() { fragmented.ListOwnedRanges(makeHost(5)) }},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			for b.Loop() {
				benchmark.run()
			}
		})
	}
}
