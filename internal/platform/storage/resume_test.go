package storage

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/crashfs"
)

// failNewFiles is the interceptor of a full disk, on which existing files can be overwritten.
func failNewFiles(operation crashfs.Operation, path string) error {
	if operation == crashfs.Write && filepath.Ext(path) == ".tmp" && !crashfs.IsVolatile(path) {
		return syscall.ENOSPC
	}
	return nil
}

// A commit is interrupted at each operation. The start on the full disk is interrupted at each operation too.
func TestStartOnAFullDiskServesFromThePadding(t *testing.T) {
	workload := startMemoryWorkload(t)
	var crashes []*crashfs.FileSystem
	workload.fileSystem.SetInterceptor(func(crashfs.Operation, string) error {
		crashes = append(crashes, workload.fileSystem.CloneAfterKill(1))
		for seed := range uint64(16) {
			crashes = append(crashes, workload.fileSystem.CloneAfterPowerLoss(seed))
		}
		return nil
	})
	require.NoError(t, workload.saveEntry(1200, false))
	seed := uint64(0)
	for _, fileSystem := range crashes {
		restarted := &crashWorkload{fileSystem: fileSystem, appended: workload.appended, acknowledgedSequence: 1}
		fileSystem.SetInterceptor(func(operation crashfs.Operation, path string) error {
			seed++
			require.NoError(t, restarted.checkCrash(seed))
			return failNewFiles(operation, path)
		})
		var err error
		restarted.store, _, err = Open(createMemoryOptions(fileSystem))
		require.NoError(t, err)
		fileSystem.SetInterceptor(failNewFiles)
		restarted.appended = replayEntries(t, restarted.store)
		require.NoError(t, restarted.saveEntry(8, false))
		restarted.requireAllDurable(t)
		killStore(restarted.store)
	}
}

func TestStartOnAnUnwritableDiskReturnsAFailedStore(t *testing.T) {
	for _, lostPath := range []string{"/data/state.log", "/run/mirror/state.log"} {
		workload := startMemoryWorkload(t)
		workload.failOperations(false, crashfs.Rename)
		require.Error(t, workload.saveEntry(80, false))
		killStore(workload.store)
		require.NoError(t, workload.fileSystem.Remove(lostPath))
		workload.failOperations(false, crashfs.Write, crashfs.Rename)
		var err error
		workload.store, _, err = Open(createMemoryOptions(workload.fileSystem))
		require.NoError(t, err)
		require.Equal(t, workload.appended, replayEntries(t, workload.store))
		require.ErrorIs(t, workload.store.Err(), syscall.ENOSPC)
		require.True(t, workload.store.NeedsSnapshot())

		workload.fileSystem.SetInterceptor(nil)
		require.NoError(t, workload.commitSnapshot())
		workload.requireAllDurable(t)
		killStore(workload.store)
	}
}

func TestRestartsAfterInterruptedWritesDoNotPostponeCompaction(t *testing.T) {
	host := startHost(t)
	// Each restart may draw another threshold, from one to two times compactionSize.
	for index := range 5 {
		require.True(t, index > 2 || !host.store.NeedsSnapshot())
		host.expected = append(host.expected, fmt.Sprintf("%0*d", urgentThresholds.compactionSize*2/5, index))
		require.NoError(t, host.store.Sync(host.store.Append(testKind, []byte(host.expected[len(host.expected)-1]))))
		killStore(host.store)
		editFile(t, host.getStatePath(), func(data []byte) []byte { data[host.store.writer.log.end] = 1; return data })
		host.openStore(Intact)
	}
	require.True(t, host.store.NeedsSnapshot())
}
