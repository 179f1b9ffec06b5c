package epoch

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawEntries(random *rand.Rand, count int) (entries []FormerMachine) {
	for range count {
		entries = append(entries, FormerMachine(random.Uint64()))
	}
	return entries
}

func pullArchive(receiver, sender *MachineArchive) (entryCount int) {
	for first := FormerMachine(0); ; {
		entries, next := sender.FindDifference(first, receiver.DescribeRanges(first))
		receiver.AddEntries(entries)
		if entryCount, first = entryCount+len(entries), next; next == 0 {
			return entryCount
		}
	}
}

func TestPullYieldsTheUnionOfTwoArchives(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	counts := []int{0, 1, ArchivePageSize, 2*ArchivePageSize + 1, 5 * ArchivePageSize}
	for range 40 {
		var receiver, sender MachineArchive
		draw := func() []FormerMachine { return drawEntries(random, counts[random.IntN(len(counts))]) }
		common, own, other := draw(), draw(), append(draw(), 2, math.MaxUint64)
		receiver.AddEntries(slices.Concat(common, own, own))
		sender.AddEntries(other)
		sender.AddEntries(common)
		pullArchive(&receiver, &sender)
		require.True(t, slices.Equal(slices.Sorted(slices.Values(slices.Concat(common, own, other))), receiver.ListEntries()))
		pullArchive(&sender, &receiver)
		require.Zero(t, pullArchive(&receiver, &sender))
		sender.AddEntries(drawEntries(random, 1))
		require.LessOrEqual(t, pullArchive(&receiver, &sender), ArchivePageSize+1)
	}
}

func TestMachineIDOfAnyFormerMemberIsShared(t *testing.T) {
	var archive MachineArchive
	archive.AddEntries(createEpochAfterDepartures(HistoryLength / 2).ListFormerMachines())
	reinstalled := replaceOnlyMember(createEpochAfterDepartures(HistoryLength+1000), "m0")
	require.Empty(t, FindSharedMachineIDs([]*Epoch{reinstalled}))
	holders := archive.ListEarlierHolders([]*Epoch{reinstalled}, nil)
	require.Len(t, holders, 1)
	reinstalled.AppendFormerMachines(holders)
	isShared := FindSharedMachineIDs([]*Epoch{reinstalled})
	require.True(t, isShared["m0"])
	require.Empty(t, archive.ListEarlierHolders([]*Epoch{reinstalled}, isShared))
	require.Empty(t, archive.ListEarlierHolders([]*Epoch{createEpochAfterDepartures(0), createEpochAfterDepartures(HistoryLength)}, nil))
}

// The archive has the departures of one year at 50 an hour.
func BenchmarkMachineArchive(b *testing.B) {
	var archive MachineArchive
	random := rand.New(rand.NewPCG(1, 1))
	archive.AddEntries(drawEntries(random, 438_000))
	newest := createEpochAfterDepartures(HistoryLength)
	for b.Loop() {
		archive.AddEntries(append(newest.ListFormerMachines(), drawEntries(random, 1)...))
	}
}
