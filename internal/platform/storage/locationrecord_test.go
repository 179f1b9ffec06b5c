package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/testing/crashfs"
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
		require.Error(t, host.adoptState())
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
			require.Error(t, host.adoptState())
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
		host, _ := rebootWithoutDisk(t, "ringlet")
		require.NoError(t, os.Remove(host.getRecordPath()))
		require.NoError(t, Reset(host.options))
		host.openStore(Fresh)
		host.requireSurvivesReboot()
	})
	t.Run("adopted copy", func(t *testing.T) {
		host, disk := rebootWithoutDisk(t, "")
		host.runScript(fmt.Sprintf("cp -a %q/. data", disk.source))
		require.NoError(t, host.adoptState())
		host.openStore(IntactWithoutMirror)
		host.requireSurvivesReboot()
	})
}

func TestResetIsRefusedWhileTheRecordedDiskIsNotMounted(t *testing.T) {
	host, disk := rebootWithoutDisk(t, "ringlet")
	err := Reset(host.options)
	require.ErrorIs(t, err, ErrUnmounted)
	require.ErrorContains(t, err, host.getRecordPath())
	disk.mountDisk()
	require.NoError(t, Reset(host.options))
	host.openStore(Fresh)
}

func TestStateThatAnOlderReleaseHasMovedOffItsDiskOpens(t *testing.T) {
	host, disk := rebootWithoutDisk(t, "")
	host.runScript(fmt.Sprintf("cp -a %q/. data", disk.source))
	host.runAsOlderRelease(func() { require.NoError(t, host.adoptState()) })
	host.openStore(IntactWithoutMirror)
	host.requireSurvivesReboot()
}

func TestBootWaitsForABindMountWithinOneFilesystem(t *testing.T) {
	prerequisite.RequireRoot(t)
	host := &testHost{t: t, options: createOptions(t)}
	disk := removableDisk{t, t.TempDir(), host.options.DataDirectory}
	host.runScript("mkdir data")
	disk.mountDisk()
	defer disk.unmountDisk()
	host.openStore(Fresh)
	host.saveEntries(3)
	host.rebootMachine()
	disk.unmountDisk()
	host.requireOpenNeedsDisk(disk)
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

// The Kubernetes agent's dry run covers both directories with a tmpfs, and sees the node's location record.
func TestTmpfsIsNotRecorded(t *testing.T) {
	disk, host := loopdisk.Mount(t), &testHost{t: t, options: createOptions(t)}
	host.options.DataDirectory = filepath.Join(disk.MountPoint, "data")
	host.options.LocationDirectory = filepath.Join(disk.MountPoint, "etc")
	host.openStore(Fresh)
	host.saveEntries(3)
	killStore(host.store)
	coveredPaths := []string{host.options.DataDirectory, host.options.RuntimeDirectory}
	for _, path := range coveredPaths {
		require.NoError(t, unix.Mount("tmpfs", path, "tmpfs", 0, ""))
	}
	dryRun := &testHost{t: t, options: host.options}
	dryRun.openStore(Fresh)
	dryRun.saveEntries(1)
	killStore(dryRun.store)
	for _, path := range coveredPaths {
		require.NoError(t, unix.Unmount(path, unix.MNT_DETACH))
	}
	host.rebootMachine()
	host.openStore(IntactWithoutMirror)
}

// otherDevices is the real filesystem after a boot that has numbered the disks in another order.
type otherDevices struct{ filesystem.OS }

func (d otherDevices) ReadFileID(path string) (filesystem.FileID, error) {
	id, err := d.OS.ReadFileID(path)
	id.Device++
	return id, err
}

func TestOrdinaryBootNeitherNeedsNorWritesANewRecord(t *testing.T) {
	host := startHost(t)
	expected, err := os.Stat(host.getRecordPath())
	require.NoError(t, err)
	host.rebootMachine()
	host.options.FileSystem = otherDevices{}
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	actual, err := os.Stat(host.getRecordPath())
	require.NoError(t, err)
	require.True(t, os.SameFile(expected, actual))
}

func TestFirstStartAfterAnUpgradeOutdatesEarlierCopies(t *testing.T) {
	host := startHost(t)
	host.runScript("rm -r etc")
	host.runAsOlderRelease(host.moveToCopy)
	killStore(host.store)
	host.openStore(Intact)
	host.rebootMachine()
	host.runScript("mv data unmounted; mv covered data")
	host.requireOpenFails(ErrUnmounted)
}

func TestStateOfAnotherIdentityNeedsAnAdoption(t *testing.T) {
	host := startHost(t)
	earlierEntries := mountLate(host)
	host.rebootMachine()
	host.requireOpenFails(ErrUnmounted)
	require.NoError(t, host.adoptState())
	host.expected = earlierEntries
	host.openStore(IntactWithoutMirror)
}

func TestDamagedRecordIsNamedAndLosesNothing(t *testing.T) {
	for content, message := range map[string]string{"": "unexpected end", `{"version":2}`: "version 2, expected 1"} {
		host := startHost(t)
		killStore(host.store)
		require.NoError(t, os.WriteFile(host.getRecordPath(), []byte(content), 0o600))
		host.openStore(Intact)
		host.rebootMachine()
		host.openStore(IntactWithoutMirror)

		host.rebootMachine()
		require.NoError(t, os.WriteFile(host.getRecordPath(), []byte(content), 0o600))
		_, _, err := Open(host.options)
		require.ErrorContains(t, err, message)
		require.ErrorContains(t, err, host.getRecordPath())
		require.NoError(t, os.Remove(host.getRecordPath()))
		host.openStore(IntactWithoutMirror)
	}
}

// The power fails before each operation of a move to another path, its adoption and the first entry there.
// Whichever path the next boot uses, it gets every acknowledged entry or is refused, and the move can be finished.
func TestPowerLossDuringAMoveLeavesOneCopyInUse(t *testing.T) {
	fileSystem := crashfs.New(1)
	host := &testHost{t: t, options: createMemoryOptions(fileSystem)}
	host.openStore(Fresh)
	host.saveEntries(3)
	killStore(host.store)
	content, err := fileSystem.ReadFile(host.getStatePath())
	require.NoError(t, err)
	require.NoError(t, fileSystem.CreateDirectory("/moved"))
	require.NoError(t, host.store.Directories().WriteFile("/moved/state.log", content))

	acknowledgedCount, seed := 3, uint64(0)
	bootOn := func(image *crashfs.FileSystem, dataDirectory string) *testHost {
		booted := &testHost{t: t, options: createMemoryOptions(image)}
		booted.options.DataDirectory, booted.options.Machine.BootID = dataDirectory, "boot-2"
		return booted
	}
	checkPowerLoss := func(crashfs.Operation, string) error {
		for range 8 {
			seed++
			moved := bootOn(fileSystem.CloneAfterPowerLoss(seed), "/moved")
			require.NoError(t, moved.adoptState())
			store, _, err := Open(moved.options)
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(replayEntries(t, store)), acknowledgedCount)
			killStore(store)

			image := fileSystem.CloneAfterPowerLoss(seed)
			if store, _, err = Open(bootOn(image, "/data").options); err != nil {
				require.ErrorIs(t, err, provenance.ErrOtherState)
				continue
			}
			require.Len(t, replayEntries(t, store), acknowledgedCount)
			require.NoError(t, store.Sync(store.Append(testKind, nil)))
			killStore(store)
			// The other copy now lacks an entry, so it must not run.
			if store, recovery, err := Open(bootOn(image.CloneAfterPowerLoss(seed), "/moved").options); err == nil {
				killStore(store)
				require.Equal(t, StateArchived, recovery.Outcome)
			}
		}
		return nil
	}
	fileSystem.SetInterceptor(checkPowerLoss)
	host.options.DataDirectory = "/moved"
	require.NoError(t, host.adoptState())
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	acknowledgedCount++
	require.NoError(t, checkPowerLoss("", ""))
}

// A command without the daemon's --key-file has another location directory, which must get no record.
func TestCommandsCreateNoLocationRecord(t *testing.T) {
	host := startHost(t)
	host.moveToOtherMachine()
	host.options.LocationDirectory += "-other"
	require.NoError(t, host.adoptState())
	require.NoError(t, Reset(host.options))
	require.NoDirExists(t, host.options.LocationDirectory)
}

// The setting data-dir was mistyped, or its edit after a move was lost.
func TestEmptyDirectoryAtAnotherPathNeedsAReset(t *testing.T) {
	host := startHost(t)
	killStore(host.store)
	mistaken := &testHost{t: t, options: host.options}
	mistaken.options.DataDirectory += "2"
	mistaken.requireOpenFails(provenance.ErrOtherState)
	host.openStore(Intact)
	host.rebootMachine()
	mistaken.options.Machine = host.options.Machine
	mistaken.requireOpenFails(provenance.ErrOtherState)

	require.NoError(t, Reset(mistaken.options))
	mistaken.openStore(Fresh)
	killStore(mistaken.store)
	host.requireOpenFails(provenance.ErrOtherState)
}

func TestCopyAtAPreviousPathNeedsAnAdoptionAfterAReset(t *testing.T) {
	host := startHost(t)
	killStore(host.store)
	host.runScript("cp -a data data2")
	moved := *host
	moved.options.DataDirectory += "2"
	require.NoError(t, moved.adoptState())
	moved.openStore(IntactWithoutMirror)
	moved.saveEntries(1)
	killStore(moved.store)
	require.NoError(t, Reset(moved.options))
	host.requireOpenFails(provenance.ErrOtherState)
	moved.openStore(Fresh)
}
