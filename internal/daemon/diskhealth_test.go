package daemon_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/testing/crashfs"
)

func newHostOnMemoryDisk(t *testing.T, cidr string) (*daemontest.Host, *crashfs.FileSystem) {
	host, disk := daemontest.NewHost(t, "a-1", cidr), crashfs.New(1)
	host.Config.Storage.FileSystem = disk
	require.NoError(t, os.Mkdir(host.Config.Storage.RuntimeDirectory, 0o700))
	return host, disk
}

func startOnMemoryDisk(t *testing.T, cidr string) (*daemontest.Host, *crashfs.FileSystem) {
	host, disk := newHostOnMemoryDisk(t, cidr)
	return host.Start().InitCluster(), disk
}

func TestOverviewNamesASlowDisk(t *testing.T) {
	t.Parallel()
	host, disk := newHostOnMemoryDisk(t, testCIDR)
	host.Config.MetricsListen = findUnusedAddress(t, "127.0.0.92")
	host.Start().InitCluster()
	fetchMetrics := func() string {
		_, body, err := fasthttp.Get(nil, "http://"+host.Config.MetricsListen+"/metrics")
		require.NoError(t, err)
		return string(body)
	}
	require.Empty(t, host.GetOverview().Notices)
	require.Contains(t, fetchMetrics(), "\nringlet_requests_delayed_by_disk_total 0\n")
	disk.SetInterceptor(func(operation crashfs.Operation, _ string) error {
		if operation == crashfs.SyncData {
			time.Sleep(15 * time.Millisecond)
		}
		return nil
	})
	// A request that waits for the CPU during a background flush does not wait for the disk.
	// TestEachRequestThatWaitsForASlowDiskIsCounted requires the exact count in simulated time.
	// The garbage collector's periodic lookup is a request too, so the last step can add two.
	thresholdPattern := regexp.MustCompile(`\nringlet_requests_delayed_by_disk_total 1[01]\n`)
	for index := 0; ; index++ {
		notices := host.GetOverview().Notices
		if thresholdPattern.MatchString(fetchMetrics()) {
			break
		}
		require.Empty(t, notices)
		require.Less(t, index, 100)
		host.MustAllocate(fmt.Sprint("web-", index))
	}
	require.Regexp(t, "the disk of "+regexp.QuoteMeta(host.Config.Storage.DataDirectory)+" delayed 1[01] requests", strings.Join(host.GetOverview().Notices, "\n"))
}

// An entry between a snapshot's cut and its copy would be replayed twice or never.
// The callers skip the socket and the sync, so that one is always about to append.
func TestSnapshotsUnderLoadKeepEveryAllocation(t *testing.T) {
	t.Parallel()
	for range 20 {
		host, _ := startOnMemoryDisk(t, "10.32.0.0/18")
		var isStopped atomic.Bool
		var callers, started sync.WaitGroup
		started.Add(4)
		for caller := range 4 {
			callers.Go(func() {
				started.Done()
				for index := 0; !isStopped.Load() && host.Daemon.AllocateWithoutSync(fmt.Sprint(caller, "-", index)) == nil; {
					index++
				}
			})
		}
		started.Wait()
		err := host.Daemon.SaveSnapshot()
		isStopped.Store(true)
		callers.Wait()
		require.NoError(t, err)
		expected := host.ListAddresses()
		host.Stop()
		require.True(t, maps.Equal(expected, host.Start().ListAddresses()), "the allocations differ after a restart")
		host.Stop()
	}
}

// failDirectorySyncs leaves the log working, but the marker's name cannot become durable.
func failDirectorySyncs(host *daemontest.Host, disk *crashfs.FileSystem) (repair func()) {
	disk.SetInterceptor(func(operation crashfs.Operation, _ string) error {
		if operation == crashfs.SyncDirectory {
			return syscall.EIO
		}
		return nil
	})
	return func() {
		disk.SetInterceptor(nil)
		waitUntilDiskRecovers(host)
	}
}

func TestGrantWaitsForTheMarker(t *testing.T) {
	t.Parallel()
	donor, disk := startOnMemoryDisk(t, testCIDR)
	address := donor.MustAllocate("first")
	recipient := daemontest.NewHost(t, "a-2", testCIDR, donor).Start()
	recipient.WaitUntilServing()
	require.NoError(t, donor.Release(t.Context(), "first"))
	defer failDirectorySyncs(donor, disk)()
	_, err := recipient.Allocate(t.Context(), "second", address)
	daemontest.RequireCode(t, api.NotReady, err)
}

func TestOperationWaitsForTheMarker(t *testing.T) {
	t.Parallel()
	host, disk := newHostOnMemoryDisk(t, testCIDR)
	host.Start()
	defer failDirectorySyncs(host, disk)()
	_, err := client.Post[api.InitResult](t.Context(), host.Client, api.InitPath, nil)
	daemontest.RequireCode(t, api.StorageFailed, err)
}

// A host without a cluster writes nothing, so only the monitor can restore the file.
func TestIdleDaemonRestoresItsDataDirectory(t *testing.T) {
	t.Parallel()
	host := daemontest.NewHost(t, "a-1", testCIDR).Start()
	path := filepath.Join(host.Config.Storage.DataDirectory, "state.log")
	require.NoError(t, os.Remove(path))
	host.WaitUntil("a restored state file", func(api.Overview) bool {
		_, err := os.Stat(path)
		return err == nil
	})
}
