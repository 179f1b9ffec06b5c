package storage

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/storage/logformat"
)

// openWatchedStore continues the state file of h with Options.WatchesStateFile.
func (h *testHost) openWatchedStore() {
	require.NoError(h.t, h.store.Close())
	h.options.WatchesStateFile = true
	h.openStore(Intact)
	h.saveEntries(1)
	require.NotNil(h.t, h.store.writer.log.changes.watch)
}

func TestWatchedCommitsDoNotReadTheChangeTime(t *testing.T) {
	host := startHost(t)
	host.openWatchedStore()
	require.NoError(t, beginSnapshotOf(host.store, host.expected).Commit())
	host.saveEntries(3)
	host.store.checkDataDirectory(false)
	require.Zero(t, host.store.writer.log.changes.changeTime)
}

func TestWatchedCommitRepairsAWriteThroughAnEarlierDescriptor(t *testing.T) {
	host := startHost(t)
	file, err := os.OpenFile(host.getStatePath(), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	host.openWatchedStore()
	_, err = file.WriteAt([]byte{0}, logformat.HeaderSize)
	require.NoError(t, err)
	host.requireSurvivesReboot()
}

func TestWatchedCommitRepairsAnOverwriteThatKeepsTheChangeTime(t *testing.T) {
	host := startHost(t)
	host.openWatchedStore()
	editFile(t, host.getStatePath(), func(data []byte) []byte { data[logformat.HeaderSize] = 0; return data })
	host.store.writer.log.changes.updateChangeTime()
	host.requireSurvivesReboot()
}

func TestWatchedCommitRepairsAWriteThroughAMemoryMapping(t *testing.T) {
	host := startHost(t)
	host.openWatchedStore()
	file, err := os.OpenFile(host.getStatePath(), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	data, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(data)) }()
	host.saveEntries(1)
	waitForClockTick(t)
	data[logformat.HeaderSize] = 0
	host.requireSurvivesReboot()
}
