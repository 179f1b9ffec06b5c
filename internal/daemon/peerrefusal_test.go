package daemon_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/testing/crashfs"
)

// refuseBesidePeers returns a stopped member of a cluster of three, and its disk just after the allocation "refused" has failed.
func refuseBesidePeers(t *testing.T) (*daemontest.Host, *crashfs.FileSystem) {
	peers := daemontest.StartCluster(t, testCIDR, "a-2", "a-3")
	host, disk := newHostOnMemoryDisk(t, testCIDR)
	require.NoError(t, os.Mkdir(host.Config.Storage.DataDirectory, 0o700)) // last-alive is outside the memory disk.
	host.Config.Seeds = []string{peers[0].Daemon.Endpoint()}
	host.Start().WaitUntilServing()
	host.MustAllocate("kept")
	time.Sleep(4 * time.Second)
	resume := blockRenames(t, host, disk)
	_, err := host.Allocate(t.Context(), "refused", netip.Addr{})
	daemontest.RequireCode(t, api.StorageFailed, err)
	time.Sleep(time.Second)
	killed := disk.CloneAfterKill(1)
	host.Config.Listen = host.Daemon.Endpoint()
	resume()
	host.Stop()
	return host, killed
}

func bootFromDisk(t *testing.T, host *daemontest.Host, disk *crashfs.FileSystem) {
	host.Config.Storage.FileSystem = disk
	host.Config.Storage.Machine.BootID += "+"
	require.NoError(t, os.RemoveAll(host.Config.Storage.RuntimeDirectory))
	require.NoError(t, os.Mkdir(host.Config.Storage.RuntimeDirectory, 0o700))
	host.Start().WaitUntilServing()
}

func TestPeerReturnsARefusalAfterAReboot(t *testing.T) {
	t.Parallel()
	host, disk := refuseBesidePeers(t)
	bootFromDisk(t, host, disk)
	require.NotContains(t, host.ListAddresses(), "refused")
}

func TestReturnedRefusalKeepsAnAllocationThatWasReportedSince(t *testing.T) {
	t.Parallel()
	host, disk := refuseBesidePeers(t)
	host.Config.Storage.FileSystem = disk
	// The disk fails after the store has opened, at the first commit.
	renameCount := 0
	disk.SetInterceptor(func(operation crashfs.Operation, path string) error {
		if filepath.Dir(path) != host.Config.Storage.DataDirectory {
			return nil
		}
		if renameCount >= 2 && operation == crashfs.Write {
			return syscall.EIO
		}
		if operation == crashfs.Rename {
			renameCount++
		}
		return nil
	})
	bootFromDisk(t, host, disk)
	require.NoError(t, host.Do(t.Context(), "GET", api.AllocationPrefix+"refused", nil, nil), "the first boot does not report the allocation")
	killed := disk.CloneAfterKill(1)
	_ = host.StopWithResult()
	bootFromDisk(t, host, killed)
	require.Contains(t, host.ListAddresses(), "refused", "a reported allocation is lost")
}
