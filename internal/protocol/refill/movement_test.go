package refill_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/testing/simulator"
)

func TestIdleFleetSendsNoSupplyMessage(t *testing.T) {
	cluster := startCluster(t, "10.32.0.0/20", 5, 3, 1)
	requireQuiescence(t, cluster)
	for name := range cluster.SumCounters() {
		require.NotContains(t, name, "supply.")
	}
}

func TestSiteWithMostDemandReceivesFreeSpace(t *testing.T) {
	cluster := startCluster(t, "10.32.0.0/19", 9, 3)
	for _, host := range cluster.Hosts[9:] {
		require.Equal(t, 600, host.AllocateMany(600))
	}
	requireQuiescence(t, cluster)
	actualCounts := map[string]int{}
	for _, host := range cluster.Hosts {
		actualCounts[host.Config.Site] += countFree(host)
	}
	require.Greater(t, actualCounts["b"], 2800, "site b has a quarter of the hosts and all of the demand")
	require.Greater(t, actualCounts["a"], 1900)
	for _, host := range cluster.Hosts {
		sites := host.Node.Refill.ListSiteSpace()
		require.Len(t, sites, 2)
		for _, site := range sites {
			require.InEpsilon(t, actualCounts[site.Site], site.FreeCount, 0.17)
		}
	}
}

func TestRestartedHostContinuesItsHintVersions(t *testing.T) {
	cluster := startCluster(t, "10.32.0.0/22", 3)
	host := cluster.Hosts[1]
	for range 3 {
		require.Equal(t, 60, host.AllocateMany(60))
		cluster.RunFor(settleTime)
	}
	require.InDelta(t, 1021-180, cluster.Hosts[0].Node.Refill.ListSiteSpace()[0].FreeCount, 5)
	host.Reboot()
	host.ReleaseAll()
	cluster.RunFor(settleTime)
	require.InDelta(t, 1021, cluster.Hosts[0].Node.Refill.ListSiteSpace()[0].FreeCount, 5)
}

func TestRingShrinksOnlyAfterContainersEnd(t *testing.T) {
	cluster := startCluster(t, "10.32.0.0/20", 4, 3, 1)
	for offset := block.Offset(5); offset < 4090; offset += 10 {
		cluster.Hosts[cluster.Random.IntN(8)].Claim(offset)
	}
	requireQuiescence(t, cluster)
	state := cluster.Hosts[0].Node.Replica.Ring()
	require.Greater(t, state.CountRanges(), 650)
	for _, host := range cluster.Hosts {
		host.ReleaseAll()
	}
	cluster.RunFor(15 * time.Second)
	wholeBlock := block.NewSpan(0, cluster.Block.Size())
	settled := slices.Collect(state.Ranges(wholeBlock))
	requireQuiescence(t, cluster)
	require.Equal(t, settled, slices.Collect(state.Ranges(wholeBlock)), "the ring must be constant 15 s after the last release")
	require.LessOrEqual(t, state.CountRanges(), 3*len(cluster.Hosts))
	require.Empty(t, cluster.ExplainStrandedSpace())
}

// S20: adjacent hosts leave at once, and their space is usable without a takeover.
func TestS20ConcurrentDrainsLoseNoSpace(t *testing.T) {
	cluster := startCluster(t, "10.32.0.0/24", 4, 1)
	remaining, drainedCount := cluster.Hosts[4], 0
	for _, host := range cluster.Hosts[:4] {
		host.Node.Refill.Drain(func(err error) {
			require.NoError(t, err)
			drainedCount++
		})
	}
	cluster.RunFor(settleTime)
	require.Equal(t, 4, drainedCount)
	require.Equal(t, 256, remaining.Node.Allocator.Counts().Owned)

	cluster.Hosts[0].Node.Refill.CancelDrain()
	cluster.RunFor(settleTime)
	require.Positive(t, countFree(cluster.Hosts[0]))
}

// S20: a host that is cut off cannot leave, and keeps serving.
func TestS20IsolatedHostKeepsItsSpace(t *testing.T) {
	cluster := startCluster(t, "10.32.0.0/24", 4)
	host := cluster.Hosts[3]
	freeCount := countFree(host)
	cluster.Isolate(host)
	require.ErrorIs(t, host.Leave().Wait().Err, refill.ErrNoRecipient)
	require.Equal(t, freeCount, host.AllocateMany(freeCount))
	host.ReleaseAll()
	cluster.Heal()
	cluster.RunFor(settleTime)
	require.NoError(t, host.Leave().Wait().Err)
	cluster.RequireWithin(time.Minute, cluster.ExplainStrandedSpace)
	require.Len(t, cluster.FilterHosts((*simulator.Host).IsRunning), 3)
}

// S17: a released address keeps its reuse delay when it moves to another host.
func TestS17HandoverKeepsTheReuseDelay(t *testing.T) {
	for _, isLeaving := range []bool{false, true} {
		cluster := startCluster(t, "10.32.0.0/22", 4)
		releaser := cluster.Hosts[3]
		require.NoError(t, releaser.Claim(findLowestFree(cluster.Hosts[0])+5).Wait().Err)
		require.Equal(t, 20, releaser.AllocateMany(20))
		releaser.ReleaseAll()
		if isLeaving {
			require.NoError(t, releaser.Leave().Wait().Err)
		}
		countDelayed := func() (delayedCount int) {
			for _, host := range cluster.FilterHosts((*simulator.Host).IsRunning) {
				delayedCount += host.Node.Allocator.CopySpace().Delayed.Count()
			}
			return delayedCount
		}
		cluster.RunFor(2 * settleTime)
		require.Positive(t, cluster.SumCounters()["supply.fragments_returned"]+cluster.SumCounters()["supply.drains_completed"])
		require.Equal(t, 21, countDelayed(), "isLeaving=%t", isLeaving)
		cluster.RunFor(2 * settleTime)
		require.Zero(t, countDelayed())
	}
}
