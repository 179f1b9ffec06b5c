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
