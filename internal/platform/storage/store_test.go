package storage

import (
	"bytes"
	"errors"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/testing/crashfs"
)

func TestDefaultOptions(t *testing.T) {
	_, _, err := Open(Options{})
	require.ErrorContains(t, err, "must both be set")
	host := &testHost{t: t, options: createOptions(t)}
	host.options.Machine = MachineIdentity{}
	host.openStore(Fresh)
	host.appendEntry()
	require.NoError(t, host.store.Close())
	host.openStore(Intact)
	status, err := os.Stat(host.getStatePath())
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), status.Mode())
}

func TestDirectoriesAreLocked(t *testing.T) {
	host := startHost(t)
	host.options.lockTimeout = 5 * time.Millisecond
	sameData, sameRuntime := host.options, host.options
	sameData.RuntimeDirectory += "2"
	sameRuntime.DataDirectory += "2"
	for _, script := range []string{"true", "rm data/*", "rm -r data"} {
		host.runScript(script)
		host.saveEntries(1)
		for _, options := range []Options{sameData, sameRuntime} {
			_, _, err := Open(options)
			require.ErrorIs(t, err, ErrLocked)
			require.ErrorIs(t, Reset(options), ErrLocked)
			require.ErrorIs(t, adoptState(options, false), ErrLocked)
		}
	}
}

func TestSyncOfSpecialSequences(t *testing.T) {
	store := startHost(t).store
	require.NoError(t, store.Sync(0))
	require.ErrorContains(t, store.Sync(4), "after the last appended sequence 3")
	require.NoError(t, store.Close())
	require.NoError(t, store.Close())
	require.NoError(t, store.Sync(3))
	require.ErrorIs(t, store.Sync(store.Append(testKind, nil)), ErrClosed)
	require.ErrorIs(t, store.BeginSnapshot().Commit(), ErrClosed)
	require.ErrorIs(t, store.ArchiveState("reason"), ErrClosed)
}

func TestReplayStopsAtFirstErrorAndRunsOnce(t *testing.T) {
	host := startHost(t)
	killStore(host.store)
	store, _, err := Open(host.options)
	require.NoError(t, err)
	defer killStore(store)
	callCount := 0
	visit := func(uint8, []byte) error { callCount++; return errors.ErrUnsupported }
	require.ErrorIs(t, store.Replay(visit), errors.ErrUnsupported)
	require.ErrorContains(t, store.Replay(visit), "already called")
	require.Equal(t, 1, callCount)
}

func TestPayloadSizeLimits(t *testing.T) {
	host := startHost(t)
	oversized := bytes.Repeat([]byte("x"), MaxPayloadSize+1)
	snapshot := host.store.BeginSnapshot()
	snapshot.Add(testKind, oversized)
	require.ErrorContains(t, snapshot.Commit(), "over the limit")
	require.ErrorContains(t, host.store.Sync(host.store.Append(testKind, oversized)), "over the limit")
	require.NoError(t, beginSnapshotOf(host.store, host.expected).Commit())

	for _, payload := range [][]byte{nil, oversized[:MaxPayloadSize]} {
		host.expected = append(host.expected, string(payload))
		require.NoError(t, host.store.Sync(host.store.Append(testKind, payload)))
	}
	host.rebootMachine()
	host.openStore(IntactWithoutMirror)
}

func TestSnapshotReplacesEntriesBeforeCut(t *testing.T) {
	host := startHost(t)
	superseded := beginSnapshotOf(host.store, []string{"superseded"})
	host.appendEntry()
	host.expected = []string{"summary"}
	snapshot := beginSnapshotOf(host.store, host.expected)
	host.saveEntries(2)
	host.appendEntry()
	require.NoError(t, snapshot.Commit())
	require.ErrorIs(t, snapshot.Commit(), errSnapshotInactive)
	require.ErrorIs(t, superseded.Commit(), errSnapshotInactive)
	host.saveEntries(1)

	killStore(host.store)
	host.openStore(Intact)
	require.NoError(t, beginSnapshotOf(host.store, host.expected).Commit())
	host.saveEntries(1)
	killStore(host.store)
	host.runScript("rm -r data")
	host.openStore(RestoredFromMirror)
}

func TestWaitingCallersShareOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workload := startMemoryWorkload(t)
		syncCount, resume := 0, make(chan struct{})
		workload.fileSystem.SetInterceptor(func(operation crashfs.Operation, _ string) error {
			if operation == crashfs.SyncData || operation == crashfs.SyncDirectory {
				syncCount++
				<-resume
			}
			return nil
		})
		var callers errgroup.Group
		for range 64 {
			// The entries are small, so that no sync for more padding is counted.
			callers.Go(func() error { return workload.saveEntry(8, false) })
			synctest.Wait()
		}
		require.EqualValues(t, 1, workload.acknowledgedSequence)
		close(resume)
		require.NoError(t, callers.Wait())
		require.Equal(t, 2, syncCount)
		for sequence := range uint64(66) {
			require.NoError(t, workload.store.SyncPromise(sequence))
		}
		require.Equal(t, 3, syncCount)
	})
}

func TestUnsyncedEntriesAreFlushedAndCompacted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := startMemoryWorkload(t).store
		require.False(t, store.NeedsSnapshot())
		payload := make([]byte, 1024)
		for range (store.writer.log.computeCompactionSize(urgentThresholds) + urgentThresholds.flushSize) / len(payload) {
			store.Append(testKind, payload)
			synctest.Wait()
			require.Less(t, len(store.pending), urgentThresholds.flushSize)
		}
		require.True(t, store.NeedsSnapshot())
		<-store.SnapshotRequests()
		store.BeginSnapshot().Abort()
		<-store.SnapshotRequests()
		require.NoError(t, store.BeginSnapshot().Commit())
		require.False(t, store.NeedsSnapshot())
		require.Empty(t, store.SnapshotRequests())
		require.Equal(t, logformat.HeaderSize+logformat.FrameOverhead+memoryPaddingSize, store.writer.log.size)
	})
}

// A failed fsync is sticky even if the next one would succeed.
func TestFailureIsStickyUntilSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workload := startMemoryWorkload(t)
		store := workload.store
		workload.failOperations(false, crashfs.SyncData)
		require.ErrorIs(t, workload.saveEntry(80, false), syscall.ENOSPC)
		<-store.SnapshotRequests()
		require.ErrorIs(t, workload.commitSnapshot(), syscall.ENOSPC)
		failureTime := time.Now()

		workload.fileSystem.SetInterceptor(nil)
		require.NoError(t, store.Sync(1))
		require.ErrorIs(t, store.Sync(2), syscall.ENOSPC)
		require.ErrorIs(t, workload.saveEntry(80, true), syscall.ENOSPC)
		require.Empty(t, store.pending)

		<-store.SnapshotRequests()
		require.Equal(t, snapshotRetryDelay, time.Since(failureTime))
		require.NoError(t, workload.commitSnapshot())
		require.NoError(t, store.Err())
		require.NoError(t, store.SyncPromise(3))
		_, err := workload.checkRecovery(workload.fileSystem.CloneAfterPowerLoss(1), 3)
		require.NoError(t, err)
	})
}

func TestFullRuntimeDirectoryCostsOnlyTheMirror(t *testing.T) {
	workload := startMemoryWorkload(t)
	workload.failOperations(true, crashfs.Write)
	require.NoError(t, workload.saveEntry(80, false))
	require.NoError(t, workload.checkCrash(1))
	require.NoError(t, workload.commitSnapshot())
	killStore(workload.store)

	host := &testHost{t: t, options: createMemoryOptions(workload.fileSystem), expected: workload.appended}
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)

	// Without a mirror, only the caller's snapshot can replace a deleted file.
	require.NoError(t, workload.fileSystem.Remove(host.getStatePath()))
	require.ErrorIs(t, host.store.Sync(host.appendEntry()), statedir.ErrChanged)
	workload.fileSystem.SetInterceptor(nil)
	require.NoError(t, beginSnapshotOf(host.store, host.expected).Commit())
	killStore(host.store)
	host.openStore(Intact)
}

func TestOutdatedMirrorThatCannotBeRemovedFailsSync(t *testing.T) {
	workload := startMemoryWorkload(t)
	workload.failOperations(true, crashfs.Write, crashfs.Remove)
	require.ErrorContains(t, workload.saveEntry(80, false), "invalidate the outdated mirror")
	require.NoError(t, workload.checkCrash(1))
}

// The data directory is deleted and rolled back repeatedly, under load and
// during snapshots.
func TestDataDirectoryChangesUnderLoad(t *testing.T) {
	host := startHost(t)
	host.runScript("cp -a data backup")
	workload := &crashWorkload{store: host.store, appended: host.expected}
	stop := make(chan struct{})
	var workers errgroup.Group
	for index := range 8 {
		workers.Go(func() error {
			for {
				// A call may fail while a deletion is in progress.
				if index == 0 {
					_ = workload.commitSnapshot()
				} else {
					_ = workload.saveEntry(80, index == 1)
				}
				select {
				case <-stop:
					return nil
				case <-time.After(time.Millisecond):
				}
			}
		})
	}
	host.runScript(`for round in $(seq 15); do
		rm -rf data || true; sleep 0.01
		cp -a backup/. data || true; sleep 0.01
		rm -rf data && cp -aT backup data || true; sleep 0.01
	done`)
	close(stop)
	require.NoError(t, workers.Wait())
	if host.store.Err() != nil {
		require.NoError(t, workload.commitSnapshot())
	}
	require.NoError(t, workload.saveEntry(80, false))
	host.expected = workload.appended
	host.rebootMachine()
	host.openStore(IntactWithoutMirror)
}

func TestOpenWaitsForAnExitingProcess(t *testing.T) {
	host := startHost(t)
	exiting := host.store
	time.AfterFunc(20*time.Millisecond, func() { killStore(exiting) })
	host.openStore(Intact)
}
