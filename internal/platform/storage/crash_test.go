package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/testing/crashfs"
)

const memoryPaddingSize = 4096

func createMemoryOptions(fileSystem *crashfs.FileSystem) Options {
	return Options{
		DataDirectory: "/data", RuntimeDirectory: crashfs.VolatileDirectory, LocationDirectory: "/etc",
		FileSystem: fileSystem, Machine: testMachine, paddingSize: memoryPaddingSize, stallTimeout: testStallTimeout,
	}
}

// crashWorkload takes a store through every kind of write, and records what the
// store acknowledged. The sequence of appended[index] is index+1.
type crashWorkload struct {
	fileSystem *crashfs.FileSystem
	store      *Store
	// isCommitting is set during Snapshot.Commit.
	isCommitting atomic.Bool

	mutex                sync.Mutex
	appended             []string
	acknowledgedSequence uint64
	promisedSequence     uint64
}

func (w *crashWorkload) appendEntry(size int) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	payload := fmt.Sprintf("%0*d", size, len(w.appended))
	w.appended = append(w.appended, payload)
	return w.store.Append(testKind, []byte(payload))
}

func (w *crashWorkload) saveEntry(size int, isPromise bool) error {
	sequence := w.appendEntry(size)
	syncEntry := w.store.Sync
	if isPromise {
		syncEntry = w.store.SyncPromise
	}
	if err := syncEntry(sequence); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.acknowledgedSequence = max(w.acknowledgedSequence, sequence)
	if isPromise {
		w.promisedSequence = max(w.promisedSequence, sequence)
	}
	return nil
}

func (w *crashWorkload) commitSnapshot() error {
	w.mutex.Lock()
	snapshot := beginSnapshotOf(w.store, w.appended)
	w.mutex.Unlock()
	w.isCommitting.Store(true)
	defer w.isCommitting.Store(false)
	return snapshot.Commit()
}

// listSteps returns the workload: frames within a sector, across sectors and
// beyond the padding, promises, and snapshots.
func (w *crashWorkload) listSteps() []func() error {
	createStep := func(size int, isPromise bool) func() error {
		return func() error { return w.saveEntry(size, isPromise) }
	}
	extendPadding := func() error { w.store.runMaintenance(urgentThresholds); return w.store.Err() }
	return []func() error{
		createStep(80, false), createStep(80, true), createStep(1500, false), createStep(80, false),
		w.commitSnapshot, createStep(700, true), createStep(3*memoryPaddingSize, false), createStep(80, false),
		createStep(memoryPaddingSize*7/8, false), extendPadding, createStep(memoryPaddingSize, false),
		w.commitSnapshot, createStep(80, true),
	}
}

// shouldInterleave reports whether operation belongs to a Snapshot.Commit that
// does not hold the writer. Syncs are interleaved there, except between writes.
func (w *crashWorkload) shouldInterleave(operation crashfs.Operation) bool {
	return w.isCommitting.Load() && len(w.store.writerToken) == 0 && operation != crashfs.Write
}

// checkCrash verifies recovery from a kill and from a power loss at this moment.
// It then verifies that what a restart after the kill replayed survives a power
// loss too, because the daemon treats replayed entries as durable.
func (w *crashWorkload) checkCrash(seed uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	afterPowerLoss := w.fileSystem.CloneAfterPowerLoss(seed)
	if err := checkMarker(afterPowerLoss, w.promisedSequence); err != nil {
		return fmt.Errorf("power loss: %w", err)
	}
	if _, err := w.checkRecovery(afterPowerLoss, w.acknowledgedSequence); err != nil {
		return fmt.Errorf("power loss: %w", err)
	}
	afterKill := w.fileSystem.CloneAfterKill(seed)
	recoveredSequence, err := w.checkRecovery(afterKill, w.acknowledgedSequence)
	if err != nil {
		return fmt.Errorf("kill: %w", err)
	}
	if _, err := w.checkRecovery(afterKill.CloneAfterPowerLoss(seed), recoveredSequence); err != nil {
		return fmt.Errorf("kill, restart and power loss: %w", err)
	}
	// Open also treats every replayed entry as promised.
	if err := checkMarker(afterKill.CloneAfterPowerLoss(seed), recoveredSequence); err != nil {
		return fmt.Errorf("kill, restart and power loss: %w", err)
	}
	return w.checkMirror()
}

// checkMarker verifies that the marker holds at least promisedSequence.
func checkMarker(fileSystem *crashfs.FileSystem, promisedSequence uint64) error {
	markers, err := (&statedir.Directories{Config: statedir.Config{FileSystem: fileSystem}}).ListMarkers("/data")
	if promisedSequence > 0 && (len(markers) != 1 || markers[0].Sequence < promisedSequence) {
		return fmt.Errorf("markers are %v after a promise of sequence %d", markers, promisedSequence)
	}
	return err
}

// checkMirror verifies that a valid mirror holds every acknowledged entry.
func (w *crashWorkload) checkMirror() error {
	locked, err := lockDirectories(createMemoryOptions(w.fileSystem.CloneAfterKill(0)))
	if err != nil {
		return err
	}
	found, err := locked.Observe()
	if found.Mirror.IsValid() && found.Mirror.Sequence < w.acknowledgedSequence {
		return fmt.Errorf("the mirror ends at sequence %d, expected %d", found.Mirror.Sequence, w.acknowledgedSequence)
	}
	return err
}

func (w *crashWorkload) checkRecovery(fileSystem *crashfs.FileSystem, minimumSequence uint64) (uint64, error) {
	store, recovery, err := Open(createMemoryOptions(fileSystem))
	if err != nil {
		return 0, err
	}
	defer killStore(store)
	if recovery.Cause != "" {
		return 0, fmt.Errorf("the data directory was rejected: %+v", recovery)
	}
	count := 0
	err = store.Replay(func(_ uint8, payload []byte) error {
		if count >= len(w.appended) || w.appended[count] != string(payload) {
			return fmt.Errorf("replayed entry %d was not appended at that index", count)
		}
		count++
		return nil
	})
	if err == nil && uint64(count) < minimumSequence {
		err = fmt.Errorf("replayed %d entries, expected at least %d", count, minimumSequence)
	}
	return uint64(count), err
}

func TestCrashBeforeEveryOperation(t *testing.T) {
	t.Parallel()
	workload := &crashWorkload{fileSystem: crashfs.New(1)}
	var operationCount, dualWriteCount atomic.Uint64
	workload.fileSystem.SetInterceptor(func(operation crashfs.Operation, path string) error {
		if workload.shouldInterleave(operation) {
			// This call would deadlock if Commit blocked Sync.
			assert.NoError(t, workload.saveEntry(600, false))
			if workload.store.writer.successor != nil {
				dualWriteCount.Add(1)
			}
		}
		index := operationCount.Add(1)
		for seed := range uint64(16) {
			assert.NoError(t, workload.checkCrash(index<<8|seed), "before operation %d: %s %s", index, operation, path)
		}
		return nil
	})
	var err error
	workload.store, _, err = Open(createMemoryOptions(workload.fileSystem))
	require.NoError(t, err)
	for _, step := range workload.listSteps() {
		require.NoError(t, step())
	}
	require.NoError(t, workload.store.Close())
	require.NoError(t, workload.checkCrash(0))
	require.Positive(t, dualWriteCount.Load())
	t.Logf("%d crash points", operationCount.Load())
}

// The disk is full or fails, once or until it is repaired, at each operation
// in turn. Callers get the error, nothing acknowledged is lost, and the store
// works again after a snapshot.
func TestFailureOfEveryOperation(t *testing.T) {
	t.Parallel()
	for _, isPersistent := range []bool{false, true} {
		t.Run(fmt.Sprintf("persistent=%t", isPersistent), func(t *testing.T) {
			t.Parallel()
			failureIndex := uint64(1)
			for runWithFailure(t, failureIndex, isPersistent) {
				failureIndex++
			}
			// Every step writes and syncs the log, writes the mirror and renames.
			require.Greater(t, int(failureIndex), 4*len(new(crashWorkload).listSteps()))
			t.Logf("%d failure points", failureIndex-1)
		})
	}
}

// runWithFailure reports whether the workload reached operation failureIndex.
func runWithFailure(t *testing.T, failureIndex uint64, isPersistent bool) bool {
	workload := &crashWorkload{fileSystem: crashfs.New(failureIndex)}
	injectedError := []error{syscall.EIO, syscall.ENOSPC}[failureIndex%2]
	var operationCount atomic.Uint64
	var isRepaired atomic.Bool
	workload.fileSystem.SetInterceptor(func(operation crashfs.Operation, _ string) error {
		if workload.shouldInterleave(operation) {
			if err := workload.saveEntry(600, false); err != nil && !errors.Is(err, injectedError) {
				t.Errorf("failure %d: %v", failureIndex, err)
			}
		}
		index := operationCount.Add(1)
		if index == failureIndex || (isPersistent && index > failureIndex && !isRepaired.Load()) {
			return injectedError
		}
		return nil
	})
	repairDisk := func(err error) {
		require.ErrorIs(t, err, injectedError, "failure %d", failureIndex)
		require.NoError(t, workload.checkCrash(failureIndex), "failure %d", failureIndex)
		isRepaired.Store(true)
	}

	var err error
	if workload.store, _, err = Open(createMemoryOptions(workload.fileSystem)); err != nil {
		repairDisk(err)
		workload.store, _, err = Open(createMemoryOptions(workload.fileSystem))
		require.NoError(t, err, "failure %d", failureIndex)
	}
	defer killStore(workload.store)
	for _, step := range workload.listSteps() {
		if err := step(); err != nil {
			repairDisk(err)
			require.NoError(t, workload.commitSnapshot(), "failure %d", failureIndex)
			require.NoError(t, workload.saveEntry(80, false), "failure %d", failureIndex)
			require.NoError(t, workload.checkCrash(failureIndex), "failure %d", failureIndex)
		}
	}
	require.NoError(t, workload.checkCrash(failureIndex), "failure %d", failureIndex)
	return operationCount.Load() >= failureIndex
}

// startMemoryWorkload opens a store in memory and saves one entry.
func startMemoryWorkload(t *testing.T) *crashWorkload {
	workload := &crashWorkload{fileSystem: crashfs.New(1)}
	store, _, err := Open(createMemoryOptions(workload.fileSystem))
	require.NoError(t, err)
	t.Cleanup(func() { killStore(store) })
	workload.store = store
	require.NoError(t, workload.saveEntry(80, false))
	return workload
}

// failOperations makes the given operations fail with ENOSPC, either in the
// runtime directory or in the data directory.
func (w *crashWorkload) failOperations(isVolatile bool, operations ...crashfs.Operation) {
	w.fileSystem.SetInterceptor(func(operation crashfs.Operation, path string) error {
		if crashfs.IsVolatile(path) == isVolatile && slices.Contains(operations, operation) {
			return syscall.ENOSPC
		}
		return nil
	})
}

// Only the mirror shows that the second entry was never acknowledged.
func TestCrashDuringRestartAfterFailedSync(t *testing.T) {
	require.EqualValues(t, 1, restartAfterFailedSync(t, true))
	require.EqualValues(t, 2, restartAfterFailedSync(t, false))
}

func restartAfterFailedSync(t *testing.T, hasMirror bool) (recoveredSequence uint64) {
	workload := startMemoryWorkload(t)
	workload.failOperations(false, crashfs.SyncData)
	require.ErrorIs(t, workload.saveEntry(memoryPaddingSize/2, false), syscall.ENOSPC)
	killStore(workload.store)
	if !hasMirror {
		require.NoError(t, workload.fileSystem.Remove(workload.store.writer.MirrorPath))
	}
	seed := uint64(0)
	workload.fileSystem.SetInterceptor(func(crashfs.Operation, string) error {
		for range 4 {
			seed++
			require.NoError(t, workload.checkCrash(seed))
		}
		return nil
	})
	recoveredSequence, err := workload.checkRecovery(workload.fileSystem, workload.acknowledgedSequence)
	require.NoError(t, err)
	return recoveredSequence
}

func TestKillDuringRestoreFromMirror(t *testing.T) {
	workload := startMemoryWorkload(t)
	killStore(workload.store)
	file, err := workload.fileSystem.OpenFile("/data/" + statedir.StateFileName)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte(strings.Repeat("x", 100)), 0)
	require.NoError(t, err)
	requireState := func(fileSystem *crashfs.FileSystem) Recovery {
		store, recovery, err := Open(createMemoryOptions(fileSystem))
		require.NoError(t, err)
		require.Equal(t, workload.appended, replayEntries(t, store))
		_, err = workload.checkRecovery(fileSystem.CloneAfterPowerLoss(1), 1)
		require.NoError(t, err)
		return recovery
	}
	workload.fileSystem.SetInterceptor(func(crashfs.Operation, string) error {
		requireState(workload.fileSystem.CloneAfterKill(1))
		return nil
	})
	require.Equal(t, RestoredFromMirror, requireState(workload.fileSystem).Outcome)
}

func TestPowerLossDuringAdoptState(t *testing.T) {
	workload := startMemoryWorkload(t)
	killStore(workload.store)
	createMovedOptions := func(fileSystem *crashfs.FileSystem) Options {
		options := createMemoryOptions(fileSystem)
		options.Machine = MachineIdentity{MachineID: "machine-2", BootID: "boot-2"}
		return options
	}
	seed := uint64(0)
	workload.fileSystem.SetInterceptor(func(crashfs.Operation, string) error {
		for range 3 {
			seed++
			host := &testHost{t: t, options: createMovedOptions(workload.fileSystem.CloneAfterPowerLoss(seed)), expected: workload.appended, permitsReplacement: true}
			require.NoError(t, host.adoptState())
			host.openStore(IntactWithoutMirror)
		}
		return nil
	})
	host := &testHost{t: t, options: createMovedOptions(workload.fileSystem), permitsReplacement: true}
	host.openStore(StateArchived)
	host.saveEntries(1)
	killStore(host.store)
	require.NoError(t, host.adoptState())
}
