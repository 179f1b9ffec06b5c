package storage

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/testing/crashfs"
	"ringlet/internal/testing/loopdisk"
)

// durableDirectories is the real filesystem, also if TMPDIR is a tmpfs.
type durableDirectories struct{ filesystem.OS }

func (durableDirectories) IsTmpfs(string) bool { return false }

func TestNoStateIsCreatedWithoutALocationRecord(t *testing.T) {
	host := &testHost{t: t, options: createOptions(t)}
	host.runScript("touch etc")
	host.requireOpenFails(statedir.ErrUnrecorded)
	host.runScript(`test -z "$(ls data)"; rm etc`)
	host.openStore(Fresh)
}

func TestChangesFailUntilTheLocationRecordIsDurable(t *testing.T) {
	for _, failsAtStart := range []bool{false, true} {
		fileSystem := crashfs.New(1)
		host := &testHost{t: t, options: createMemoryOptions(fileSystem)}
		host.runAsOlderRelease(func() {
			host.openStore(Fresh)
			host.saveEntries(3)
			killStore(host.store)
		})
		failRecord := func(_ crashfs.Operation, path string) error {
			if strings.HasPrefix(path, host.options.LocationDirectory) {
				return syscall.EIO
			}
			return nil
		}
		if failsAtStart {
			fileSystem.SetInterceptor(failRecord)
		}
		host.openStore(Intact)
		fileSystem.SetInterceptor(failRecord)
		host.requireRefusal(statedir.ErrUnrecorded)

		fileSystem.SetInterceptor(nil)
		require.NoError(t, beginSnapshotOf(host.store, host.expected).Commit())
		host.saveEntries(1)
		host.options.FileSystem, host.options.Machine.BootID = fileSystem.CloneAfterPowerLoss(1), "boot-2"
		host.options.DataDirectory = "/mistyped"
		host.requireOpenFails(provenance.ErrOtherState)
	}
}

func TestAdoptionFailsUnlessItUpdatesTheLocationRecord(t *testing.T) {
	fileSystem := crashfs.New(1)
	host := &testHost{t: t, options: createMemoryOptions(fileSystem)}
	host.openStore(Fresh)
	host.saveEntries(3)
	killStore(host.store)
	host.options.Machine.HardwareUUID, host.options.Machine.BootID = "uuid-2", "boot-2"
	fileSystem.SetInterceptor(func(_ crashfs.Operation, path string) error {
		if strings.HasPrefix(path, host.options.LocationDirectory) {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, host.adoptState(), statedir.ErrUnrecorded)
	fileSystem.SetInterceptor(nil)
	require.NoError(t, host.adoptState())
	host.openStore(IntactWithoutMirror)
}

func TestMoveOffAFullRootDiskIsRecorded(t *testing.T) {
	root, host := loopdisk.Mount(t), &testHost{t: t, options: createOptions(t)}
	// The paths of t.TempDir can make the record longer than a sector.
	parent, err := os.MkdirTemp("/tmp", "ringlet")
	require.NoError(t, err)
	defer os.RemoveAll(parent)
	host.options.DataDirectory, host.options.FileSystem = filepath.Join(parent, "data"), durableDirectories{}
	host.options.LocationDirectory = filepath.Join(root.MountPoint, "etc")
	host.openStore(Fresh)
	host.saveEntries(3)
	killStore(host.store)
	host.runScript("cp -a data data2; ! fallocate -l 1G " + root.MountPoint + "/filler; " +
		"for i in 1 2 3; do ! cat /dev/zero >> " + root.MountPoint + "/filler; sync -f " + root.MountPoint + "; done")
	require.ErrorIs(t, os.WriteFile(root.MountPoint+"/probe", []byte("x"), 0o600), syscall.ENOSPC)

	host.options.DataDirectory += "2"
	require.NoError(t, host.adoptState())
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	root.CutPower()
	host.rebootMachine()
	root.RestorePower()
	host.options.DataDirectory = filepath.Join(parent, "data")
	host.requireOpenFails(provenance.ErrOtherState)
}

func TestStartOnAReadOnlyDiskYieldsTheState(t *testing.T) {
	for _, outcome := range []Outcome{Intact, IntactWithoutMirror} {
		host, disk := startHostOnLoopDisk(t)
		require.NoError(t, os.WriteFile(statedir.DrawTemporaryPath(host.options.DataDirectory), nil, 0o600))
		killStore(host.store)
		if outcome == IntactWithoutMirror {
			host.rebootMachine()
		}
		require.NoError(t, unix.Mount("", disk.MountPoint, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
		host.openStore(outcome)
		host.requireRefusal(syscall.EROFS)

		require.NoError(t, unix.Mount("", disk.MountPoint, "", unix.MS_REMOUNT, ""))
		require.NoError(t, beginSnapshotOf(host.store, host.expected).Commit())
		host.requireSurvivesReboot()
	}
}
