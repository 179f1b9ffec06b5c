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
	f.allocateOffset(t, "passed")
	f.Release("passed")
	offset := block.Offset(f.allocateOffset(t, "machine"))
	f.EnableGate(func(bool) {})
	restored.EnableGate(func(bool) {})
	f.Release("machine")
	f.CaptureSnapshot(func() {}).EmitEntries(func(kind env.EntryKind, payload []byte) { require.NoError(t, restored.Restore(kind, payload)) })
	require.Equal(t, []block.Offset{offset}, restored.BeginScan().Unseen.ToArray())
}
