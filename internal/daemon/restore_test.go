package daemon_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/core/provenance"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/runtime/savedstate"
	"ringlet/internal/testing/crashfs"
)

func TestRestoredLeftMarkerDoesNotStopALaterState(t *testing.T) {
	host := startSingleHost(t, testCIDR)
	expected, directory := map[string]netip.Addr{"web-1": host.MustAllocate("web-1")}, host.Config.Storage.DataDirectory
	for _, lostPath := range []string{filepath.Join(directory, "state.log"), host.Config.Storage.RuntimeDirectory} {
		host.Stop()
		require.NoError(t, os.WriteFile(api.GetLeftMarkerPath(directory), nil, 0o600))
		require.NoError(t, os.RemoveAll(lostPath))
		host.Start().WaitUntilServing()
		require.Equal(t, expected, host.ListAddresses())
		require.NoFileExists(t, api.GetLeftMarkerPath(directory))
	}
}

func TestRunningDaemonReportsASecondStateUntilItIsAdopted(t *testing.T) {
	host := startSingleHost(t, testCIDR)
	expected, identity := map[string]netip.Addr{"web-1": host.MustAllocate("web-1")}, host.GetOverview().HostID
	host.Stop()
	directory := host.Config.Storage.DataDirectory
	require.NoError(t, os.Rename(directory, directory+"-unmounted"))
	rebootHost(t, host)
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, directory, unix.AT_FDCWD, directory+"-unmounted", unix.RENAME_EXCHANGE))
	host.WaitUntil("the next step", func(overview api.Overview) bool { return strings.Contains(overview.StorageError, "adopt-state") })
	require.ErrorIs(t, host.StopWithResult(), provenance.ErrOtherState)
	require.NoError(t, savedstate.Adopt(host.Config.Storage))
	require.Equal(t, identity, host.Start().WaitUntilServing().HostID)
	require.Equal(t, expected, host.ListAddresses())
}

func TestRuntimeDirectoryIsRestoredWhileTheDiskIsFull(t *testing.T) {
	t.Run("state on the disk", func(t *testing.T) { checkRuntimeRestore(t, false) })
	t.Run("state only in memory", func(t *testing.T) { checkRuntimeRestore(t, true) })
}

func checkRuntimeRestore(t *testing.T, isStateFileDeleted bool) {
	t.Parallel()
	host := daemontest.NewHost(t, "a-1", testCIDR)
	disk := installFailingDisk(host)
	expected := map[string]netip.Addr{"web-1": host.Start().InitCluster().MustAllocate("web-1")}
	disk.isFailing.Store(true)
	_, err := host.Allocate(t.Context(), "refused", netip.Addr{})
	daemontest.RequireCode(t, api.StorageFailed, err)
	require.NoError(t, os.RemoveAll(host.Config.Storage.RuntimeDirectory))
	if isStateFileDeleted {
		require.NoError(t, os.Remove(filepath.Join(host.Config.Storage.DataDirectory, "state.log")))
	}
	isAnswering := func() bool {
		_, err := client.Get[api.Overview](t.Context(), host.Client, api.OverviewPath)
		return err == nil
	}
	waitForFile := func(name string) {
		require.Eventually(t, func() bool {
			_, err := os.Stat(filepath.Join(host.Config.Storage.RuntimeDirectory, name))
			return err == nil && isAnswering()
		}, time.Minute, 10*time.Millisecond)
	}
	waitForFile(api.GetSocketPath(""))

	disk.isFailing.Store(false)
	waitForFile("mirror/state.log")
	host.WaitUntilServing()
	waitUntilDiskRecovers(host)
	require.Equal(t, expected, host.ListAddresses())
}

// No refused entry reaches the state file, so the daemon reopens it although its last flush fails.
func TestFailedLastFlushDoesNotStopARestartingInstance(t *testing.T) {
	t.Parallel()
	host, disk := startOnMemoryDisk(t, testCIDR)
	expected := map[string]netip.Addr{"web-1": host.MustAllocate("web-1")}
	disk.SetInterceptor(func(operation crashfs.Operation, path string) error {
		if operation == crashfs.Write && filepath.Dir(path) == host.Config.Storage.DataDirectory {
			return unix.ENOSPC
		}
		return nil
	})
	_, err := host.Allocate(t.Context(), "refused", netip.Addr{})
	daemontest.RequireCode(t, api.StorageFailed, err)
	require.NoError(t, os.Remove(api.GetSocketPath(host.Config.Storage.RuntimeDirectory)))
	require.Eventually(t, func() bool {
		_, err := client.Get[api.Overview](t.Context(), client.New(host.Config.Storage.RuntimeDirectory), api.OverviewPath)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	disk.SetInterceptor(nil)
	host.Client = client.New(host.Config.Storage.RuntimeDirectory)
	waitUntilDiskRecovers(host)
	require.Equal(t, expected, host.ListAddresses())
}
