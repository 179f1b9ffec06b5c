package storage

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/testing/crashfs"
)

// requireAllDurable syncs every appended entry, and checks that each is replayed exactly once.
func (w *crashWorkload) requireAllDurable(t *testing.T) {
	t.Helper()
	w.fileSystem.SetInterceptor(nil)
	w.acknowledgedSequence = uint64(len(w.appended))
	require.NoError(t, w.store.Sync(w.acknowledgedSequence))
	for seed := range uint64(8) {
		require.NoError(t, w.checkCrash(seed))
	}
}

func TestEntriesAppendedDuringASnapshotAreKept(t *testing.T) {
	for _, hasFailed := range []bool{false, true} {
		t.Run(fmt.Sprintf("failed=%t", hasFailed), func(t *testing.T) {
			workload := startMemoryWorkload(t)
			if hasFailed {
				workload.failOperations(false, crashfs.SyncData)
				require.Error(t, workload.saveEntry(80, false))
			}
			snapshot := beginSnapshotOf(workload.store, workload.appended)
			workload.appendEntry(8)
			workload.fileSystem.SetInterceptor(func(crashfs.Operation, string) error {
				workload.appendEntry(8)
				return nil
			})
			require.NoError(t, snapshot.Commit())
			workload.requireAllDurable(t)
		})
	}
}

// A repair replaces the files and the marker that a running snapshot refers to.
func TestDataDirectoryIsDeletedAtEachStepOfASnapshot(t *testing.T) {
	for deletionIndex := int64(1); ; deletionIndex++ {
		workload := startMemoryWorkload(t)
		var stepCount atomic.Int64
		predecessor, expectedError := workload.store.writer.log, statedir.ErrChanged
		workload.fileSystem.SetInterceptor(func(operation crashfs.Operation, _ string) error {
			// A repair waits for the installation, which is a rename and a directory sync.
			isInstalling := operation == crashfs.Rename || operation == crashfs.SyncDirectory
			if workload.shouldInterleave(operation) && !isInstalling && stepCount.Add(1) == deletionIndex {
				if workload.store.writer.log != predecessor {
					expectedError = nil // Only the marking of the predecessor remains.
				}
				assert.NoError(t, workload.fileSystem.Remove(workload.store.writer.marker.Path))
				assert.NoError(t, workload.fileSystem.Remove(workload.store.writer.StatePath))
				assert.NoError(t, workload.saveEntry(80, false))
			}
			return nil
		})
		err := workload.commitSnapshot()
		if stepCount.Load() < deletionIndex {
			require.NoError(t, err)
			require.Greater(t, deletionIndex, int64(4))
			return
		}
		workload.requireAllDurable(t)
		require.ErrorIs(t, err, expectedError)
	}
}

// A crash could then leave either state file, and commits would go to only one.
func TestFailedInstallationOfASnapshotFailsTheStore(t *testing.T) {
	workload := startMemoryWorkload(t)
	workload.failOperations(false, crashfs.SyncDirectory)
	require.ErrorIs(t, workload.commitSnapshot(), syscall.ENOSPC)
	require.ErrorIs(t, workload.store.Err(), syscall.ENOSPC)
}

func TestOversizedEntryFailsTheOpenSnapshot(t *testing.T) {
	workload := startMemoryWorkload(t)
	snapshot := beginSnapshotOf(workload.store, workload.appended)
	sequence := workload.store.Append(testKind, make([]byte, MaxPayloadSize+1))
	require.ErrorIs(t, snapshot.Commit(), errSnapshotInactive)
	require.Error(t, workload.store.Sync(sequence))
}

func TestCloseMakesTheMarkerDurable(t *testing.T) {
	workload := startMemoryWorkload(t)
	workload.promisedSequence = workload.appendEntry(80)
	require.NoError(t, workload.store.Close())
	workload.requireAllDurable(t)
}

func TestPowerLossAfterARestartWithUnsyncedPadding(t *testing.T) {
	workload := startMemoryWorkload(t)
	require.NoError(t, workload.store.writer.log.writePadding(4*memoryPaddingSize))
	killStore(workload.store)
	store, _, err := Open(createMemoryOptions(workload.fileSystem))
	require.NoError(t, err)
	defer killStore(store)
	workload.store = store
	workload.fileSystem.SetInterceptor(func(crashfs.Operation, string) error {
		for seed := range uint64(16) {
			assert.NoError(t, workload.checkCrash(seed))
		}
		return nil
	})
	require.NoError(t, workload.saveEntry(2*memoryPaddingSize, false))
}

func TestMarkerReplacedByACopyIsRepaired(t *testing.T) {
	host := startHost(t)
	host.runScript("cp data/marker-* copy; mv copy data/marker-*")
	host.saveEntries(1)
	host.rebootMachine()
	host.openStore(IntactWithoutMirror)
}

// The kernel reports a write-back error once, so a later sync would hide it.
func TestFailedBackgroundSyncFailsTheStore(t *testing.T) {
	workload := startMemoryWorkload(t)
	workload.failOperations(false, crashfs.SyncData)
	workload.store.runMaintenance(idleThresholds)
	require.ErrorIs(t, workload.store.Err(), syscall.ENOSPC)
}

// A shorter frame on top of a torn one would leave its remains in the log.
func TestTornFrameIsNotOverwrittenInPlace(t *testing.T) {
	host := startHost(t)
	tornOffset := host.store.writer.log.end + 2*logformat.SectorSize
	host.rebootMachine()
	editFile(t, host.getStatePath(), func(data []byte) []byte {
		data[tornOffset] = 1
		return data
	})
	host.openStore(IntactWithoutMirror)
	data, err := os.ReadFile(host.getStatePath())
	require.NoError(t, err)
	contents, err := logformat.Parse(data)
	require.NoError(t, err)
	require.False(t, contents.HasTornTail)
}

// writeLosingDisk reports success for syncs that store only a part of the data.
type writeLosingDisk struct{ *crashfs.FileSystem }

type writeLosingFile struct{ filesystem.File }

func (d writeLosingDisk) CreateFile(path string) (filesystem.File, error) {
	file, err := d.FileSystem.CreateFile(path)
	return writeLosingFile{file}, err
}

func (f writeLosingFile) SyncData() error {
	_ = f.File.SyncData() // The test makes it fail.
	return nil
}

func TestRewrittenStateIsReadBackFromTheDevice(t *testing.T) {
	workload := startMemoryWorkload(t)
	workload.failOperations(false, crashfs.SyncData)
	require.Error(t, workload.saveEntry(8*memoryPaddingSize, false))
	workload.store.writer.FileSystem = writeLosingDisk{workload.fileSystem}
	require.ErrorIs(t, workload.commitSnapshot(), logformat.ErrCorrupt)
}
