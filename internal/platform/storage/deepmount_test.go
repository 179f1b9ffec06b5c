package storage

import (
	"fmt"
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

func TestStateMovesBackFromANestedDiskToTheOuterOne(t *testing.T) {
	for _, subdirectory := range []string{"ringlet", "services/ringlet"} {
		host, outer := rebootWithoutDisk(t, subdirectory)
		outer.mountDisk()
		nested := createRemovableDisk(t, host.options.DataDirectory)
		host.runScript(fmt.Sprintf("mv %q/* %q", nested.mountPoint, nested.source))
		nested.mountDisk()
		require.NoError(t, host.adoptState())
		host.openStore(IntactWithoutMirror)
		host.saveEntries(1)
		host.rebootMachine()
		nested.unmountDisk()
		host.runScript(fmt.Sprintf("mv %q/* %q", nested.source, nested.mountPoint))
		require.NoError(t, host.adoptState())
		host.openStore(IntactWithoutMirror)
		host.requireSurvivesReboot()
	}
}
