package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// fillSlowly allocates on host until it has freeCount free addresses.
func fillSlowly(t *testing.T, cluster *simulator.Cluster, host *simulator.Host, freeCount int) {
	for range refilltest.CountFree(host) - freeCount {
		require.NoError(t, host.AllocateNext().Wait().Err)
		cluster.RunFor(100 * time.Millisecond)
	}
	cluster.RunFor(refilltest.SettleTime)
	require.Equal(t, freeCount, refilltest.CountFree(host))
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
