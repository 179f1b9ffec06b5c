package storage

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/crashfs"
)

// blockOperations makes every call of blocked in the data directory wait until resume is called.
func (w *crashWorkload) blockOperations(blocked crashfs.Operation) (resume func()) {
	resumed := make(chan struct{})
	w.fileSystem.SetInterceptor(func(operation crashfs.Operation, path string) error {
		if operation == blocked && !crashfs.IsVolatile(path) {
			<-resumed
		}
		return nil
	})
	return func() { close(resumed); synctest.Wait() }
}

func TestBlockedOperationFailsCallersUntilItReturns(t *testing.T) {
	for _, blocked := range []crashfs.Operation{crashfs.Write, crashfs.SyncData, crashfs.Rename, crashfs.SyncDirectory} {
		t.Run(string(blocked), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				workload := startMemoryWorkload(t)
				store, startTime := workload.store, time.Now()
				resume := workload.blockOperations(blocked)
				require.ErrorIs(t, workload.saveEntry(80, true), ErrStalled)
				require.ErrorIs(t, store.Err(), ErrStalled)
				require.ErrorContains(t, store.Err(), "/data")
				require.ErrorIs(t, workload.saveEntry(80, true), ErrStalled)
				require.Equal(t, testStallTimeout, time.Since(startTime), "a stalled store must refuse at once")
				require.NoError(t, store.Sync(1))

				resume()
				require.NoError(t, store.Err())
				require.NoError(t, workload.saveEntry(80, true))
				require.NoError(t, workload.checkCrash(1))
			})
		})
	}
}

func TestStoreWithDefaultOptionsStallsAfter1500Milliseconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workload := &crashWorkload{fileSystem: crashfs.New(1)}
		options := createMemoryOptions(workload.fileSystem)
		options.stallTimeout = 0
		store, _, err := Open(options)
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		defer workload.blockOperations(crashfs.SyncData)()
		startTime := time.Now()
		require.ErrorIs(t, store.Sync(store.Append(testKind, nil)), ErrStalled)
		require.ErrorIs(t, store.Err(), ErrStalled)
		require.Equal(t, 1500*time.Millisecond, time.Since(startTime))
	})
}

func TestDeadlineEndsOnlyItsOwnCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workload := startMemoryWorkload(t)
		store, deadline := workload.store, time.Now().Add(testStallTimeout/10)
		resume := workload.blockOperations(crashfs.SyncData)
		sequence, result := store.Append(testKind, nil), make(chan error, 1)
		go func() { result <- store.Sync(sequence) }()
		require.ErrorIs(t, store.SyncBefore(sequence, deadline), ErrStalled)
		require.Zero(t, time.Since(deadline))
		require.NoError(t, store.Err())
		require.Empty(t, result)
		resume()
		require.NoError(t, <-result)
	})
}

func TestMonitorHealthReportsFailureAndRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workload, reports := startMemoryWorkload(t), make(chan error)
		go workload.store.MonitorHealth(t.Context(), func(err error) { reports <- err })
		time.Sleep(time.Minute)
		resume := workload.blockOperations(crashfs.SyncData)
		startTime := time.Now()
		require.ErrorContains(t, workload.store.SyncBefore(workload.store.Append(testKind, nil), startTime.Add(time.Second)), "the disk has not")
		require.ErrorIs(t, <-reports, ErrStalled)
		require.InDelta(t, testStallTimeout, time.Since(startTime), float64(healthInterval))
		resume()
		require.NoError(t, <-reports)

		workload.failOperations(false, crashfs.Write)
		require.Error(t, workload.saveEntry(80, false))
		require.ErrorIs(t, <-reports, syscall.ENOSPC)
		workload.fileSystem.SetInterceptor(nil)
		require.NoError(t, workload.commitSnapshot())
		require.NoError(t, <-reports)
	})
}

// A sync covers only what preceded its start.
func TestEntryDuringASyncNeedsAnotherSync(t *testing.T) {
	for _, blocked := range []crashfs.Operation{crashfs.SyncData, crashfs.SyncDirectory} {
		synctest.Test(t, func(t *testing.T) {
			workload, permits, results := startMemoryWorkload(t), make(chan struct{}), make(chan error, 2)
			workload.fileSystem.SetInterceptor(func(operation crashfs.Operation, _ string) error {
				if operation == blocked {
					<-permits
				}
				return nil
			})
			defer close(permits)
			for range 2 {
				go func() { results <- workload.saveEntry(80, blocked == crashfs.SyncDirectory) }()
				synctest.Wait()
			}
			for range 2 {
				require.Empty(t, results, blocked)
				if blocked == crashfs.SyncData {
					require.ErrorIs(t, workload.store.SyncBefore(3, time.Now()), ErrStalled)
				}
				permits <- struct{}{}
				require.NoError(t, <-results)
				synctest.Wait()
			}
		})
	}
}

// A process that is killed while its disk hangs cannot save the rollback of a refused entry.
func TestEntryOfAStalledSyncIsDroppedAfterAKill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workload := startMemoryWorkload(t)
		defer workload.blockOperations(crashfs.SyncData)()
		require.ErrorIs(t, workload.saveEntry(80, false), ErrStalled)
		recoveredSequence, err := workload.checkRecovery(workload.fileSystem.CloneAfterKill(1), workload.acknowledgedSequence)
		require.NoError(t, err)
		require.Equal(t, workload.acknowledgedSequence, recoveredSequence)
	})
}

func TestMirrorOfAnEarlierRuntimeDirectoryDropsNoEntry(t *testing.T) {
	host := startHost(t)
	earlierDirectory := host.options.RuntimeDirectory
	killStore(host.store)
	host.options.RuntimeDirectory = t.TempDir()
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	killStore(host.store)
	host.options.RuntimeDirectory = earlierDirectory
	host.openStore(IntactWithoutMirror)
}
