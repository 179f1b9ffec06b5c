package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/loopdisk"
)

func TestOlderCopyNeverDisplacesTheRunningState(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		t.Run(fmt.Sprintf("stopped=%t", isStopped), func(t *testing.T) {
			host := startHost(t)
			killStore(host.store)
			host.runScript("mv data first")
			host.openStore(RestoredFromMirror)
			host.saveEntries(1)
			host.runScript("mv data spare; mv first data")
			if isStopped {
				killStore(host.store)
				host.openStore(RestoredFromMirror)
			}
			host.requireSurvivesReboot()
		})
	}
}

func TestCoveredStateStaysUsableUntilItLacksALocalEntry(t *testing.T) {
	for isReplicated, expected := range map[bool]Outcome{true: IntactWithoutMirror, false: StateArchived} {
		t.Run(fmt.Sprintf("replicated=%t", isReplicated), func(t *testing.T) {
			host, disk := startHostOnLoopDisk(t)
			killStore(host.store)
			host.options.IsReplicatedEntry = func(uint8) bool { return isReplicated }
			host.openStore(Intact)
			require.NoError(t, unix.Mount(loopdisk.Mount(t).MountPoint, disk.MountPoint, "", unix.MS_BIND, ""))
			host.store.checkDataDirectory(false)
			syncError, closeError := host.store.Sync(host.store.Append(testKind, nil)), host.store.Close()
			require.NoError(t, unix.Unmount(disk.MountPoint, unix.MNT_DETACH))
			require.NoError(t, syncError)
			require.NoError(t, closeError)
			host.rebootMachine()
			if !isReplicated {
				_, _, err := Open(host.options)
				require.ErrorIs(t, err, ErrUnmounted)
				require.NoError(t, os.Remove(host.getRecordPath()))
			}
			host.openStore(expected)
		})
	}
}

func TestNoDescriptorStaysOnAFailedUnmountedDisk(t *testing.T) {
	host, disk := startHostOnLoopDisk(t)
	device := host.store.writer.log.fileID.Device
	disk.CutPower()
	require.NoError(t, unix.Unmount(disk.MountPoint, unix.MNT_DETACH))
	host.requireRefusal(ErrUnmounted)
	require.NoError(t, unix.Mount("tmpfs", disk.MountPoint, "tmpfs", 0, "")) // RestorePower unmounts it.
	paths, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	for _, path := range paths {
		if status := new(unix.Stat_t); unix.Stat(path, status) == nil {
			require.NotEqual(t, device, status.Dev, path)
		}
	}
	disk.RestorePower()
	require.NoError(t, beginSnapshotOf(host.store, host.expected).Commit())
	host.requireSurvivesReboot()
}

func TestAdoptStateWithoutTheDiskAndTheMirrorNeedsACopy(t *testing.T) {
	host, _ := startUnmountedHost(t)
	killStore(host.store)
	require.NoError(t, os.Remove(host.getMirrorPath()))
	require.ErrorContains(t, host.adoptState(), "the state file is missing")
	host.runScript("cp -a unmounted/. data")
	require.NoError(t, host.adoptState())
	host.openStore(IntactWithoutMirror)
}
