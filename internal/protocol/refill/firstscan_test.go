package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

func TestIdleHostCollectsNoSpaceDuringASlowFirstScan(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	restarted := cluster.Hosts[2]
	for _, host := range []*simulator.Host{restarted, cluster.Hosts[0]} {
		require.Equal(t, 240, host.AllocateMany(240))
		host.ReleaseAll()
		cluster.RunFor(3 * time.Second)
	}
	restarted.Crash()
	cluster.RunFor(time.Minute)
	restarted.Kernel.ScanDuration = 20 * time.Second
	restarted.Start()
	require.Less(t, restarted.Node.Allocator.Counts().Owned, 128)
	cluster.RunFor(20 * time.Second)
	require.Less(t, restarted.Node.Allocator.Counts().Owned, 128)
}
