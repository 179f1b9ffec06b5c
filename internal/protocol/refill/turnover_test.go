package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// startNearlyFull returns 36 hosts with about 8 free addresses each.
func startNearlyFull(t *testing.T) *simulator.Cluster {
	cluster := refilltest.StartCluster(t, "10.32.0.0/21", 36)
	for _, host := range cluster.Hosts {
		require.Equal(t, 49, host.AllocateMany(49))
	}
	cluster.RunFor(time.Minute)
	return cluster
}

func TestTurnoverInANearlyFullSiteRarelyReusesAnAddressWithinTenSeconds(t *testing.T) {
	cluster := startNearlyFull(t)
	host, releasedAt, reuseCount := cluster.Hosts[0], map[block.Offset]time.Duration{}, 0
	const startCount = 100
	for range startCount {
		id := host.ListContainers()[0]
		allocation, _ := host.Node.Allocator.LookupID(id)
		require.NoError(t, host.Release(id).Wait().Err)
		releasedAt[allocation.Offset] = cluster.Now()
		cluster.RunFor(time.Second)
		call := host.AllocateNext().Wait()
		require.NoError(t, call.Err)
		if cluster.Now()-releasedAt[call.Result] < 10*time.Second {
			reuseCount++
		}
	}
	require.LessOrEqual(t, reuseCount, startCount/10)
}

func TestSteadyTurnoverCausesUnderOneReportPerHostAndSecond(t *testing.T) {
	cluster := startNearlyFull(t)
	countMessages := func() uint64 {
		counters := cluster.SumCounters()
		return counters["matchmaking.reports_sent"] + counters["matchmaking.totals_sent"]
	}
	const secondCount, startsPerSecond = 60, 5
	initialCount := countMessages()
	for range secondCount * startsPerSecond {
		releaser := cluster.Hosts[cluster.Random.IntN(len(cluster.Hosts))]
		releaser.Release(releaser.ListContainers()[0])
		cluster.Hosts[cluster.Random.IntN(len(cluster.Hosts))].AllocateNext()
		cluster.RunFor(time.Second / startsPerSecond)
	}
	require.Less(t, float64(countMessages()-initialCount)/float64(secondCount*len(cluster.Hosts)), 1.0)
}
