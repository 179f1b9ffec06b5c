package storage

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// replaceDisk returns a host that runs on a new disk, and has saved nothing there yet.
func replaceDisk(t *testing.T, isStopped bool) (host *testHost, previous, current removableDisk) {
	host, previous = rebootWithoutDisk(t, "")
	current = createRemovableDisk(t, previous.mountPoint)
	// The record's first sequence is then the state's last, as after an upgrade.
	require.NoError(t, os.Remove(formatMountRecordPath(previous.mountPoint)))
	previous.mountDisk()
	host.openStore(IntactWithoutMirror)
	previous.unmountDisk()
	current.mountDisk()
	if isStopped {
		killStore(host.store)
		host.openStore(RestoredFromMirror)
	} else {
		host.store.acquireWriter()
		defer host.store.releaseWriter()
		require.NoError(t, host.store.flushPending())
	}
	return host, previous, current
}

func TestBootWithTheReplacedDiskWaitsForTheNewOne(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		t.Run(fmt.Sprintf("stopped=%t", isStopped), func(t *testing.T) {
			host, previous, current := replaceDisk(t, isStopped)
			host.saveEntries(1)
			host.rebootMachine()
			current.unmountDisk()
			previous.mountDisk()
			require.Error(t, AdoptState(host.options))
			require.ErrorIs(t, Reset(host.options), ErrUnmounted)
			host.requireOpenNeedsDisk(current)
		})
	}
}

func TestEitherDiskOfAnIdleReplacementBoots(t *testing.T) {
	for _, usesPrevious := range []bool{false, true} {
		host, previous, current := replaceDisk(t, false)
		host.rebootMachine()
		if usesPrevious {
			current.unmountDisk()
			previous.mountDisk()
		}
		host.openStore(IntactWithoutMirror)
	}
}

func TestDiskThatAnOlderReleaseHasReplacedBoots(t *testing.T) {
	host, previous, current := replaceDisk(t, true)
	recordPath := formatMountRecordPath(current.mountPoint)
	record, err := os.ReadFile(recordPath)
	require.NoError(t, err)
	current.unmountDisk()
	previous.mountDisk()
	host.saveEntries(1)
	require.NoError(t, os.WriteFile(recordPath, record, 0o600))
	host.requireSurvivesReboot()
}

// systemd makes such a mount for a sandboxed service that starts before the disk is mounted.
func TestBindMountOfTheBareMountPointIsNotTheRecordedDisk(t *testing.T) {
	for _, subdirectory := range []string{"", "ringlet"} {
		host, disk := rebootWithoutDisk(t, subdirectory)
		sandbox := createRemovableDisk(t, host.options.DataDirectory)
		sandbox.source = sandbox.mountPoint
		sandbox.mountDisk()
		_, _, err := Open(host.options)
		require.ErrorIs(t, err, ErrUnmounted)
		sandbox.unmountDisk()
		host.requireOpenNeedsDisk(disk)
	}
}

func TestBindMountOfAnotherDirectoryReplacesTheRecordedDisk(t *testing.T) {
	host, disk := rebootWithoutDisk(t, "ringlet")
	disk.source = t.TempDir()
	disk.mountDisk()
	host.openStore(Fresh)
	host.requireSurvivesReboot()
}
