package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/wakeup"
	"ringlet/internal/testing/crashfs"
)

func TestPauseDuringACommitIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workload := startMemoryWorkload(t)
		store := workload.store
		go store.MonitorHealth(t.Context(), func(error) {})
		defer workload.blockOperations(crashfs.SyncData)()
		require.ErrorIs(t, store.SyncBefore(workload.appendEntry(8), time.Now().Add(time.Millisecond)), ErrStalled)

		// In a pause the clock advances, and no goroutine reads it.
		store.writerTimer.mutex.Lock()
		store.writerTimer.pauses.RecordHeartbeat(wakeup.ReadClock() - 2*testStallTimeout)
		store.writerTimer.startedAt -= 2 * testStallTimeout
		store.writerTimer.mutex.Unlock()
		require.NoError(t, store.Err())
		require.Equal(t, time.Millisecond, store.GetWriteTime())
		time.Sleep(testStallTimeout)
		require.ErrorIs(t, store.Err(), ErrStalled)
	})
}
