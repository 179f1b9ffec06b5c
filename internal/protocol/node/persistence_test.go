package node_test

import (
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/testing/simulator"
)

func TestSnapshotHasEntriesOfEveryComponent(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	host := cluster.AddHosts("a", 1)[0]
	cluster.Bootstrap()
	// The ownership component saves only quarantines, which a correct cluster never has.
	require.NoError(t, host.Node.Restore(env.OwnershipEntries, codec.Encode(map[int]block.Span{1: block.NewSpan(8, 9)})))
	var kinds, components []env.EntryKind
	host.Node.EmitSnapshot(func() {}, func(kind env.EntryKind, _ []byte) {
		if kinds = append(kinds, kind); kind != bootstrap.EntryInitVote {
			components = append(components, kind&env.ComponentMask)
		}
	})
	require.Contains(t, kinds, bootstrap.EntryInitVote)
	require.Subset(t, components, []env.EntryKind{env.NodeEntries, env.AllocatorEntries, env.ReplicaEntries, env.MembershipEntries, env.OwnershipEntries})
}

// CaptureSnapshot excludes allocations while it runs. Only a race shows the effect of a
// cut outside it, so this checks the caller instead.
func TestSnapshotCutIsMarkedWithinTheAllocatorsCapture(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	host := cluster.AddHosts("a", 1)[0]
	cluster.Bootstrap()
	var stacks []string
	host.Node.EmitSnapshot(func() { stacks = append(stacks, string(debug.Stack())) }, func(env.EntryKind, []byte) {})
	require.Len(t, stacks, 1)
	require.Contains(t, stacks[0], "(*Allocator).CaptureSnapshot(")
}

func TestCapturedStateIsUnaffectedByLaterChanges(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	host := cluster.AddHosts("a", 3)[0]
	cluster.Bootstrap()
	var expected, actual, changed env.EntryBuffer
	host.Node.EmitSnapshot(func() {}, expected.AddEntry)
	emitEntries := host.Node.CaptureState(func() {})
	cluster.AddHosts("a", 2)
	cluster.RunFor(10 * time.Second)
	emitEntries(actual.AddEntry)
	require.Equal(t, expected, actual)
	host.Node.EmitSnapshot(func() {}, changed.AddEntry)
	require.NotEqual(t, expected, changed)
}
