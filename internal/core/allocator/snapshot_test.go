package allocator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotCutExcludesAllocations(t *testing.T) {
	f, cutCount := newFixture(t), 0
	f.CaptureSnapshot(func() {
		cutCount++
		require.False(t, f.mutex.TryLock(), "an allocation could be appended between the cut and the copy")
	})
	require.Equal(t, 1, cutCount)
}
