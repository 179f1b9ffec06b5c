package daemon_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/testing/crashfs"
	"ringlet/internal/testing/knownbug"
)

// blockRenames makes every commit hang after its sync, until resume is called.
func blockRenames(t *testing.T, host *daemontest.Host, disk *crashfs.FileSystem) (resume func()) {
	resumed, dataDirectory := make(chan struct{}), host.Config.Storage.DataDirectory
	disk.SetInterceptor(func(operation crashfs.Operation, path string) error {
		if operation == crashfs.Rename && filepath.Dir(path) == dataDirectory {
			<-resumed
		}
		return nil
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	return resume
}

// killAfterRefusal returns a stopped host with the disk that a kill leaves just after the allocation "refused" has failed.
func killAfterRefusal(t *testing.T) *daemontest.Host {
	host, disk := startOnMemoryDisk(t, testCIDR)
	resume := blockRenames(t, host, disk)
	_, err := host.Allocate(t.Context(), "refused", netip.Addr{})
	daemontest.RequireCode(t, api.StorageFailed, err)
	host.Config.Storage.FileSystem = disk.CloneAfterKill(1)
	resume()
	host.Stop()
	return host
}

func TestRefusedAllocationDoesNotSurviveAKill(t *testing.T) {
	t.Parallel()
	require.Empty(t, killAfterRefusal(t).Start().ListAddresses())
}

func TestRefusedAllocationDoesNotSurviveAPowerLoss(t *testing.T) {
	t.Parallel()
	host := killAfterRefusal(t)
	host.Config.Storage.Machine.BootID += "+"
	require.NoError(t, os.RemoveAll(host.Config.Storage.RuntimeDirectory))
	require.NoError(t, os.Mkdir(host.Config.Storage.RuntimeDirectory, 0o700))
	host.Start().WaitUntilServing()
	var violation error
	if addresses := host.ListAddresses(); len(addresses) > 0 {
		violation = fmt.Errorf("the allocations after the reboot are %v, expected none", addresses)
	}
	knownbug.ExpectFailure(t, "K16", violation, "the allocations after the reboot are")
}

func TestLookupDoesNotReportAnUnsavedRelease(t *testing.T) {
	t.Parallel()
	host, disk := startOnMemoryDisk(t, testCIDR)
	host.MustAllocate("kept")
	host.MustAllocate("released")
	resume := blockRenames(t, host, disk)
	lookUpID := func(id string) error { return host.Do(t.Context(), "GET", api.AllocationPrefix+id, nil, nil) }
	daemontest.RequireCode(t, api.StorageFailed, host.Release(t.Context(), "released"))
	daemontest.RequireCode(t, api.StorageFailed, lookUpID("released"))
	require.NoError(t, lookUpID("kept"))
	resume()
	waitUntilDiskRecovers(host)
	daemontest.RequireCode(t, api.NotFound, lookUpID("released"))
}
