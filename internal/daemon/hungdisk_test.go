package daemon_test

import (
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringlet/internal/api"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/testing/crashfs"
)

// Every reply arrives while the disk still hangs, so none of them waits for it.
func TestRequestsOnAHungDiskFailWithItsName(t *testing.T) {
	t.Parallel()
	host, disk := startOnMemoryDisk(t, testCIDR)
	expected := map[string]netip.Addr{"kept": host.MustAllocate("kept")}
	host.MustAllocate("released")

	resumed := make(chan struct{})
	resumeDisk := sync.OnceFunc(func() { close(resumed) })
	defer resumeDisk()
	disk.SetInterceptor(func(crashfs.Operation, string) error {
		<-resumed
		return nil
	})
	results := make([]error, 3)
	var callers errgroup.Group
	for index, method := range []string{"PUT", "PUT", "DELETE"} {
		callers.Go(func() error {
			results[index] = host.Do(t.Context(), method, api.AllocationPrefix+map[string]string{"PUT": "failed", "DELETE": "released"}[method], nil, nil)
			return nil
		})
	}
	require.NoError(t, callers.Wait())
	for _, err := range results {
		daemontest.RequireCode(t, api.StorageFailed, err)
		require.ErrorContains(t, err, host.Config.Storage.DataDirectory)
	}
	require.Equal(t, expected["kept"], host.MustAllocate("kept"), "a durable allocation needs no disk")

	resumeDisk()
	waitUntilDiskRecovers(host)
	require.Equal(t, expected, host.ListAddresses())
}

func TestMissedDeadlineDoesNotBlameAnIdleDisk(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, testCIDR)
	// A flush may win the race against the deadline, or be slow on a loaded machine.
	attemptCount := 0
	host.WaitUntil("a refusal that names the CPU", func(api.Overview) bool {
		attemptCount++
		err := host.Daemon.SyncAfterDeadline(fmt.Sprint("web-", attemptCount))
		return err != nil && api.ConvertError(err).Code == api.NotReady && strings.Contains(err.Error(), "CPU")
	})
}
