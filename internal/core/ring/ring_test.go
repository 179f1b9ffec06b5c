package ring

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

const (
	// testSize is not a multiple of BucketSize, so the last bucket is partial.
	testSize  = 3*BucketSize + 40
	seedCount = 400
)

// referenceRing stores one register per address.
type referenceRing []Register

func (r referenceRing) mergeRecord(record Record) (changed []block.Offset) {
	for offset := record.First; offset < record.End; offset++ {
		if record.Compare(r[offset]) > 0 {
			r[offset] = record.Register
			changed = append(changed, offset)
		}
	}
	return changed
}

func makeHost(index int) hostid.ID {
	return hostid.ID{Domain: hostid.Domain(0x9e3779b9 * uint32(1+index%3)), Epoch: uint32(1 + index%500), Node: hostid.Node(hashWords(uint64(index)))}
}

// generateRecords draws from few registers, so that ties and equal neighbours are frequent.
func generateRecords(random *rand.Rand) Records {
	records := make(Records, random.IntN(40))
	for index := range records {
		first := random.Uint32N(testSize)
		if random.IntN(3) == 0 {
			first -= first % BucketSize
		}
		end := min(testSize, first+1+random.Uint32N(1<<random.IntN(11)))
		version := Version{1 + random.Uint32N(2), random.Uint32N(3)}
		records[index] = Record{block.NewSpan(first, end), Register{version, makeHost(random.IntN(2)), makeHost(random.IntN(2)), random.Uint32N(2), 0, 0, random.IntN(4) == 0}}
	}
	return records
}

func buildRing(lists ...Records) *Ring {
	result := New(testSize)
	result.Merge(slices.Concat(lists...)...)
	return result
}

func listRanges(r *Ring) Records { return slices.Collect(r.Ranges(r.Span())) }

func joinRings(left, right *Ring) *Ring {
	result := left.Clone()
	result.Merge(listRanges(right)...)
	return result
}

func requireEqualRings(t *testing.T, expected, actual *Ring) {
	t.Helper()
	require.Equal(t, listRanges(expected), listRanges(actual))
	require.Equal(t, expected.Digest(), actual.Digest())
	require.Equal(t, expected.CountRanges(), actual.CountRanges())
}

func runSeeds(t *testing.T, check func(t *testing.T, random *rand.Rand)) {
	t.Helper()
	for seed := range uint64(seedCount) {
		if !t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { check(t, rand.New(rand.NewPCG(seed, 0))) }) {
			return
		}
	}
}

func TestMergeMatchesReferenceAfterEveryRecord(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		actual, expected := New(testSize), make(referenceRing, testSize)
		for _, record := range generateRecords(random) {
			previousDigest := actual.Digest()
			var changed []block.Offset
			for _, part := range actual.Merge(record).Changed {
				for offset := part.First; offset < part.End; offset++ {
					changed = append(changed, offset)
				}
			}
			require.True(t, slices.Equal(expected.mergeRecord(record), changed))
			require.Equal(t, len(changed) > 0, actual.Digest() != previousDigest)
			for offset, register := range expected {
				if actual.Lookup(uint32(offset)) != register {
					t.Fatalf("offset %d: expected %+v, actual %+v", offset, register, actual.Lookup(uint32(offset)))
				}
			}
			require.Len(t, slices.Compact(slices.Clone(expected)), actual.CountRanges())
			require.NoError(t, actual.CheckInvariants())
		}
		ownedCounts := map[hostid.ID]int{}
		for _, register := range expected {
			ownedCounts[register.Owner]++
		}
		require.Equal(t, ownedCounts[hostid.ID{}], actual.CountOwned(hostid.ID{}))
		delete(ownedCounts, hostid.ID{})
		require.Len(t, actual.ListOwners(), len(ownedCounts))
		for owner, count := range ownedCounts {
			require.Equal(t, count, actual.CountOwned(owner))
			for _, record := range actual.ListOwnedRanges(owner) {
				count -= record.Count()
			}
			require.Zero(t, count)
		}
	})
}

func TestMergeIsAJoin(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		a, b, c := buildRing(generateRecords(random)), buildRing(generateRecords(random)), buildRing(generateRecords(random))
		requireEqualRings(t, joinRings(a, b), joinRings(b, a))
		requireEqualRings(t, joinRings(joinRings(a, b), c), joinRings(a, joinRings(b, c)))
		requireEqualRings(t, a, joinRings(a, a))
	})
}

func TestAnySubsetInAnyOrderLeavesOneOwnerPerAddress(t *testing.T) {
	initial := Records{{block.NewSpan(0, testSize), Register{Version{1, 0}, makeHost(7), makeHost(7), 0, 0, 0, false}}}
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		subset := slices.DeleteFunc(generateRecords(random), func(Record) bool { return random.IntN(2) == 0 })
		expected := buildRing(initial, subset)
		shuffled := slices.Concat(initial, subset, subset)
		random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		requireEqualRings(t, expected, buildRing(shuffled))
		var end block.Offset
		for _, record := range listRanges(expected) {
			require.Equal(t, end, record.First)
			end = record.End
		}
		require.EqualValues(t, testSize, end)
	})
}

func TestHashAndRangesAgreeOnAnySpan(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		whole := buildRing(generateRecords(random))
		require.Equal(t, whole.Digest(), whole.Hash(whole.Span()))
		for _, record := range generateRecords(random) {
			part := buildRing(slices.Collect(whole.Ranges(record.Span)))
			require.Equal(t, part.Digest(), whole.Hash(record.Span))
		}
	})
}

func TestEqualVersionsReportTheSameConflictInBothOrders(t *testing.T) {
	first := Record{block.NewSpan(0, 20), Register{Version{1, 1}, makeHost(1), makeHost(0), 0, 0, 0, false}}
	second := Record{block.NewSpan(10, 30), Register{Version{1, 1}, makeHost(2), makeHost(0), 0, 0, 0, false}}
	conflicts := buildRing(Records{first}).Merge(second).Conflicts
	require.Len(t, conflicts, 1)
	require.Equal(t, block.NewSpan(10, 20), conflicts[0].Span)
	require.Equal(t, conflicts, buildRing(Records{second}).Merge(first).Conflicts)
	require.Empty(t, buildRing(Records{first}).Merge(first).Conflicts)
}

func TestHostTableStaysBoundedUnderChurn(t *testing.T) {
	churned := New(testSize)
	for index := range 5 * minCompactionSize {
		first := uint32(index % testSize)
		churned.Merge(Record{block.NewSpan(first, first+1), Register{Version{1, uint32(index)}, makeHost(index), makeHost(index + 1), 0, 0, 0, false}})
	}
	require.Less(t, len(churned.hosts.slots), minCompactionSize)
	require.Len(t, churned.ListOwners(), testSize)
	requireEqualRings(t, buildRing(listRanges(churned)), churned)
}

func TestMillionRanges(t *testing.T) {
	const size = 1 << 20
	makeRecord := func(offset uint32) Record {
		return Record{block.NewSpan(offset, offset+1), Register{Version{1, 1 + offset%7}, makeHost(int(offset % 1800)), makeHost(0), 1, 0, 0, false}}
	}
	source, copied := New(size), New(size)
	for index := range uint32(size) {
		source.Merge(makeRecord(index * 7919 % size))
	}
	for first := uint32(0); first < size; first += BatchSize {
		var decoded Records
		require.NoError(t, decoded.UnmarshalBinary(Records(slices.Collect(source.Ranges(block.NewSpan(first, first+BatchSize)))).Encode()))
		copied.Load(decoded)
	}
	require.Equal(t, size, copied.CountRanges())
	require.Equal(t, source.Digest(), copied.Digest())
	for offset := range uint32(size) {
		if copied.Lookup(offset) != makeRecord(offset).Register {
			t.Fatalf("offset %d has register %+v", offset, copied.Lookup(offset))
		}
	}
	copied.Merge(Record{copied.Span(), Register{Version{2, 0}, makeHost(1), makeHost(1), 0, 0, 0, false}})
	require.Equal(t, 1, copied.CountRanges())
}

func TestGrownRingEqualsOneOfTheFinalSize(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		firstSize, early, late := 1+random.Uint32N(testSize), generateRecords(random), generateRecords(random)
		for index := range early {
			early[index].End = min(early[index].End, firstSize)
		}
		grown := New(firstSize)
		grown.Merge(early...)
		grown.Grow(testSize)
		require.Equal(t, buildRing(early).CountOwned(hostid.ID{}), grown.CountOwned(hostid.ID{}))
		grown.Merge(late...)
		requireEqualRings(t, buildRing(early, late), grown)
	})
}

// The writes also compact the host table, which renumbers the entries of every bucket.
func TestWritesToARingOrItsCloneLeaveTheOtherUnchanged(t *testing.T) {
	for writtenIndex := range 2 {
		original := New(1 << 20)
		original.Load(generateFragmentedRecords()[:2000])
		expected := slices.Collect(original.Ranges(original.Span()))
		rings := []*Ring{original, original.Clone()}
		written, unchanged := rings[writtenIndex], rings[1-writtenIndex]
		for counter := range uint32(minCompactionSize) {
			written.Merge(Record{block.NewSpan(0, 100), Register{Version{1 << 30, counter}, makeHost(2), makeHost(1), 1, counter, 1, false}})
		}
		require.Less(t, len(written.hosts.slots), minCompactionSize)
		require.NoError(t, written.CheckInvariants())
		require.True(t, slices.Equal(expected, slices.Collect(unchanged.Ranges(unchanged.Span()))))
	}
}

func TestRecordsThatDifferOnlyInTheirPinsDoNotConflict(t *testing.T) {
	plain := Record{block.NewSpan(0, 1), Register{Version: Version{1, 1}, Owner: makeHost(0), Author: makeHost(1)}}
	pinned := plain
	pinned.IsPinned = true
	for _, records := range []Records{{plain, pinned}, {pinned, plain}} {
		merged := New(testSize)
		require.Empty(t, merged.Merge(records...).Conflicts)
		require.Equal(t, pinned.Register, merged.Lookup(0))
	}
}
