package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// createHostsOnOneDisk returns two stopped hosts whose states are on one mounted disk.
func createHostsOnOneDisk(t *testing.T) ([]*testHost, removableDisk) {
	first, disk := rebootWithoutDisk(t, "first")
	second := &testHost{t: t, options: createOptions(t)}
	second.options.LocationDirectory = first.options.LocationDirectory
	second.options.DataDirectory = filepath.Join(disk.mountPoint, "second")
	disk.mountDisk()
	second.openStore(Fresh)
	second.saveEntries(2)
	second.rebootMachine()
	return []*testHost{first, second}, disk
}

func TestEachDaemonOnOneDiskWaitsForIt(t *testing.T) {
	hosts, disk := createHostsOnOneDisk(t)
	for range 2 {
		for _, host := range hosts {
			disk.unmountDisk()
			host.requireOpenNeedsDisk(disk)
			host.saveEntries(1)
			host.rebootMachine()
		}
	}
}

func TestResetKeepsTheMountRecordOfAnotherDaemon(t *testing.T) {
	for index := range 2 {
		hosts, disk := createHostsOnOneDisk(t)
		disk.unmountDisk()
		hosts[index].options.IsDiskLost, hosts[index].expected = true, nil
		require.NoError(t, Reset(hosts[index].options))
		hosts[index].openStore(Fresh)
		hosts[index].rebootMachine()
		hosts[1-index].requireOpenNeedsDisk(disk)
	}
}

func TestMoveWithinADiskLeavesNoMountRecordOfTheFormerDirectory(t *testing.T) {
	for index := range 2 {
		hosts, disk := createHostsOnOneDisk(t)
		moved, former := hosts[index], &testHost{t: t, options: createOptions(t)}
		former.options.DataDirectory, moved.options.DataDirectory = moved.options.DataDirectory, filepath.Join(disk.mountPoint, "moved")
		require.NoError(t, os.Rename(former.options.DataDirectory, moved.options.DataDirectory))
		require.NoError(t, os.Mkdir(former.options.DataDirectory, 0o700))
		require.NoError(t, moved.adoptState())
		moved.rebootMachine()
		disk.unmountDisk()
		former.openStore(Fresh)
		former.rebootMachine()
		moved.requireOpenNeedsDisk(disk)
	}
}
