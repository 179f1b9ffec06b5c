package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// rebootOnCoveredCopy returns a stopped host with an old copy of its state under the mount point of its unmounted disk.
func rebootOnCoveredCopy(t *testing.T) (*testHost, removableDisk) {
	host := startHost(t)
	disk := createRemovableDisk(t, host.options.DataDirectory)
	killStore(host.store)
	disk.mountDisk()
	host.openStore(RestoredFromMirror)
	host.saveEntries(1)
	host.rebootMachine()
	disk.unmountDisk()
	return host, disk
}

func TestAdoptionBeforeTheMountRefusesTheCoveredCopy(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		t.Run(fmt.Sprintf("archived=%t", isArchived), func(t *testing.T) {
			host, disk := rebootOnCoveredCopy(t)
			// As after a move of the root filesystem, the old copy counts as moved.
			host.runScript("cp -a data copy; rm -r data; mv copy data")
			if isArchived {
				host.runScript("mv data archive; mkdir data; mv archive data/" + "set-aside-000001-moved")
			}
			require.ErrorIs(t, host.adoptState(), ErrUnmounted)
			host.requireOpenNeedsDisk(disk)
		})
	}
}

func TestResetForALostDiskNeedsNoDeletionOfTheRecord(t *testing.T) {
	for name, prepareHost := range map[string]func(*testing.T) *testHost{
		"covered copy": func(t *testing.T) *testHost {
			host, _ := rebootOnCoveredCopy(t)
			return host
		},
		"replaced disk": func(t *testing.T) *testHost {
			host, previous, current := replaceDisk(t, true)
			host.saveEntries(1)
			host.rebootMachine()
			current.unmountDisk()
			previous.mountDisk()
			return host
		},
	} {
		t.Run(name, func(t *testing.T) {
			host := prepareHost(t)
			require.ErrorContains(t, Reset(host.options), "`ringlet reset --disk-lost`")
			options := host.options
			options.IsDiskLost = true
			require.NoError(t, Reset(options))
			host.openStore(Fresh)
			host.requireSurvivesReboot()
		})
	}
}
