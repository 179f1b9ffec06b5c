package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/testing/loopdisk"
)

func startHostOnLoopDisk(t *testing.T) (*testHost, *loopdisk.Disk) {
	disk, host := loopdisk.Mount(t), &testHost{t: t, options: createOptions(t)}
	host.options.DataDirectory = filepath.Join(disk.MountPoint, "data")
	host.openStore(Fresh)
	host.saveEntries(3)
	return host, disk
}

// mountedDisk is the real filesystem with a given mount point. Tests rename directories in place of mounts.
type mountedDisk struct {
	filesystem.OS
	mountPoint string
}

func (d *mountedDisk) FindMountPoint(string) (string, error) { return d.mountPoint, nil }

// startUnmountedHost returns a running host whose data directory is now at "unmounted".
func startUnmountedHost(t *testing.T) (*testHost, *mountedDisk) {
	host := &testHost{t: t, options: createOptions(t)}
	disk := &mountedDisk{mountPoint: host.options.DataDirectory}
	host.options.FileSystem = disk
	host.openStore(Fresh)
	host.saveEntries(3)
	host.runScript("mv data unmounted; mkdir data")
	disk.mountPoint = "/"
	return host, disk
}

func (h *testHost) requireRefusal(expected error) {
	h.t.Helper()
	require.ErrorIs(h.t, h.store.Sync(h.store.Append(testKind, []byte("refused"))), expected)
	require.ErrorIs(h.t, beginSnapshotOf(h.store, h.expected).Commit(), expected)
}

func (h *testHost) requireSurvivesReboot() {
	h.t.Helper()
	h.saveEntries(1)
	h.rebootMachine()
	h.openStore(IntactWithoutMirror)
}

func (h *testHost) readArchive(name string) (payloads []string) {
	h.t.Helper()
	data, err := os.ReadFile(filepath.Join(h.options.DataDirectory, name, stateFileName))
	require.NoError(h.t, err)
	contents, err := logformat.Parse(data)
	require.NoError(h.t, err)
	return replayEntries(h.t, &Store{recovered: contents.State.Entries})
}

func TestNothingIsSavedUnderTheMountPointOfAFailedDisk(t *testing.T) {
	host, disk := startHostOnLoopDisk(t)
	disk.CutPower()
	require.NoError(t, unix.Unmount(disk.MountPoint, unix.MNT_DETACH))
	host.requireRefusal(ErrUnmounted)
	require.NoDirExists(t, host.options.DataDirectory)

	require.NoError(t, unix.Mount(loopdisk.Mount(t).MountPoint, disk.MountPoint, "", unix.MS_BIND, ""))
	require.NoError(t, beginSnapshotOf(host.store, host.expected).Commit())
	host.requireSurvivesReboot()
}

func TestRestartWithoutTheDiskWaitsForTheMount(t *testing.T) {
	host, disk := startUnmountedHost(t)
	host.requireRefusal(ErrUnmounted)
	killStore(host.store)
	host.openStore(RestoredFromMirror)
	host.requireRefusal(ErrUnmounted)

	host.runScript("rmdir data; mv unmounted data")
	disk.mountPoint = host.options.DataDirectory
	require.NoError(t, beginSnapshotOf(host.store, host.expected).Commit())
	host.requireSurvivesReboot()
}

func TestRestartWithoutTheDiskAndTheMirrorTakesNoNewIdentity(t *testing.T) {
	host, _ := startUnmountedHost(t)
	killStore(host.store)
	require.NoError(t, os.Remove(host.getMirrorPath()))
	_, _, err := Open(host.options)
	require.ErrorIs(t, err, ErrUnmounted)
	require.NoError(t, Reset(host.options))
	host.openStore(Fresh)
}

func TestAdoptStateAcceptsTheDirectoryUnderTheMountPoint(t *testing.T) {
	host, _ := startUnmountedHost(t)
	killStore(host.store)
	require.NoError(t, AdoptState(host.options))
	require.NoError(t, AdoptState(host.options))
	host.openStore(Intact)
	host.requireSurvivesReboot()
}

// mountLate boots host without its data directory, saves one entry, and puts the directory back.
func mountLate(host *testHost) (earlierEntries []string) {
	earlierEntries = host.expected
	host.rebootMachine()
	host.runScript("mv data unmounted")
	host.openStore(Fresh)
	host.saveEntries(1)
	host.runScript("mv data covered; mv unmounted data")
	return earlierEntries
}

func TestLateMountKeepsTheRunningStateIfItIsNeeded(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		t.Run(fmt.Sprintf("stopped=%t", isStopped), func(t *testing.T) {
			host := startHost(t)
			earlierEntries := mountLate(host)
			if isStopped {
				killStore(host.store)
				host.openStore(RestoredFromMirror)
			}
			host.requireSurvivesReboot()

			killStore(host.store)
			host.options.CheckAbandon, host.options.ArchiveName, host.expected = permitAbandon, "set-aside-000001-moved", earlierEntries
			require.NoError(t, AdoptState(host.options))
			host.openStore(IntactWithoutMirror)
		})
	}
}

func TestLateMountDisplacesAnUnneededState(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		t.Run(fmt.Sprintf("stopped=%t", isStopped), func(t *testing.T) {
			host := startHost(t)
			host.options.CheckAbandon = permitAbandon
			earlierEntries := mountLate(host)
			if !isStopped {
				host.requireRefusal(errDisplaced)
				<-host.store.Displaced()
			}
			killStore(host.store)
			laterEntries := host.expected
			host.expected = earlierEntries
			host.openStore(IntactWithoutMirror)
			require.Equal(t, laterEntries, host.readArchive("set-aside-000001-displaced"))
		})
	}
}

// An earlier move has left a usable copy of the same state under the mount point.
func TestLateMountKeepsAForkOfTheRunningState(t *testing.T) {
	host := startHost(t)
	commonEntries := host.expected[:3:3]
	host.rebootMachine()
	host.runScript("mv data covered; cp -a covered data")
	require.NoError(t, AdoptState(host.options))
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	forkEntries := host.expected
	host.rebootMachine()
	host.runScript("mv data unmounted; mv covered data")
	host.expected = commonEntries
	host.openStore(IntactWithoutMirror)
	host.runScript("mv data covered; mv unmounted data")
	host.saveEntries(1)
	require.Equal(t, forkEntries, host.readArchive("set-aside-000001-moved"))
}

func TestBlockLevelCopyOfAnIdleDiskIsNoticed(t *testing.T) {
	host, disk := startHostOnLoopDisk(t)
	disk.FreezeWrites()() // The freeze writes all metadata to the device.
	disk.RestorePower()
	host.requireSurvivesReboot()
}

func TestSymbolicLinkToANewDirectoryGetsTheState(t *testing.T) {
	const script = "mv data old; mkdir spare; ln -s spare data"
	running, stopped := startHost(t), startHost(t)
	killStore(stopped.store)
	stopped.runScript(script)
	stopped.openStore(RestoredFromMirror)
	stopped.requireSurvivesReboot()
	for _, script := range []string{script, "mkdir second; ln -sfn second data", "rm -r second"} {
		running.runScript(script)
		running.requireSurvivesReboot()
	}
}

func TestMirrorOfALostDirectoryCanBeAdoptedAtAnotherPath(t *testing.T) {
	host := startHost(t)
	expected := host.expected
	killStore(host.store)
	host.runScript("rm -r data")
	host.options.DataDirectory += "2"
	host.openStore(Fresh)
	killStore(host.store)
	require.NoError(t, AdoptState(host.options))
	host.expected = expected
	host.openStore(IntactWithoutMirror)
}
