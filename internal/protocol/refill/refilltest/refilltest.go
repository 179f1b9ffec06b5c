// Package refilltest builds the simulated clusters for the tests of refill and claims.
package refilltest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator"
)

// SettleTime lets reports and totals reach every host.
const SettleTime = 10 * time.Second

// NewCluster adds one site for each of siteSizes, named a, b, c.
func NewCluster(t testing.TB, cidr string, siteSizes ...int) *simulator.Cluster {
	_, isBenchmark := t.(*testing.B)
	cluster := simulator.NewForTest(t, simulator.Options{Seed: 1, CIDR: cidr, IsLarge: isBenchmark})
	for index, size := range siteSizes {
		cluster.AddHosts(string(rune('a'+index)), size)
	}
	return cluster
}

// StartCluster is NewCluster, founded and settled.
func StartCluster(t testing.TB, cidr string, siteSizes ...int) *simulator.Cluster {
	cluster := NewCluster(t, cidr, siteSizes...)
	cluster.Bootstrap()
	cluster.RunFor(SettleTime)
	return cluster
}

// CountFree returns the free count of host.
func CountFree(host *simulator.Host) int { return host.Node.Allocator.Counts().Free }

// FindLowestFree returns the lowest ready address of host.
func FindLowestFree(host *simulator.Host) block.Offset {
	return host.Node.Allocator.CopySpace().Ready.Minimum()
}

// RequireQuiescence runs until no host sends a frame for a minute.
func RequireQuiescence(t *testing.T, cluster *simulator.Cluster) {
	t.Helper()
	for range 10 {
		frameCount := cluster.Network.Sent.Frames
		if cluster.RunFor(time.Minute); cluster.Network.Sent.Frames == frameCount {
			return
		}
	}
	require.Fail(t, "an idle cluster still sends frames after 10 minutes")
}

// MeasureVirtualCost reports the virtual time and the traffic of run.
func MeasureVirtualCost(b *testing.B, cluster *simulator.Cluster, run func()) {
	startedAt, initialTraffic := cluster.Now(), cluster.Network.Sent
	run()
	traffic, hostCount := cluster.Network.Sent.Subtract(initialTraffic), float64(len(cluster.Hosts))
	b.ReportMetric((cluster.Now() - startedAt).Seconds(), "virtual-s")
	b.ReportMetric(float64(traffic.Frames)/hostCount, "frames/host")
	b.ReportMetric(float64(traffic.Bytes)/hostCount/1000, "kB/host")
	b.ReportMetric(float64(cluster.SumCounters()["refill.grants_sent"]), "grants")
}
