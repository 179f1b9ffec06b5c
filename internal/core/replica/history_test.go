package replica_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/compact"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

func createGrantAt(offset block.Offset) ring.Records {
	records := createGrant(0)
	records[0].Span = block.NewSpan(offset, offset+1)
	return records
}

// mergeWave merges a wave with one grant, whose offset is also its ID.
func mergeWave(t *testing.T, state *replica.Replica, base replica.WaveID, offset block.Offset, coveredEnd uint64) {
	wave := replica.Wave{Base: base, ID: replica.WaveID(offset), Records: createGrantAt(offset), CoveredEnd: coveredEnd}
	wave.Encoded = compact.Encode(wave.Records, state.Epoch)
	require.NoError(t, state.MergeWave(wave, 1))
}

// listUncovered returns the first offset of each uncovered span of a wave.
func listUncovered(t *testing.T, state *replica.Replica, id replica.WaveID) (offsets []block.Offset) {
	checkpoint, found := state.History().FindCheckpoint(id)
	require.True(t, found)
	spans, isBounded := state.History().ListUncovered(checkpoint.Coverage, math.MaxInt)
	require.True(t, isBounded)
	for _, span := range spans {
		offsets = append(offsets, span.First)
	}
	return offsets
}

func TestWaveCoversAnOwnWriteOnlyOnceItNamesItsIndex(t *testing.T) {
	var log memoryLog
	state := createReplica(t, env.NewLog(&log))
	require.NoError(t, state.RaiseVersion(replica.Version5))
	mergeWave(t, state, 0, 10, state.History().End())
	require.NoError(t, state.WriteRecords(createGrantAt(50)))
	pushedEnd := state.History().End()
	mergeWave(t, state, 10, 20, 0)
	require.NoError(t, state.WriteRecords(createGrantAt(60)))
	require.Equal(t, []block.Offset{50, 60}, listUncovered(t, state, 20))
	mergeWave(t, state, 20, 30, pushedEnd)
	require.Equal(t, []block.Offset{50, 20, 60, 30}, listUncovered(t, state, 10))

	require.NoError(t, state.WriteRecords(createGrantAt(70)))
	for _, restored := range append(restoreCopies(t, state, log), state) {
		require.Equal(t, state.Ring().Digest(), restored.Ring().Digest())
		require.Equal(t, []block.Offset{60, 70}, listUncovered(t, restored, 30))
		require.True(t, restored.History().Includes(10))
	}
}

func TestWaveOfAnotherRootDoesNotCoverTheWavesAfterItsBase(t *testing.T) {
	state := createReplica(t, env.NewLog(new(memoryLog)))
	mergeWave(t, state, 0, 10, state.History().End())
	mergeWave(t, state, 10, 20, 0)
	mergeWave(t, state, 10, 30, 0)
	require.Equal(t, []block.Offset{20}, listUncovered(t, state, 30))
	require.Equal(t, []block.Offset{30}, listUncovered(t, state, 20))
}

func TestPulledWaveDoesNotCoverThePeersUncoveredSpans(t *testing.T) {
	state := createReplica(t, env.NewLog(new(memoryLog)))
	mergeWave(t, state, 0, 10, state.History().End())
	pulled := slices.Concat(createGrantAt(20), createGrantAt(50))
	merged, err := state.MergePulledRecords(pulled, compact.Update{}, []block.Span{pulled[1].Span}, 1)
	require.NoError(t, err)
	state.RecordPulledWave(20, []replica.WaveLink{{Base: 10, ID: 20}}, merged)
	require.Equal(t, []block.Offset{50}, listUncovered(t, state, 20))

	// A span in which the pull changes nothing stays covered.
	merged, err = state.MergePulledRecords(pulled[:1], compact.Update{}, []block.Span{pulled[0].Span}, 1)
	require.NoError(t, err)
	state.RecordPulledWave(30, []replica.WaveLink{{Base: 20, ID: 30}}, merged)
	require.Equal(t, []block.Offset{50}, listUncovered(t, state, 30))
}

func TestWaveWithAReplacedMemberTableSurvivesARestart(t *testing.T) {
	var log memoryLog
	state := createReplica(t, env.NewLog(&log))
	require.NoError(t, state.RaiseVersion(replica.Version5))
	wave := replica.Wave{ID: 10, Records: createGrantAt(10)}
	wave.Encoded = compact.Encode(wave.Records, state.Epoch)
	require.NoError(t, state.StoreEpoch(computeNext(state, state.Epoch(1)), 1))
	require.NoError(t, state.MergeWave(wave, 1))
	require.Equal(t, state.Ring().Digest(), restoreCopies(t, state, log)[0].Ring().Digest())
}

// Commit 4c224661 refuses a log with the entry of a wave.
func TestWavesLeaveNoEntryBelowClusterVersion5(t *testing.T) {
	var log memoryLog
	state := createReplica(t, env.NewLog(&log))
	mergeWave(t, state, 0, 10, state.History().End())
	for _, restored := range restoreCopies(t, state, log) {
		require.Equal(t, state.Ring().Digest(), restored.Ring().Digest())
		require.False(t, restored.History().Includes(10))
	}
}

func TestPullsAndWavesKeepTheCoverageOfTheirBases(t *testing.T) {
	state := createReplica(t, env.NewLog(new(memoryLog)))
	mergeWave(t, state, 0, 10, state.History().End())
	require.NoError(t, state.WriteRecords(createGrantAt(50)))
	for _, id := range []replica.WaveID{20, 30} {
		merged, err := state.MergePulledRecords(createGrantAt(block.Offset(id)), compact.Update{}, nil, 1)
		require.NoError(t, err)
		state.RecordPulledWave(id, []replica.WaveLink{{Base: id - 10, ID: id - 5}, {Base: id - 5, ID: id}}, merged)
	}
	require.Equal(t, []block.Offset{50}, listUncovered(t, state, 30))
	require.Equal(t, []block.Offset{50, 30}, listUncovered(t, state, 25))
	// A wave that the pull has overtaken changes nothing.
	mergeWave(t, state, 25, 30, 0)
	require.Equal(t, []block.Offset{50}, listUncovered(t, state, 30))
}

func TestCoverageWithTooManyGapsErrsTowardUncovered(t *testing.T) {
	state := createReplica(t, env.NewLog(new(memoryLog)))
	mergeWave(t, state, 0, 200, state.History().End())
	for index := range block.Offset(150) {
		own, merged := createGrantAt(index+10), createGrantAt(200)
		merged[0].Version.Counter += index + 1
		require.NoError(t, state.WriteRecords(own))
		require.NoError(t, state.MergeWave(replica.Wave{Base: uint64(index) + 200, ID: uint64(index) + 201, Records: merged}, 1))
	}
	uncovered := listUncovered(t, state, 350)
	for index := range block.Offset(150) {
		require.Contains(t, uncovered, index+10)
	}
	require.Less(t, len(uncovered), 200)
}

func TestCheckpointIsUnboundedOnceItsChangesAreDiscarded(t *testing.T) {
	state := createReplica(t, env.NewLog(new(memoryLog)))
	mergeWave(t, state, 0, 10, state.History().End())
	checkpoint, records := state.History().GetNewestCheckpoint(), createGrantAt(50)
	for state.History().IsBounded(checkpoint.Coverage) {
		records[0].Version.Counter++
		require.NoError(t, state.MergeRecords(records, 1))
		require.Less(t, state.History().End(), uint64(50_000))
	}
	_, isComplete := state.History().ListMissing(checkpoint.Coverage, 2)
	require.False(t, isComplete)
	require.True(t, state.History().Includes(10))
}

func TestDroppedRecordsResetTheCheckpoints(t *testing.T) {
	var log memoryLog
	state := createReplica(t, env.NewLog(&log))
	require.NoError(t, state.RaiseVersion(replica.Version5))
	original, extended := *state.Plan(), *state.Plan()
	extended.Revision, extended.Domain = 1, 1
	extended.Entries = append(slices.Clone(original.Entries), block.Entry{Base: original.Size(), Block: createBlock(t, "10.99.0.0/24")})
	require.NoError(t, state.StorePlan(&extended, 1))
	dropped := original.Size() + 10
	mergeWave(t, state, 0, dropped, 0)
	digest := state.Ring().Digest()

	require.NoError(t, state.StoreClosures(&epoch.Closures{Elements: []epoch.Closure{{ID: 1, Open: []hostid.Domain{2}, Candidate: 2}}}, 1))
	original.Revision, original.Domain = 2, 2
	require.NoError(t, state.StorePlan(&original, 1))
	for _, restored := range append(restoreCopies(t, state, log), state) {
		require.False(t, restored.History().Includes(replica.WaveID(dropped)))
		require.False(t, restored.History().Includes(digest))
	}
}

func TestRecordsHaveSequencesOnlyWhilePeersMayKeepVersionVectors(t *testing.T) {
	state := createReplica(t, env.NewLog(new(memoryLog)))
	state.SetIncarnation(7)
	numbered, unnumbered := createGrantAt(10), createGrantAt(20)
	state.NumberRecords(numbered)
	require.NoError(t, state.RaiseVersion(replica.Version5))
	state.NumberRecords(unnumbered)
	require.Equal(t, []uint32{7, 1, 0, 0}, []uint32{numbered[0].Incarnation, numbered[0].Sequence, unnumbered[0].Incarnation, unnumbered[0].Sequence})
}

func TestBothSidesOfALongSplitKeepACommonCheckpoint(t *testing.T) {
	t.Parallel()
	// Each side has 32 minutes of waves after the split.
	const commonCount, splitCount = 5000, 12_000
	for randomSeed := range uint64(5) {
		buildHistory := func(side uint64) *replica.History {
			state, random := createReplica(t, env.NewLog(&memoryLog{})), rand.New(rand.NewPCG(randomSeed, 0))
			for index := range commonCount + splitCount {
				if index == commonCount {
					random = rand.New(rand.NewPCG(randomSeed, side))
				}
				state.RecordPulledWave(random.Uint64(), nil, replica.Coverage{})
			}
			return state.History()
		}
		local, peer := buildHistory(1), buildHistory(2)
		require.LessOrEqual(t, len(local.ListCheckpoints()), 2048)
		require.True(t, slices.ContainsFunc(local.SampleCheckpoints(), func(offered replica.Checkpoint) bool {
			return offered.ID != 0 && peer.Includes(offered.ID)
		}), "seed %d", randomSeed)
	}
}
