package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/storage/filesystem"
)

func TestStateOnDiskWithOtherDiskSerialIsArchived(t *testing.T) {
	options := Options{DataDirectory: t.TempDir()}
	boot := func(serial string) Outcome {
		options.RuntimeDirectory, options.Machine, options.FileSystem = t.TempDir(), MachineIdentity{BootID: "boot"}, &serialDisk{serial: serial}
		store, recovery, err := Open(options)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		return recovery.Outcome
	}
	require.Equal(t, Fresh, boot(""))
	for _, serial := range []string{"device/wwid=1", "serial=vol-1", "", "serial=vol-1"} {
		require.Equal(t, IntactWithoutMirror, boot(serial), serial)
	}
	require.Equal(t, StateArchived, boot("serial=vol-2"))
	require.Equal(t, IntactWithoutMirror, boot("serial=vol-2"))

	options.Machine.DiskSerial = "serial=vol-3"
	require.NoError(t, adoptState(options, false))
	require.Equal(t, IntactWithoutMirror, boot("serial=vol-3"))
}

// serialDisk is the real filesystem on a disk with the given serial.
type serialDisk struct {
	filesystem.OS
	serial string
}

func (d *serialDisk) ReadDiskSerial(string) string { return d.serial }
