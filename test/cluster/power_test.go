package cluster_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api/client"
	"ringlet/internal/testing/loopdisk"
	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/localapi"
)

// startClusterWithLoopDisk starts three hosts, and a fourth whose data directory is on a loop device.
func startClusterWithLoopDisk(t *testing.T) (*fixture, *cluster.Host, *loopdisk.Disk) {
	disk := loopdisk.Mount(t)
	f := startCluster(t, 3)
	host := f.addHost("a4")
	host.DataDirectory = filepath.Join(disk.MountPoint, "data")
	host.Flags["data-dir"], host.Flags["location-dir"] = host.DataDirectory, filepath.Join(disk.MountPoint, "location")
	return f, f.startServing(host), disk
}

// rebootAfterPowerLoss follows disk.CutPower. The host must keep its identity.
func (f *fixture) rebootAfterPowerLoss(host *cluster.Host, disk *loopdisk.Disk) {
	require.NoError(f.t, host.Kill())
	require.NoError(f.t, os.RemoveAll(host.RuntimeDirectory))
	disk.RestorePower()
	require.Len(f.t, f.startServing(host).Identities(), 1)
}

func TestPowerLossKeepsAcknowledgedChanges(t *testing.T) {
	t.Parallel()
	f, host, disk := startClusterWithLoopDisk(t)
	for _, change := range []func(){
		func() { f.startContainers(host, 20) },
		func() { f.releaseContainers(host) },
		func() { f.startContainers(host, 1) },
		func() { f.requireWholeBlockUsable(f.FindHost("a1")) },
	} {
		change()
		disk.CutPower()
		f.rebootAfterPowerLoss(host, disk)
		f.requireAllocationsKept(host)
	}
	f.requireWholeBlockUsable(host)
}

func TestPowerLossUnderLoad(t *testing.T) {
	t.Parallel()
	f, host, disk := startClusterWithLoopDisk(t)
	for range 3 {
		var callers sync.WaitGroup
		var replyCount atomic.Int64
		isLoaded := make(chan struct{})
		for range 8 {
			callers.Go(func() {
				for isServing := true; isServing; {
					isServing = f.startContainer(host, netip.Addr{}).Outcome == localapi.OK
					if replyCount.Add(1) == 8 {
						close(isLoaded)
					}
				}
			})
		}
		<-isLoaded
		// Power loss stops the processor too. The filesystem's shutdown is not atomic, so it comes second.
		require.NoError(t, host.Pause())
		disk.CutPower()
		require.NoError(t, host.Kill())
		callers.Wait()
		f.rebootAfterPowerLoss(host, disk)
		listed, err := host.ListAllocations()
		require.NoError(t, err)
		require.NotEmpty(t, f.holders)
		for address, holder := range f.holders {
			require.Contains(t, listed, localapi.Allocation{ID: holder.id, Address: address})
		}
	}
}

func TestFrozenDiskFailsRequestsAndReadiness(t *testing.T) {
	t.Parallel()
	f, host, disk := startClusterWithLoopDisk(t)
	checkReadiness := func() error { return client.New(host.RuntimeDirectory).Do(f.newContext(), "GET", "/readyz", nil, nil) }
	f.startContainers(host, 5)
	thaw := disk.FreezeWrites()
	for range 2 {
		startTime := time.Now()
		reply := f.startContainer(host, netip.Addr{})
		t.Logf("refused after %s", time.Since(startTime))
		require.Equal(t, localapi.Outcome("storage_failed"), reply.Outcome, reply.Message)
		require.Contains(t, reply.Message, host.DataDirectory)
	}
	require.ErrorContains(t, checkReadiness(), host.DataDirectory)
	status, _ := host.RunCommand(f.newContext(), "status")
	require.Contains(t, status, host.DataDirectory)
	require.NotContains(t, status, "ringlet reclaim")
	require.NotContains(t, status, "ringlet recover")
	f.startContainers(f.FindHost("a1"), 5)

	thaw()
	f.waitUntil(func(t *assert.CollectT) {
		require.NoError(t, checkReadiness())
	})
	f.requireAllocationsKept(host)
	f.requireWholeBlockUsable(host)
}
