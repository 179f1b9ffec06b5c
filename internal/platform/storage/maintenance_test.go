package storage

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleMaintenanceLeavesRoomForABurst(t *testing.T) {
	t.Parallel()
	host := startHost(t)
	getFileSize := func() int64 {
		info, err := os.Stat(host.getStatePath())
		require.NoError(t, err)
		return info.Size()
	}
	sequence := host.store.Append(testKind, make([]byte, idleThresholds.flushSize))
	host.store.runMaintenance(idleThresholds)
	require.Equal(t, sequence, host.store.durableSequence.Load())
	expectedSize := getFileSize()
	for range 15 {
		require.NoError(t, host.store.Sync(host.store.Append(testKind, make([]byte, 10<<10))))
	}
	require.Equal(t, expectedSize, getFileSize())
}

func TestIdleStoreRequestsAnEarlySnapshot(t *testing.T) {
	t.Parallel()
	host := startHost(t)
	require.NoError(t, host.store.Sync(host.store.Append(testKind, make([]byte, host.store.writer.log.computeCompactionSize(idleThresholds)))))
	require.False(t, host.store.NeedsSnapshot())
	go host.store.RunIdleMaintenance(t.Context())
	require.Eventually(t, func() bool { return len(host.store.SnapshotRequests()) > 0 }, time.Minute, 10*time.Millisecond)
}

func TestStoresDrawDifferentCompactionThresholds(t *testing.T) {
	t.Parallel()
	sizes := map[int]bool{}
	for range 8 {
		size := startHost(t).store.writer.log.computeCompactionSize(urgentThresholds)
		require.InDelta(t, 1.5, float64(size)/float64(urgentThresholds.compactionSize), 0.5)
		sizes[size] = true
	}
	require.Greater(t, len(sizes), 2)
}
