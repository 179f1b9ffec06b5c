package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/testing/loopdisk"
)

// replaceDisk returns a host that runs on a new disk, and has saved nothing there yet.
func replaceDisk(t *testing.T, isStopped bool) (host *testHost, previous, current removableDisk) {
	host, previous = rebootWithoutDisk(t, "")
	current = createRemovableDisk(t, previous.mountPoint)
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
			require.Error(t, host.adoptState())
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
		_, err := os.Stat(filepath.Join(host.options.DataDirectory, statedir.LongDowntimeFileName))
		require.Equal(t, usesPrevious, err == nil, "only a return needs a confirmation")
	}
}

// Commit 6a547762 updates no record on a full root disk, and acknowledges changes all the same.
func TestReplacedDiskNeedsAConfirmationAfterAnOlderReleaseHasUsedTheNewOne(t *testing.T) {
	host, previous, current := replaceDisk(t, true)
	killStore(host.store)
	host.runAsOlderRelease(func() {
		host.openStore(Intact)
		host.saveEntries(1)
	})
	host.rebootMachine()
	current.unmountDisk()
	previous.mountDisk()
	store, _, err := Open(host.options)
	require.NoError(t, err)
	killStore(store)
	require.FileExists(t, filepath.Join(host.options.DataDirectory, statedir.LongDowntimeFileName))
}

func TestDiskThatAnOlderReleaseHasReplacedBoots(t *testing.T) {
	host, previous, current := replaceDisk(t, true)
	killStore(host.store)
	host.runAsOlderRelease(func() {
		host.openStore(Intact)
		current.unmountDisk()
		previous.mountDisk()
		host.saveEntries(1)
		host.rebootMachine()
	})
	host.openStore(IntactWithoutMirror)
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

func TestReplacementCanBeUndoneUntilTheNewDiskHasAnEntry(t *testing.T) {
	host, previous, current := replaceDisk(t, true)
	host.rebootMachine()
	current.unmountDisk()
	previous.mountDisk()
	require.NoError(t, host.adoptState())
	host.openStore(IntactWithoutMirror)

	host.saveEntries(1)
	host.rebootMachine()
	previous.unmountDisk()
	current.mountDisk()
	host.requireOpenNeedsDisk(previous)
}

func TestReplacementByOrOfABindMountIsRecorded(t *testing.T) {
	for bindIndex, name := range []string{"previous", "current"} {
		t.Run(name, func(t *testing.T) {
			host := &testHost{t: t, options: createOptions(t)}
			root := loopdisk.Mount(t).MountPoint // TMPDIR may be a tmpfs.
			host.options.DataDirectory = filepath.Join(root, "data")
			disks := []removableDisk{createRemovableDisk(t, host.options.DataDirectory), createRemovableDisk(t, host.options.DataDirectory)}
			disks[bindIndex].source = filepath.Join(root, "other")
			require.NoError(t, os.Mkdir(disks[bindIndex].source, 0o700))
			disks[0].mountDisk()
			host.openStore(Fresh)
			host.saveEntries(1)
			killStore(host.store)
			disks[1].mountDisk()
			host.openStore(RestoredFromMirror)
			host.saveEntries(1)
			host.rebootMachine()
			disks[1].unmountDisk()
			host.requireOpenNeedsDisk(disks[1])
		})
	}
}

func TestAdoptionRefusesACoveringTmpfs(t *testing.T) {
	host, disk := rebootWithoutDisk(t, "")
	disk.mountDisk()
	host.openStore(IntactWithoutMirror)
	killStore(host.store)
	require.NoError(t, unix.Mount("tmpfs", disk.mountPoint, "tmpfs", 0, ""))
	defer disk.unmountDisk()
	require.ErrorIs(t, host.adoptState(), ErrUnmounted)
}

func TestBootWithATemporaryDiskThatHasALongerLogWaitsForTheDiskInUse(t *testing.T) {
	host, previous, temporary := replaceDisk(t, true)
	killStore(host.store)
	host.options.IsReplicatedEntry = func(uint8) bool { return true }
	host.openStore(Intact)
	for range 3 {
		require.NoError(t, host.store.Sync(host.store.Append(1, nil)))
	}
	host.options.IsReplicatedEntry = nil
	host.rebootMachine()
	temporary.unmountDisk()
	previous.mountDisk()
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	host.rebootMachine()
	previous.unmountDisk()
	temporary.mountDisk()
	host.requireOpenNeedsDisk(previous)
}

func TestDiskThatAnAdoptionHasReplacedNeedsItsOwnAdoption(t *testing.T) {
	for _, isUndone := range []bool{false, true} {
		host, previous := rebootWithoutDisk(t, "")
		current := createRemovableDisk(t, previous.mountPoint)
		previous.mountDisk()
		host.runScript(fmt.Sprintf("cp -a data/. %q", current.source))
		previous.unmountDisk()
		current.mountDisk()
		require.NoError(t, host.adoptState())
		if isUndone {
			current.unmountDisk()
			previous.mountDisk()
			require.NoError(t, host.adoptState())
			previous, current = current, previous
		}
		host.runAsOlderRelease(func() {
			host.openStore(IntactWithoutMirror)
			host.saveEntries(1)
		})
		host.rebootMachine()
		current.unmountDisk()
		previous.mountDisk()
		host.requireOpenNeedsDisk(current)
	}
}
