package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/loopdisk"
	"ringlet/internal/testing/prerequisite"
)

// removableDisk is a filesystem that keeps its files while it is not mounted at mountPoint.
type removableDisk struct {
	t                  *testing.T
	source, mountPoint string
}

func createRemovableDisk(t *testing.T, mountPoint string) removableDisk {
	disk := removableDisk{t, loopdisk.Mount(t).MountPoint, mountPoint}
	require.NoError(t, os.MkdirAll(mountPoint, 0o700))
	t.Cleanup(func() { _ = unix.Unmount(mountPoint, unix.MNT_DETACH) }) // It may be unmounted.
	return disk
}

func (d removableDisk) mountDisk() {
	require.NoError(d.t, unix.Mount(d.source, d.mountPoint, "", unix.MS_BIND, ""))
}

func (d removableDisk) unmountDisk() {
	require.NoError(d.t, unix.Unmount(d.mountPoint, unix.MNT_DETACH))
}

// rebootWithoutDisk returns a stopped host whose state is in subdirectory of an unmounted disk.
func rebootWithoutDisk(t *testing.T, subdirectory string) (*testHost, removableDisk) {
	host := &testHost{t: t, options: createOptions(t)}
	disk := createRemovableDisk(t, host.options.DataDirectory)
	host.options.DataDirectory = filepath.Join(disk.mountPoint, subdirectory)
	disk.mountDisk()
	host.openStore(Fresh)
	host.saveEntries(3)
	host.rebootMachine()
	disk.unmountDisk()
	return host, disk
}

func (h *testHost) requireOpenNeedsDisk(disk removableDisk) {
	h.t.Helper()
	for range 2 {
		_, _, err := Open(h.options)
		require.ErrorIs(h.t, err, ErrUnmounted)
	}
	disk.mountDisk()
	h.openStore(IntactWithoutMirror)
}

func TestBootWithoutTheDiskTakesNoNewIdentity(t *testing.T) {
	for _, subdirectory := range []string{"", "ringlet"} {
		host, disk := rebootWithoutDisk(t, subdirectory)
		require.Error(t, AdoptState(host.options))
		host.requireOpenNeedsDisk(disk)
	}
}

func TestBootWithoutTheDiskNeverOpensTheCoveredCopy(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		t.Run(fmt.Sprintf("stopped=%t", isStopped), func(t *testing.T) {
			host := startHost(t)
			disk := createRemovableDisk(t, host.options.DataDirectory)
			disk.mountDisk()
			if isStopped {
				killStore(host.store)
				host.openStore(RestoredFromMirror)
			}
			host.saveEntries(1)
			host.rebootMachine()
			disk.unmountDisk()
			require.Error(t, AdoptState(host.options))
			host.requireOpenNeedsDisk(disk)
		})
	}
}

func TestHostContinuesWithoutItsRecordedDisk(t *testing.T) {
	t.Run("empty replacement", func(t *testing.T) {
		host, disk := rebootWithoutDisk(t, "ringlet")
		createRemovableDisk(t, disk.mountPoint).mountDisk()
		host.openStore(Fresh)
		host.requireSurvivesReboot()
	})
	t.Run("reset", func(t *testing.T) {
		host, disk := rebootWithoutDisk(t, "ringlet")
		require.NoError(t, os.Remove(formatMountRecordPath(disk.mountPoint)))
		require.NoError(t, Reset(host.options))
		host.openStore(Fresh)
		host.requireSurvivesReboot()
	})
	t.Run("adopted copy", func(t *testing.T) {
		host, disk := rebootWithoutDisk(t, "")
		host.runScript(fmt.Sprintf("cp -a %q/. data", disk.source))
		require.NoError(t, AdoptState(host.options))
		host.openStore(IntactWithoutMirror)
		host.requireSurvivesReboot()
	})
}

func TestResetIsRefusedWhileTheRecordedDiskIsNotMounted(t *testing.T) {
	host, disk := rebootWithoutDisk(t, "ringlet")
	err := Reset(host.options)
	require.ErrorIs(t, err, ErrUnmounted)
	require.ErrorContains(t, err, "delete "+formatMountRecordPath(disk.mountPoint))
	disk.mountDisk()
	require.NoError(t, Reset(host.options))
	host.openStore(Fresh)
}

// A release without mount records leaves the record when it adopts a state.
func TestStateThatAnOlderReleaseHasMovedOffItsDiskOpensWithoutTheRecord(t *testing.T) {
	host, disk := rebootWithoutDisk(t, "")
	recordPath := formatMountRecordPath(disk.mountPoint)
	record, err := os.ReadFile(recordPath)
	require.NoError(t, err)
	host.runScript(fmt.Sprintf("cp -a %q/. data", disk.source))
	require.NoError(t, AdoptState(host.options))
	require.NoError(t, os.WriteFile(recordPath, record, 0o600))
	require.ErrorContains(t, AdoptState(host.options), "delete "+recordPath)
	require.NoError(t, os.Remove(recordPath))
	host.openStore(IntactWithoutMirror)
}

func TestBindMountOfASandboxIsNotRecorded(t *testing.T) {
	host := startHost(t)
	sandbox := createRemovableDisk(t, host.options.DataDirectory)
	sandbox.source = sandbox.mountPoint
	sandbox.mountDisk()
	host.requireSurvivesReboot()
	sandbox.unmountDisk()
	host.requireSurvivesReboot()
}

func TestTmpfsIsNotRecorded(t *testing.T) {
	prerequisite.RequireRoot(t)
	host := startHost(t)
	killStore(host.store)
	dryRun := &testHost{t: t, options: createOptions(t)}
	dryRun.options.DataDirectory = host.options.DataDirectory
	require.NoError(t, unix.Mount("tmpfs", host.options.DataDirectory, "tmpfs", 0, ""))
	dryRun.openStore(Fresh)
	killStore(dryRun.store)
	require.NoError(t, unix.Unmount(host.options.DataDirectory, unix.MNT_DETACH))
	host.openStore(Intact)
	host.requireSurvivesReboot()
}
