package allocator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
)

func TestSnapshotCutExcludesAllocations(t *testing.T) {
	f, cutCount := newFixture(t), 0
	f.CaptureSnapshot(func() {
		cutCount++
		require.False(t, f.mutex.TryLock(), "an allocation could be appended between the cut and the copy")
	})
	require.Equal(t, 1, cutCount)
}

// A paused virtual machine can have only the addresses of ScanTicket.Unseen.
func TestSnapshotKeepsAReleaseWithoutANamespaceUnseen(t *testing.T) {
	f, restored := newFixture(t, block.NewSpan(10, 20)), newFixture(t)
	f.ResumeChangeCount()
	f.allocateOffset(t, "passed")
	f.Release("passed")
	offset := block.Offset(f.allocateOffset(t, "machine"))
	f.Quarantine.EnableGate(func(bool) {})
	restored.Quarantine.EnableGate(func(bool) {})
	f.Release("machine")
	f.CaptureSnapshot(func() {}).EmitEntries(func(kind env.EntryKind, payload []byte) { require.NoError(t, restored.Restore(kind, payload)) })
	require.Equal(t, []block.Offset{offset}, restored.Quarantine.BeginScan().Unseen.ToArray())
}

func TestReplayKeepsOnlyAReleaseThatHasNotPassedTheGateUnseen(t *testing.T) {
	f, restored := newFixture(t, block.NewSpan(10, 20)), newFixture(t)
	f.Quarantine.EnableGate(func(bool) {})
	restored.Quarantine.EnableGate(func(bool) {})
	f.ResumeChangeCount()
	f.allocateOffset(t, "passed")
	offset := block.Offset(f.allocateOffset(t, "machine"))
	f.Release("passed")
	f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(), true)
	f.Release("machine")
	for _, entry := range f.entries {
		require.NoError(t, restored.Restore(entry.kind, entry.payload))
	}
	ticket := restored.Quarantine.BeginScan()
	require.Equal(t, 2, ticket.Gated.Count())
	require.Equal(t, []block.Offset{offset}, ticket.Unseen.ToArray())
	restored.Quarantine.FinishScan(ticket, block.NewSet(), true)
	require.Len(t, restored.entries, 1, "a restart logs no pass twice")
	expectedCount, _ := f.GetChangeCount()
	count, _ := restored.GetChangeCount()
	require.Equal(t, expectedCount, count)
}

// Otherwise one paused virtual machine would keep every release of that log quarantined.
func TestReleaseInALogBelowVersion4IsPresumedToHavePassed(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 20))
	f.Quarantine.EnableGate(func(bool) {})
	require.NoError(t, f.Restore(entryAssign, encodeAssignment(nil, "machine", 10)))
	require.NoError(t, f.Restore(entryRelease, encodeOffset(nil, 10)))
	ticket := f.Quarantine.BeginScan()
	require.Equal(t, []block.Offset{10}, ticket.Gated.ToArray())
	require.Empty(t, ticket.Unseen.ToArray())
}
