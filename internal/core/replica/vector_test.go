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

var firstWriter = ring.Writer{Author: firstID, Incarnation: 1}

func createWritingReplica(t *testing.T, log *env.Log) *replica.Replica {
	state := createReplica(t, log)
	state.SetIncarnation(firstWriter.Incarnation)
	return state
}

func numberGrant(state *replica.Replica, offset block.Offset) ring.Records {
	records := createGrant(0)
	records[0].Span = block.NewSpan(offset, offset+1)
	state.NumberRecords(records)
	return records
}

// The export is still pending after a restart. It holds back only the entry of its own process.
func TestVectorDoesNotCoverAPendingExport(t *testing.T) {
	var log memoryLog
	state := createWritingReplica(t, env.NewLog(&log))
	require.NoError(t, state.WriteRecords(numberGrant(state, 5)))
	pending := numberGrant(state, 10)
	require.NoError(t, state.WriteRecords(numberGrant(state, 20)))
	state.PublishWrites(firstID, pending)
	require.EqualValues(t, 1, state.Ring().GetCoveredPosition(firstWriter))

	for _, restarted := range restoreCopies(t, state, log) {
		restarted.SetIncarnation(2)
		grant := numberGrant(restarted, 30)
		require.Less(t, restarted.Ring().GetCoveredPosition(grant[0].GetWriter()), grant[0].Sequence)
		require.NoError(t, restarted.WriteRecords(slices.Concat(grant, numberGrant(restarted, 40))))
		restarted.PublishWrites(firstID, pending)
		require.EqualValues(t, 1, restarted.Ring().GetCoveredPosition(firstWriter))
		require.EqualValues(t, 2, restarted.Ring().GetCoveredPosition(grant[0].GetWriter()))

		require.NoError(t, restarted.MergeRecords(pending, replica.Local))
		restarted.PublishWrites(firstID, nil)
		require.EqualValues(t, 3, restarted.Ring().GetCoveredPosition(firstWriter))
	}
}

func TestDroppedRecordsResetTheVectorButNotTheSequence(t *testing.T) {
	var log memoryLog
	state := createWritingReplica(t, env.NewLog(&log))
	require.NoError(t, state.WriteRecords(numberGrant(state, 10)))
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
	require.Empty(t, state.Ring().CopyVector())
	require.Greater(t, numberGrant(state, 20)[0].Sequence, dropped[0].Sequence)

	logged := ring.Vector{{Writer: ring.Writer{Author: hostid.NewPoolID(1)}, Position: 500}}
	state.AdvanceVector(logged, 1)
	require.Equal(t, logged, restoreCopies(t, state, log)[0].Ring().CopyVector())
}

func TestLoggedVectorLagsByAtMost128Writes(t *testing.T) {
	var log memoryLog
	state := createWritingReplica(t, env.NewLog(&log))
	require.NoError(t, state.MergeRecords(numberGrant(state, 10), 1))
	for _, step := range []struct{ position, logged uint32 }{{128, 0}, {100, 0}, {129, 129}, {257, 129}, {258, 258}} {
		state.AdvanceVector(ring.Vector{{Writer: firstWriter, Position: step.position}}, 1)
		copies := restoreCopies(t, state, log)
		require.Equal(t, step.logged, copies[0].Ring().GetCoveredPosition(firstWriter))
		require.ElementsMatch(t, state.Ring().CopyVector(), copies[1].Ring().CopyVector())
	}
}

func TestOnlyTheCoordinatorCoversTheTakeoversOfEarlierEpochs(t *testing.T) {
	for source, expected := range map[env.LinkID]uint32{replica.Local: 7, 1: 0} {
		state := createWritingReplica(t, env.NewLog(new(memoryLog)))
		require.NoError(t, state.StoreEpoch(&epoch.Epoch{Domain: 1, Number: 2, Generation: 7}, source))
		require.Equal(t, expected, state.Ring().GetCoveredPosition(ring.Writer{Author: hostid.NewPoolID(1)}))
	}
}
