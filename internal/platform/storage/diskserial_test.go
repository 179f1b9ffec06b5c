package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStateOnDiskWithOtherDiskSerialIsArchived(t *testing.T) {
	options := Options{DataDirectory: t.TempDir()}
	boot := func(serial string) Outcome {
		options.RuntimeDirectory, options.Machine = t.TempDir(), MachineIdentity{BootID: "boot", DiskSerial: serial}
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
	require.NoError(t, AdoptState(options))
	require.Equal(t, IntactWithoutMirror, boot("serial=vol-3"))
}

func TestPartitionHasTheDiskSerialOfItsDisk(t *testing.T) {
	sysfs := t.TempDir()
	for path, content := range map[string]string{"nvme0n1/device/serial": "vol0a1b  \n", "nvme0n1/nvme0n1p1/partition": "1\n"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(sysfs, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(sysfs, path), []byte(content), 0o600))
	}
	require.NoError(t, os.Mkdir(sysfs+"/block", 0o700))
	require.NoError(t, os.Symlink("../nvme0n1/nvme0n1p1", sysfs+"/block/259:1"))
	require.Equal(t, "device/serial=vol0a1b", readDeviceSerial(sysfs+"/block/259:1"))
	require.Empty(t, readDeviceSerial(sysfs+"/block/253:0"))
}
