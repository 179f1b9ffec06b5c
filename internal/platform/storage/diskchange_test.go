package storage

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/testing/crashfs"
)

// startHostOnSerialDisk is startHost on a disk with serial.
func startHostOnSerialDisk(t *testing.T, serial string) (*testHost, *serialDisk) {
	host, disk := &testHost{t: t, options: createOptions(t)}, &serialDisk{serial: serial}
	host.options.FileSystem = disk
	host.openStore(Fresh)
	host.saveEntries(3)
	return host, disk
}

// The record of commit 6a547762 has no disk hash, and that release leaves a block-level copy the marker of its source.
func TestUpgradeOutdatesTheSourceOfAnEarlierBlockLevelCopy(t *testing.T) {
	host := startBlockCopyHost(t, "")
	host.rebootMachine()
	host.switchDisk(1, "serial=2")
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	host.rebootMachine()
	host.switchDisk(0, "serial=1")
	host.requireOpenFails(ErrUnmounted)
	host.switchDisk(1, "serial=2")
	host.openStore(IntactWithoutMirror)
}

func TestSourceOfABlockLevelCopyNeedsAnAdoptionAfterAReset(t *testing.T) {
	host := startBlockCopyHost(t, "serial=1")
	host.rebootMachine()
	host.switchDisk(1, "serial=2")
	require.NoError(t, host.adoptState())
	require.NoError(t, Reset(host.options))
	host.switchDisk(0, "serial=1")
	host.requireOpenFails(ErrUnmounted)
	host.switchDisk(1, "serial=2")
	host.openStore(Fresh)
}

func TestCloseRecordsAReplacedMemberDisk(t *testing.T) {
	host, disk := startHostOnSerialDisk(t, "member/serial=1")
	disk.serial = "member/serial=2"
	host.saveEntries(1)
	require.NoError(t, host.store.Close())
	host.rebootMachine()
	host.openStore(IntactWithoutMirror)
}

func TestStateOnAnUnseenDiskContinuesOnlyAfterABtrfsReplace(t *testing.T) {
	for name, row := range map[string]struct {
		recorded, current string
		expected          Outcome
	}{
		"first replacement":       {"\nreplaced-at=0", "\nreplaced-at=7", IntactWithoutMirror},
		"second replacement":      {"\nreplaced-at=7", "\nreplaced-at=9", IntactWithoutMirror},
		"copy":                    {"\nreplaced-at=0", "\nreplaced-at=0", StateArchived},
		"copy of a replacement":   {"\nreplaced-at=7", "\nreplaced-at=7", StateArchived},
		"canceled replacement":    {"\nreplaced-at=7", "\nreplaced-at=0", StateArchived},
		"recorded without a time": {"", "\nreplaced-at=7", StateArchived},
		"removal":                 {"\nreplaced-at=0\nlowest-device=9", "\nreplaced-at=0\nlowest-device=10", IntactWithoutMirror},
		"copy after a removal":    {"\nreplaced-at=0\nlowest-device=2", "\nreplaced-at=0\nlowest-device=2", StateArchived},
		"recorded without an ID":  {"\nreplaced-at=0", "\nreplaced-at=0\nlowest-device=2", StateArchived},
		"unreadable time":         {"\nreplaced-at=7", "", StateArchived},
	} {
		t.Run(name, func(t *testing.T) {
			host, disk := startHostOnSerialDisk(t, "member/serial=1"+row.recorded)
			disk.serial = "member/serial=2" + row.current
			host.saveEntries(1)
			host.rebootMachine()
			host.openStore(row.expected)
			if row.expected == IntactWithoutMirror {
				require.FileExists(t, filepath.Join(host.options.DataDirectory, statedir.LongDowntimeFileName))
			}
		})
	}
}

func TestMemberDiskCanBeReplacedDuringARollback(t *testing.T) {
	host := startBlockCopyHost(t, "member/serial=1")
	paths, err := filepath.Glob(filepath.Join(host.options.DataDirectory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		// Commit 6a547762 deletes these files when it starts.
		if _, err := fmt.Sscanf(filepath.Base(path), "state-%016x.tmp", new(uint64)); err == nil {
			require.NoError(t, syscall.Unlink(path))
		}
	}
	host.rebootMachine()
	host.fileSystem.serial = "member/serial=2"
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	host.rebootMachine()
	host.switchDisk(1, "member/serial=1")
	host.requireOpenFails(ErrUnmounted)
}

func TestMemberSerialsSurviveARestart(t *testing.T) {
	host, disk := startHostOnSerialDisk(t, "member/serial=1")
	host.rebootMachine()
	disk.serial = ""
	host.openStore(IntactWithoutMirror)
	host.rebootMachine()
	disk.serial = "member/serial=2"
	host.openStore(StateArchived)
}

func TestUpgradeOnAFullOrReadOnlyDiskPostponesTheNewMarker(t *testing.T) {
	for name, row := range map[string]struct {
		isRootDisk bool
		err        error
	}{
		"full data disk":      {false, syscall.ENOSPC},
		"read-only root disk": {true, syscall.EROFS},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := crashfs.New(1)
			host := &testHost{t: t, options: createMemoryOptions(fileSystem)}
			host.openStore(Fresh)
			host.saveEntries(3)
			require.NoError(t, host.store.Close())
			previousID, directory := host.store.writer.marker.FileID, host.options.DataDirectory
			if row.isRootDisk {
				directory = host.options.LocationDirectory
			}
			fileSystem.SetInterceptor(func(_ crashfs.Operation, path string) error {
				if filepath.Dir(path) == directory && strings.HasSuffix(path, ".tmp") {
					return row.err
				}
				return nil
			})
			host.options.Machine.DiskSerial = "member/serial=1"
			host.openStore(Intact)
			host.saveEntries(1)
			require.NoError(t, host.store.Close())
			require.Equal(t, previousID, host.store.writer.marker.FileID)

			fileSystem.SetInterceptor(nil)
			host.openStore(Intact)
			require.NotEqual(t, previousID, host.store.writer.marker.FileID)
		})
	}
}
