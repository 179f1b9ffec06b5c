package replica_test

import (
	"fmt"
	"net/netip"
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

var firstID, secondID = hostid.ID{Domain: 1, Node: 1}, hostid.ID{Domain: 1, Node: 2}

type memoryLog struct {
	kinds    []env.EntryKind
	payloads [][]byte
}

func (l *memoryLog) Append(kind env.EntryKind, payload []byte) uint64 {
	l.kinds, l.payloads = append(l.kinds, kind), append(l.payloads, slices.Clone(payload))
	return uint64(len(l.kinds))
}

func createBlock(t testing.TB, cidr string) block.Block {
	addresses, err := block.New(netip.MustParsePrefix(cidr), netip.Addr{}, nil)
	require.NoError(t, err)
	return addresses
}

// createReplica returns a replica with a genesis and a first epoch of two founders.
func createReplica(t *testing.T, log *env.Log) *replica.Replica {
	addresses := createBlock(t, "10.32.0.0/24")
	state := replica.New(addresses, log)
	first := epoch.NewFirst(1, "a", []*epoch.Member{{ID: firstID}, {ID: secondID}}, nil)
	epoch.DivideBlock(addresses, []*epoch.Epoch{first})
	require.ErrorIs(t, state.StoreEpoch(first, 1), replica.ErrNoGenesis)
	require.NoError(t, state.StoreGenesis(&replica.Genesis{Cluster: 7, Block: addresses, NeedsImport: true}, 1))
	require.NoError(t, state.StoreEpoch(first, 1))
	return state
}

func computeNext(state *replica.Replica, base *epoch.Epoch) *epoch.Epoch {
	return base.ComputeNext(&epoch.PollResult{Responders: map[hostid.ID]epoch.Responder{firstID: {}}, Checkpoint: state.Ring()})
}

func createGrant(end block.Offset) ring.Records {
	register := ring.Register{Version: ring.Version{Generation: 1, Counter: 1}, Author: firstID, Owner: secondID}
	return ring.Records{{Span: block.NewSpan(4, end), Register: register}}
}

func TestLogAndSnapshotRestoreSameState(t *testing.T) {
	var log, snapshot memoryLog
	expected := createReplica(t, env.NewLog(&log))
	require.NoError(t, expected.MergeRecords(createGrant(8), 1))
	require.NoError(t, expected.StoreDelta(expected.Epoch(1).ComputeDelta(computeNext(expected, expected.Epoch(1))), 1))
	require.NoError(t, expected.StoreEpoch(computeNext(expected, computeNext(expected, expected.Epoch(1))), 1))
	require.NoError(t, expected.SetFlags(replica.ImportComplete, 1))
	expected.EmitSnapshot(func(kind env.EntryKind, payload []byte) { snapshot.Append(kind, payload) })

	for _, source := range []memoryLog{log, snapshot} {
		actual := replica.New(expected.Block(), nil)
		for index, kind := range source.kinds {
			require.NoError(t, actual.Restore(kind, source.payloads[index]))
		}
		require.Equal(t, expected.Genesis(), actual.Genesis())
		require.Equal(t, expected.Epochs(), actual.Epochs())
		require.Equal(t, expected.Ring().Digest(), actual.Ring().Digest())
		require.Equal(t, replica.ImportComplete|replica.MinPeerVersion.Flags(), actual.Flags())
	}
}

func TestRepeatedOrInvalidUpdateChangesNothing(t *testing.T) {
	var log memoryLog
	state := createReplica(t, env.NewLog(&log))
	first, entryCount := state.Epoch(1), len(log.kinds)
	second := computeNext(state, first)
	state.Subscribe(func(change replica.Change) { t.Errorf("unexpected change %+v", change) })

	require.NoError(t, state.StoreGenesis(state.Genesis(), 1))
	require.NoError(t, state.StoreEpoch(first, 1))
	require.NoError(t, state.MergeRecords(first.Records, 1))
	require.ErrorContains(t, state.StoreGenesis(&replica.Genesis{Cluster: 8, Block: state.Block()}, 1), "belongs to cluster")
	require.ErrorContains(t, state.StoreGenesis(&replica.Genesis{Cluster: 7, Block: createBlock(t, "10.32.0.0/23")}, 1), "--cidr")
	require.ErrorContains(t, state.MergeRecords(append(createGrant(8), createGrant(257)...), 1), "outside a block")
	require.ErrorIs(t, state.StoreDelta(second.ComputeDelta(computeNext(state, second)), 1), replica.ErrMissingBase)
	require.Len(t, log.kinds, entryCount)
}

func TestBarrierCoversAuthoredRecordBeforeObserversRun(t *testing.T) {
	var entries memoryLog
	log := env.NewLog(&entries)
	state := createReplica(t, log)
	var observedBarrier uint64
	state.Subscribe(func(replica.Change) { observedBarrier = log.Barrier() })
	require.NoError(t, state.WriteRecords(createGrant(8)))
	require.EqualValues(t, len(entries.kinds), observedBarrier)
}

func TestChangesPassAllStagesInLogOrder(t *testing.T) {
	state := createReplica(t, env.NewLog(&memoryLog{}))
	var calls []string
	createObserver := func(name string) func(replica.Change) {
		return func(change replica.Change) {
			calls = append(calls, fmt.Sprint(name, " ", change.Flags&^replica.MinPeerVersion.Flags()))
		}
	}
	state.Subscribe(createObserver("default"))
	state.SubscribeAt(replica.StageOwnership, createObserver("ownership"))
	state.SubscribeAt(replica.StageMembership, func(change replica.Change) {
		require.NoError(t, state.SetFlags(2, replica.Local))
		createObserver("membership")(change)
	})
	state.SetRecorder(createObserver("recorder"))
	require.NoError(t, state.SetFlags(1, replica.Local))
	require.Equal(t, []string{"recorder 1", "recorder 3", "membership 1", "ownership 1", "default 1", "membership 3", "ownership 3", "default 3"}, calls)
}
