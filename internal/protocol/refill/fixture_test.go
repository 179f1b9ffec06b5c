package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator"
)

// settleTime lets hints and totals reach every host.
const settleTime = 10 * time.Second

// newCluster adds one site for each of siteSizes, named a, b, c.
func newCluster(t testing.TB, cidr string, siteSizes ...int) *simulator.Cluster {
	_, isBenchmark := t.(*testing.B)
	cluster := simulator.NewForTest(t, simulator.Options{Seed: 1, CIDR: cidr, IsLarge: isBenchmark})
	for index, size := range siteSizes {
		cluster.AddHosts(string(rune('a'+index)), size)
	}
	return cluster
}

func startCluster(t testing.TB, cidr string, siteSizes ...int) *simulator.Cluster {
	cluster := newCluster(t, cidr, siteSizes...)
	cluster.Bootstrap()
	cluster.RunFor(settleTime)
	return cluster
}

func countFree(host *simulator.Host) int { return host.Node.Allocator.Counts().Free }

func findLowestFree(host *simulator.Host) block.Offset {
	return host.Node.Allocator.CopySpace().Ready.Minimum()
}

// fillSlowly allocates on host until it has freeCount free addresses.
func fillSlowly(t *testing.T, cluster *simulator.Cluster, host *simulator.Host, freeCount int) {
	for range countFree(host) - freeCount {
		require.NoError(t, host.AllocateNext().Wait().Err)
		cluster.RunFor(time.Millisecond)
	}
	cluster.RunFor(settleTime)
	require.Equal(t, freeCount, countFree(host))
}

// startBurst makes 500 open-loop requests to each of hosts within one second, and
// returns the highest virtual latency.
func startBurst(t *testing.T, cluster *simulator.Cluster, hosts ...*simulator.Host) (maxLatency time.Duration) {
	var calls []*simulator.Call[block.Offset]
	for range 500 {
		for _, host := range hosts {
			calls = append(calls, host.AllocateNext())
		}
		cluster.RunFor(2 * time.Millisecond)
	}
	for _, call := range calls {
		require.NoError(t, call.Wait().Err)
		maxLatency = max(maxLatency, call.Latency)
	}
	return maxLatency
}

// allocateRemainder allocates every unused address on host, concurrency at a time.
func allocateRemainder(t testing.TB, cluster *simulator.Cluster, host *simulator.Host, concurrency int) {
	for remainingCount := cluster.CountUnusedAddresses(); remainingCount > 0; remainingCount -= concurrency {
		require.Equal(t, min(concurrency, remainingCount), host.AllocateMany(min(concurrency, remainingCount)))
	}
}

func dropMessages(cluster *simulator.Cluster, isDropped func(*simulator.Message) bool) {
	cluster.InterceptMessage = func(message *simulator.Message) {
		if !isDropped(message) {
			message.Deliver()
		}
	}
}

// requireQuiescence runs until no host sends a frame for a minute.
func requireQuiescence(t *testing.T, cluster *simulator.Cluster) {
	t.Helper()
	for range 10 {
		frameCount := cluster.Network.Sent.Frames
		if cluster.RunFor(time.Minute); cluster.Network.Sent.Frames == frameCount {
			return
		}
	}
	require.Fail(t, "an idle cluster still sends frames after 10 minutes")
}
