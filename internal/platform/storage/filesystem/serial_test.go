package filesystem

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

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
