package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/crashfs"
)

func TestSyncJoinsTheRunningFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncLatency = testStallTimeout / 4
		workload := startMemoryWorkload(t)
		workload.fileSystem.SetInterceptor(func(operation crashfs.Operation, path string) error {
			if operation == crashfs.SyncData && !crashfs.IsVolatile(path) {
				time.Sleep(syncLatency)
			}
			return nil
		})
		store, startTime, result := workload.store, time.Now(), make(chan error, 1)
		_, found := store.FindOldestUnsynced()
		require.False(t, found)
		first := store.Append(testKind, nil)
		go func() { result <- store.Sync(first) }()
		synctest.Wait()
		store.Append(testKind, nil)

		oldest, found := store.FindOldestUnsynced()
		require.True(t, found)
		require.Equal(t, first, oldest)
		require.NoError(t, store.Sync(oldest))
		require.Equal(t, syncLatency, time.Since(startTime))
		require.NoError(t, <-result)
	})
}
