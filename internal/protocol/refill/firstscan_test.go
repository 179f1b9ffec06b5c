package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// startClusterWithCrashedHost returns a crashed host whose log has releases of addresses that its peers now own.
func startClusterWithCrashedHost(t *testing.T) (*simulator.Cluster, *simulator.Host) {
	t.Helper()
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	restarted := cluster.Hosts[2]
	for _, host := range []*simulator.Host{restarted, cluster.Hosts[0]} {
		require.Equal(t, 240, host.AllocateMany(240))
		host.ReleaseAll()
		cluster.RunFor(3 * time.Second)
	}
	restarted.Crash()
	cluster.RunFor(time.Minute)
	return cluster, restarted
}

func TestIdleHostCollectsNoSpaceDuringASlowFirstScan(t *testing.T) {
	cluster, restarted := startClusterWithCrashedHost(t)
	restarted.Kernel.ScanDuration = 20 * time.Second
	restarted.Start()
	require.Less(t, restarted.Node.Allocator.Counts().Owned, 128)
	cluster.RunFor(20 * time.Second)
	require.Less(t, restarted.Node.Allocator.Counts().Owned, 128)
}

func TestIdleHostCollectsNoSpaceDuringASlowDescriptorSearch(t *testing.T) {
	cluster, restarted := startClusterWithCrashedHost(t)
	restarted.Kernel.IsSearchPending = true
	restarted.Start()
	require.Less(t, restarted.Node.Allocator.Counts().Owned, 128)
	cluster.RunFor(20 * time.Second)
	require.Less(t, restarted.Node.Allocator.Counts().Owned, 128)

	restarted.Kernel.IsSearchPending = false
	cluster.RunFor(time.Minute)
	require.Zero(t, restarted.Node.Allocator.Counts().Unsearched)
	require.Positive(t, restarted.Node.Allocator.Counts().Free)
	require.Equal(t, 240, restarted.AllocateMany(240))
}
