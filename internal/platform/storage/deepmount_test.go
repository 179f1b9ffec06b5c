package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBootWaitsForADiskThatIsMountedAboveTheParentDirectory(t *testing.T) {
	host, disk := rebootWithoutDisk(t, "services/network/ringlet")
	require.ErrorIs(t, Reset(host.options), ErrUnmounted)
	host.requireOpenNeedsDisk(disk)

	host.rebootMachine()
	disk.unmountDisk()
	host.options.IsDiskLost, host.expected = true, nil
	require.NoError(t, Reset(host.options))
	host.openStore(Fresh)
}

func TestSystemFilesystemGetsNoMountRecord(t *testing.T) {
	require.Equal(t, []string{"/var/lib/ringlet", "/var/lib"}, listRecordableMountPoints("/var/lib/ringlet"))
	require.Equal(t, []string{"/data/ringlet", "/data"}, listRecordableMountPoints("/data/ringlet"))
}
