package cluster_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/loopdisk"
	"ringlet/internal/testing/prerequisite"
	"ringlet/internal/testing/testbed/cluster"
)

// runForEachRollbackTarget runs test in parallel for the last release without a location record, and for the latest.
func runForEachRollbackTarget(t *testing.T, test func(t *testing.T, release string)) {
	t.Parallel()
	for _, release := range []string{prerequisite.FourthRelease, prerequisite.LatestRelease} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

// restartKeepingState starts host, after a reboot if isReboot, and requires its identity and its allocations.
func (f *fixture) restartKeepingState(host *cluster.Host, isReboot bool) {
	f.t.Helper()
	require.NoError(f.t, host.Kill())
	if isReboot {
		require.NoError(f.t, os.RemoveAll(host.RuntimeDirectory))
	}
	require.Len(f.t, f.startServing(host).Identities(), 1)
	f.requireAllocationsKept(host)
	f.startContainers(host, 1)
}

// moveState follows the manual's steps for a move of the data directory to path, but leaves the original.
func (f *fixture) moveState(host *cluster.Host, path string, adoptArguments ...string) {
	require.NoError(f.t, host.Kill())
	require.NoError(f.t, cluster.ReplaceDirectory(path, host.DataDirectory))
	host.DataDirectory, host.Flags["data-dir"] = path, path
	_, err := host.RunCommand(f.newContext(), append([]string{"adopt-state", "--data-dir", path}, adoptArguments...)...)
	require.NoError(f.t, err)
}

func TestEitherReleaseStartsAfterTheOtherHasMovedTheState(t *testing.T) {
	runForEachRollbackTarget(t, func(t *testing.T, release string) {
		f := startClusterOfRelease(t, release, 3)
		host := f.FindHost("a3")
		f.startContainers(host, 3)
		for _, isReboot := range []bool{false, true} {
			host.Upgrade()
			f.restartKeepingState(host, isReboot)
			// A script for the older release passes no --key-file, so its command does not find the location record.
			for _, arguments := range [][]string{nil, {"--key-file", host.Flags["key-file"]}} {
				f.moveState(host, t.TempDir(), arguments...)
				f.restartKeepingState(host, isReboot)
			}
			host.RollBack()
			f.restartKeepingState(host, isReboot)
			f.moveState(host, t.TempDir())
			f.restartKeepingState(host, isReboot)
		}
		earlierPath := host.DataDirectory
		f.moveState(host, t.TempDir())
		host.Upgrade()
		f.restartKeepingState(host, true)

		require.NoError(t, host.Kill())
		if release == prerequisite.FourthRelease {
			require.NoError(t, os.Remove(filepath.Join(earlierPath, "adopted-copy")))
		}
		host.Flags["data-dir"] = earlierPath
		require.ErrorContains(t, host.Reboot(f.newContext()), "holds an earlier copy of the state")
	})
}

func TestIsolatedHostStaysConfirmedThroughAnUpgradeAndARollback(t *testing.T) {
	runForEachRollbackTarget(t, func(t *testing.T, release string) {
		f := startClusterOfRelease(t, release, 3)
		host := f.FindHost("a3")
		f.isolateHosts("a3")
		for _, selectRelease := range []func(){host.Upgrade, host.RollBack, host.Upgrade} {
			selectRelease()
			require.NoError(t, host.Start(f.newContext()))
			require.Equal(t, "serving", f.getStatus(host).State)
			f.startContainers(host, 1)
		}
	})
}

func TestBootWaitsForTheDiskAcrossAnUpgradeAndARollback(t *testing.T) {
	runForEachRollbackTarget(t, func(t *testing.T, release string) {
		rootDisk := loopdisk.Mount(t) // The record must not be on a tmpfs, which TMPDIR may be.
		disk, f := loopdisk.Mount(t), startClusterOfRelease(t, release, 3)
		host := f.addHost("a4")
		keyFile := filepath.Join(rootDisk.MountPoint, "key")
		require.NoError(t, os.Symlink(host.Flags["key-file"], keyFile))
		host.Flags["key-file"] = keyFile
		require.NoError(t, os.MkdirAll(host.DataDirectory, 0o700))
		mountDisk := func() { require.NoError(t, unix.Mount(disk.MountPoint, host.DataDirectory, "", unix.MS_BIND, "")) }
		unmountDisk := func() {
			require.NoError(t, host.Kill())
			require.NoError(t, unix.Unmount(host.DataDirectory, unix.MNT_DETACH))
		}
		mountDisk()
		host.RollBack()
		f.startContainers(f.startServing(host), 3)
		unmountDisk()
		for _, selectRelease := range []func(){host.Upgrade, host.RollBack, host.Upgrade} {
			selectRelease()
			require.ErrorContains(t, host.Reboot(f.newContext()), "disk is not mounted")
			mountDisk()
			f.restartKeepingState(host, false)
			unmountDisk()
		}
	})
}
