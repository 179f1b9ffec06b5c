package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

func TestClosureRaisesTheBarrierBeforeAnyObserverRuns(t *testing.T) {
	var entries memoryLog
	log := env.NewLog(&entries)
	state := createReplica(t, log)
	var barrier uint64
	state.Subscribe(func(replica.Change) { barrier = log.Barrier() })
	require.NoError(t, state.StoreClosures(&epoch.Closures{Elements: []epoch.Closure{{ID: 1, Open: []hostid.Domain{1}, Candidate: 1}}}, 1))
	require.EqualValues(t, len(entries.kinds), barrier)
}

// createClosure proposes the first of open as the takeover domain.
func createClosure(id uint64, open ...hostid.Domain) *epoch.Closures {
	return &epoch.Closures{Elements: []epoch.Closure{{ID: id, Open: open, Candidate: open[0]}}}
}

// restoreCopies returns the replicas that log and a snapshot of state restore.
func restoreCopies(t *testing.T, state *replica.Replica, log memoryLog) (copies []*replica.Replica) {
	var snapshot memoryLog
	state.EmitSnapshot(func(kind env.EntryKind, payload []byte) { snapshot.Append(kind, payload) })
	for _, source := range []memoryLog{log, snapshot} {
		restored := replica.New(state.Block(), env.NewLog(new(memoryLog)))
		for index, kind := range source.kinds {
			require.NoError(t, restored.Restore(kind, source.payloads[index]))
		}
		copies = append(copies, restored)
	}
	return copies
}

func TestOnlyANewValidClosureIsLogged(t *testing.T) {
	var log memoryLog
	state := createReplica(t, env.NewLog(&log))
	entryCount := len(log.kinds)
	require.ErrorIs(t, replica.New(state.Block(), nil).StoreClosures(createClosure(1, 1), 1), replica.ErrNoGenesis)
	require.Error(t, state.StoreClosures(createClosure(2, 1, 0), 1))
	for _, closures := range []*epoch.Closures{nil, createClosure(1, 2), createClosure(1, 2)} {
		require.NoError(t, state.StoreClosures(closures, 1))
	}
	require.Len(t, log.kinds, entryCount+1)
	require.Error(t, state.Restore(log.kinds[entryCount], []byte{0xff}))
	for _, restored := range restoreCopies(t, state, log) {
		require.Equal(t, createClosure(1, 2), restored.Closures())
		require.Empty(t, restored.Epochs())
		require.Equal(t, 256, restored.CountLocked())
	}
}

func TestMembersOfAClosedDomainArePeersUntilEveryOpenDomainIsReleased(t *testing.T) {
	state := createReplica(t, env.NewLog(new(memoryLog)))
	require.False(t, state.HasUnreleasedClosure())
	require.NoError(t, state.StoreClosures(createClosure(1, 2, 3, 4), 1))
	for index, step := range []struct {
		domain        hostid.Domain
		releasedCount uint32
		isUnreleased  bool
	}{{3, 1, true}, {2, 0, true}, {2, 1, false}, {4, 0, true}, {4, 1, false}} {
		progress := epoch.ClosureProgress{Count: step.releasedCount, ReleasedCount: step.releasedCount}
		require.NoError(t, state.StoreEpoch(&epoch.Epoch{Domain: step.domain, Number: uint32(index + 1), Closure: progress}, 1))
		require.Equal(t, step.isUnreleased, state.HasUnreleasedClosure(), index)
		require.Equal(t, step.isUnreleased, state.HasPeer(firstID.Node), index)
	}
}
