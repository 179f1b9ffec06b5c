package replica_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

func createVersion3Replica(t *testing.T, log *env.Log) *replica.Replica {
	state := createReplica(t, log)
	require.NoError(t, state.RaiseVersion(replica.Version3))
	return state
}

func numberGrant(state *replica.Replica, offset block.Offset) ring.Records {
	records := createGrant(0)
	records[0].Span = block.NewSpan(offset, offset+1)
	state.NumberRecords(records)
	return records
}

func TestVectorDoesNotCoverAPendingExport(t *testing.T) {
	state := createVersion3Replica(t, env.NewLog(new(memoryLog)))
	pending := numberGrant(state, 10)
	require.NoError(t, state.WriteRecords(numberGrant(state, 20)))
	state.PublishWrites(firstID, pending)
	require.Less(t, state.Vector()[firstID], pending[0].Sequence)

	require.NoError(t, state.MergeRecords(pending, replica.Local))
	state.PublishWrites(firstID, nil)
	require.Equal(t, state.Ring().GetMaxPosition(firstID), state.Vector()[firstID])
}

func TestPublishedSequenceIsNotReusedAfterACrash(t *testing.T) {
	var entries memoryLog
	log := env.NewLog(&entries)
	state := createVersion3Replica(t, log)
	export := numberGrant(state, 10)
	log.RaiseBarrier() // As the log entry of a pending export does.
	require.NoError(t, state.MergeRecords(export, replica.Local))
	state.PublishWrites(firstID, nil)

	restarted := replica.New(state.Block(), env.NewLog(new(memoryLog)))
	for index := range log.Barrier() {
		require.NoError(t, restarted.Restore(entries.kinds[index], entries.payloads[index]))
	}
	require.Greater(t, numberGrant(restarted, 20)[0].Sequence, export[0].Sequence)
}

func TestDroppedRecordsResetTheVectorButNotTheSequence(t *testing.T) {
	state := createVersion3Replica(t, env.NewLog(new(memoryLog)))
	original, extended := *state.Plan(), *state.Plan()
	extended.Revision, extended.Domain = 1, 1
	extended.Entries = append(slices.Clone(original.Entries), block.Entry{Base: original.Size(), Block: createBlock(t, "10.99.0.0/24")})
	require.NoError(t, state.StorePlan(&extended, 1))
	dropped := numberGrant(state, original.Size()+10)
	require.NoError(t, state.WriteRecords(dropped))
	state.PublishWrites(firstID, nil)

	require.NoError(t, state.StoreClosures(&epoch.Closures{Elements: []epoch.Closure{{ID: 1, Open: []hostid.Domain{2}, Candidate: 2}}}, 1))
	original.Revision, original.Domain = 2, 2
	require.NoError(t, state.StorePlan(&original, 1))
	require.Empty(t, state.Vector())
	require.Greater(t, numberGrant(state, 20)[0].Sequence, dropped[0].Sequence)
}

func TestVectorForgetsOnlyRetiredAuthorsWithoutRecords(t *testing.T) {
	state, retiredID := createVersion3Replica(t, env.NewLog(new(memoryLog))), hostid.ID{Domain: 1, Node: 9}
	state.AdvanceVector(ring.Vector{firstID: 7, retiredID: 7}, 1)
	require.NoError(t, state.StoreEpoch(computeNext(state, state.Epoch(1)), 1))
	require.Equal(t, ring.Vector{firstID: 7}, state.Vector())
	require.EqualValues(t, 8, numberGrant(state, 10)[0].Sequence, "a restored disk must skip the sequences that its peers cover")
}

func TestNothingIsNumberedOrCoveredBelowVersion3(t *testing.T) {
	state := createReplica(t, env.NewLog(new(memoryLog)))
	records := numberGrant(state, 10)
	require.Zero(t, records[0].Sequence)
	require.NoError(t, state.WriteRecords(records))
	state.PublishWrites(firstID, nil)
	state.AdvanceVector(ring.Vector{secondID: 500}, 1)
	require.Empty(t, state.Vector())
	countEntries := func() (count int) {
		state.EmitSnapshot(func(env.EntryKind, []byte) { count++ })
		return count
	}
	require.NoError(t, state.RaiseVersion(replica.Version2))
	version2Count := countEntries()
	require.NoError(t, state.RaiseVersion(replica.Version3))
	require.Equal(t, version2Count+2, countEntries(), "an older daemon cannot read the vector and the sequence")
}

func TestLoggedVectorLagsByAtMost128Writes(t *testing.T) {
	var log memoryLog
	state := createVersion3Replica(t, env.NewLog(&log))
	state.NumberRecords(nil)
	pending := numberGrant(state, 10)
	for _, step := range []struct{ position, logged uint32 }{{128, 0}, {100, 0}, {129, 129}, {257, 129}, {258, 258}} {
		state.AdvanceVector(ring.Vector{secondID: step.position}, 1)
		copies := restoreCopies(t, state, log)
		require.Equal(t, step.logged, copies[0].Vector()[secondID])
		require.Equal(t, state.Vector(), copies[1].Vector())
		require.Greater(t, numberGrant(copies[1], 20)[0].Sequence, pending[0].Sequence)
	}
}

func TestRecordsKeepTheEntryAndTheSequenceOfTheirAuthor(t *testing.T) {
	state, retiredID, unknownID := createVersion3Replica(t, env.NewLog(new(memoryLog))), hostid.ID{Domain: 1, Node: 9}, hostid.ID{Domain: 2, Node: 8}
	require.NoError(t, state.StoreEpoch(computeNext(state, state.Epoch(1)), 1))
	records := slices.Concat(numberGrant(state, 10), numberGrant(state, 20))
	records[0].Sequence, records[1].Author = 50, retiredID
	require.NoError(t, state.MergeRecords(records, 1))
	state.AdvanceVector(ring.Vector{retiredID: 7, unknownID: 7, {Domain: 1, Node: 10}: 7}, 1)
	require.Equal(t, ring.Vector{retiredID: 7, unknownID: 7}, state.Vector())
	require.EqualValues(t, 51, numberGrant(state, 30)[0].Sequence)
}

func TestOnlyTheCoordinatorCoversTheTakeoversOfEarlierEpochs(t *testing.T) {
	for source, expected := range map[env.LinkID]uint32{replica.Local: 7, 1: 0} {
		state := createVersion3Replica(t, env.NewLog(new(memoryLog)))
		require.NoError(t, state.StoreEpoch(&epoch.Epoch{Domain: 1, Number: 2, Generation: 7}, source))
		require.Equal(t, expected, state.Vector()[hostid.NewPoolID(1)])
	}
}
