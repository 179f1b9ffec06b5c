package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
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
	data, err := os.ReadFile(filepath.Join(h.options.DataDirectory, name, statedir.StateFileName))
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
	require.ErrorIs(t, Reset(host.options), ErrUnmounted)
	host.options.IsDiskLost = true
	require.NoError(t, Reset(host.options))
	host.openStore(Fresh)
}

func TestAdoptStateAcceptsTheDirectoryUnderTheMountPoint(t *testing.T) {
	host, _ := startUnmountedHost(t)
	killStore(host.store)
	require.NoError(t, host.adoptState())
	require.NoError(t, host.adoptState())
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

// Neither state is archived until the operator has chosen one.
func TestSecondStateSuspendsChanges(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		for _, keepsRunningState := range []bool{false, true} {
			t.Run(fmt.Sprintf("stopped=%t/keepsRunningState=%t", isStopped, keepsRunningState), func(t *testing.T) {
				host := startHost(t)
				earlierEntries := mountLate(host)
				laterEntries := host.expected
				if isStopped {
					killStore(host.store)
					host.openStore(RestoredFromMirror)
				}
				host.requireRefusal(provenance.ErrOtherState)
				if keepsRunningState {
					host.runScript("test ! -e data/set-aside-*; mv data unmounted; mv covered data")
					require.NoError(t, beginSnapshotOf(host.store, host.expected).Commit())
					host.requireSurvivesReboot()
					return
				}
				killStore(host.store)
				require.ErrorContains(t, host.adoptState(), "is not empty")
				host.permitsReplacement, host.expected = true, earlierEntries
				require.NoError(t, host.adoptState())
				host.openStore(IntactWithoutMirror)
				require.Equal(t, laterEntries, host.readArchive("set-aside-000001-displaced"))
				host.requireSurvivesReboot()
			})
		}
	}
}

// An earlier move has left a usable copy of the same state under the mount point of a host without a location record.
func TestNewerCopyOfTheRunningStateSuspendsChanges(t *testing.T) {
	host := &testHost{t: t, options: createOptions(t)}
	host.options.LocationDirectory = ""
	host.openStore(Fresh)
	host.saveEntries(3)
	commonEntries := slices.Clone(host.expected)
	host.moveToCopy()
	forkEntries := host.expected
	host.rebootMachine()
	host.runScript("mv data unmounted; mv covered data")
	host.expected = commonEntries
	host.openStore(IntactWithoutMirror)
	// The running copy has the higher sequence, and a restart must not forget from where.
	host.saveEntries(5)
	killStore(host.store)
	host.openStore(Intact)
	host.runScript("mv data covered; mv unmounted data")
	host.requireRefusal(provenance.ErrOtherState)
	host.rebootMachine()
	host.expected = forkEntries
	host.openStore(IntactWithoutMirror)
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
	require.NoError(t, host.adoptState())
	host.expected = expected
	host.openStore(IntactWithoutMirror)
}
