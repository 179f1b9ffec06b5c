package refill_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/refill/handover"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestIdleFleetMovesNoSpace(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/20", 5, 3, 1)
	refilltest.RequireQuiescence(t, cluster)
	for name, count := range cluster.SumCounters() {
		require.False(t, strings.HasPrefix(name, "refill.") && count > 0, name)
	}
}

func TestSiteWithMostDemandReceivesFreeSpace(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/19", 9, 3)
	for _, host := range cluster.Hosts[9:] {
		require.Equal(t, 600, host.AllocateMany(600))
	}
	refilltest.RequireQuiescence(t, cluster)
	actualCounts := map[string]int{}
	for _, host := range cluster.Hosts {
		actualCounts[host.Config.Site] += refilltest.CountFree(host)
	}
	require.Greater(t, actualCounts["b"], 2800, "site b has a quarter of the hosts and all of the demand")
	require.Greater(t, actualCounts["a"], 1900)
	for _, host := range cluster.Hosts {
		for _, member := range []*simulator.Host{cluster.Hosts[0], cluster.Hosts[9]} {
			require.InEpsilon(t, actualCounts[member.Config.Site], host.Node.Refill.EstimateFreeCount(member.ID().Domain), 0.17)
		}
	}
}

func TestRestartedHostIsCountedAgain(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/22", 3)
	host := cluster.Hosts[1]
	for range 3 {
		require.Equal(t, 60, host.AllocateMany(60))
		cluster.RunFor(refilltest.SettleTime)
	}
	require.InDelta(t, 1021-180, cluster.Hosts[0].Node.Refill.EstimateFreeCount(host.ID().Domain), 5)
	host.Reboot()
	host.ReleaseAll()
	cluster.RunFor(refilltest.SettleTime)
	require.InDelta(t, 1021, cluster.Hosts[0].Node.Refill.EstimateFreeCount(host.ID().Domain), 5)
}

// shrinkFragmentedRing fragments the ring of 8 hosts, releases every address, and measures the ring at rest.
func shrinkFragmentedRing(t *testing.T, seed uint64) (rangeCount, cidrCount int) {
	t.Logf("seed %d", seed)
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/20"}, 4, 3, 1)
	// The round of returns that follows the founding must not fall among the claims.
	cluster.RunFor(refilltest.SettleTime)
	for offset := block.Offset(5); offset < 4090; offset += 10 {
		cluster.Hosts[cluster.Random.IntN(8)].Import(offset)
	}
	cluster.RunFor(2 * time.Second)
	state := cluster.Hosts[0].Node.Replica.Ring()
	require.Greater(t, state.CountRanges(), 650)
	for _, host := range cluster.Hosts {
		host.ReleaseAll()
	}
	refilltest.RequireQuiescence(t, cluster)
	for _, host := range cluster.Hosts {
		requireNoReturnableRange(t, cluster, host)
		cidrCount += len(host.Node.Allocator.CopySpace().Owned.ListAligned())
	}
	require.Empty(t, cluster.ExplainStrandedSpace())
	return state.CountRanges(), cidrCount
}

func TestIdleRingShrinksAndComesToRest(t *testing.T) {
	const seedCount, maxRangeCount, maxCIDRCount = 10, 3 * 8, 5 * 8
	t.Parallel()
	for seed := uint64(1); seed <= seedCount; seed++ {
		rangeCount, cidrCount := shrinkFragmentedRing(t, seed)
		require.LessOrEqual(t, rangeCount, maxRangeCount)
		require.LessOrEqual(t, cidrCount, maxCIDRCount)
	}
}

// Two sites swap every other /26. Each of those exceeds what a site may return to another.
func TestIdleRingShrinksAfterSitesHaveSwappedLargeRanges(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/22", 1, 1)
	for offset := block.Offset(64); offset < 960; offset++ {
		require.NoError(t, cluster.Hosts[offset/64%2].Import(offset).Wait().Err)
	}
	for _, host := range cluster.Hosts {
		host.ReleaseAll()
	}
	refilltest.RequireQuiescence(t, cluster)
	var violation error
	if count := cluster.Hosts[0].Node.Replica.Ring().CountRanges(); count > 3*len(cluster.Hosts) {
		violation = fmt.Errorf("2 hosts have %d ranges, expected at most 6", count)
	}
	knownbug.ExpectFailure(t, "K29", violation, "expected at most 6")
}

func computeMeanFree(hosts []*simulator.Host) (mean float64) {
	for _, host := range hosts {
		mean += float64(refilltest.CountFree(host)) / float64(len(hosts))
	}
	return mean
}

// requireNoReturnableRange checks a host of an empty block. A range that it can spare must
// border only on other sites, and exceed its share of its site's surplus.
func requireNoReturnableRange(t *testing.T, cluster *simulator.Cluster, host *simulator.Host) {
	const retainedCount = 120
	site := cluster.FilterHosts(func(other *simulator.Host) bool { return other.ID().Domain == host.ID().Domain })
	// The totals count each host twice, except the only host of site c.
	reporters := slices.Concat(cluster.Hosts, cluster.Hosts[:len(cluster.Hosts)-1])
	surplus, freeCount := computeMeanFree(site)-0.9*computeMeanFree(reporters), refilltest.CountFree(host)
	for span := range host.Node.Allocator.CopySpace().Owned.Spans() {
		if span.Count() > min(freeCount/2, freeCount-retainedCount) {
			continue
		}
		require.Greater(t, float64(span.Count()), surplus, "%s could export %v", host, span)
		for _, other := range site {
			owned := other.Node.Allocator.CopySpace().Owned
			require.False(t, owned.Contains(span.First-1) || owned.Contains(span.End), "%s could return %v to %s", host, span, other)
		}
	}
}

// Adjacent hosts leave at once, and their space is usable without a takeover.
func TestConcurrentDrainsLoseNoSpace(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 4, 1)
	remaining, drainedCount := cluster.Hosts[4], 0
	for _, host := range cluster.Hosts[:4] {
		host.Node.Refill.Drain(func(err error) {
			require.NoError(t, err)
			drainedCount++
		})
	}
	cluster.RunFor(refilltest.SettleTime)
	require.Equal(t, 4, drainedCount)
	require.Equal(t, 256, remaining.Node.Allocator.Counts().Owned)

	cluster.Hosts[0].Node.Refill.CancelDrain()
	cluster.RunFor(refilltest.SettleTime)
	require.Positive(t, refilltest.CountFree(cluster.Hosts[0]))
}

// A host that is cut off cannot leave, and keeps serving.
func TestIsolatedHostKeepsItsSpace(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 4)
	host := cluster.Hosts[3]
	freeCount := refilltest.CountFree(host)
	cluster.Isolate(host)
	require.ErrorContains(t, host.Leave().Wait().Err, "no quorum")
	cluster.Heal()
	cluster.RunFor(refilltest.SettleTime)
	// The drain begins once the host is no recent voter.
	call, id := host.Leave(), host.ID()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return !host.Node.Replica.Epoch(id.Domain).IsRecentVoter(id.Node) }))
	cluster.Isolate(host)
	require.ErrorIs(t, call.Wait().Err, handover.ErrNoRecipient)
	require.Equal(t, freeCount, host.AllocateMany(freeCount))
	host.ReleaseAll()
	cluster.Heal()
	cluster.RunFor(refilltest.SettleTime)
	require.NoError(t, host.Leave().Wait().Err)
	cluster.RequireWithin(time.Minute, cluster.ExplainStrandedSpace)
	require.Len(t, cluster.FilterHosts((*simulator.Host).IsRunning), 3)
}

func TestLeaveKeepsTheRemainingReuseDelay(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/22", 4)
	releaser := cluster.Hosts[3]
	require.Equal(t, 20, releaser.AllocateMany(20))
	releaser.ReleaseAll()
	cluster.RunFor(refilltest.SettleTime)
	require.NoError(t, releaser.Leave().Wait().Err)
	countDelayed := func() (delayedCount int) {
		for _, host := range cluster.FilterHosts((*simulator.Host).IsRunning) {
			delayedCount += host.Node.Allocator.CopySpace().Delayed.Count()
		}
		return delayedCount
	}
	cluster.RunFor(15 * time.Second)
	require.Equal(t, 20, countDelayed())
	cluster.RunFor(8 * time.Second)
	require.Zero(t, countDelayed())
}

// scatterClaims makes random hosts claim every tenth address of owners, and release them.
func scatterClaims(cluster *simulator.Cluster, claimants, owners []*simulator.Host) {
	for _, owner := range owners {
		for index, offset := range owner.Node.Allocator.CopySpace().Ready.ToArray() {
			if index%10 == 5 {
				claimants[cluster.Random.IntN(len(claimants))].Import(offset)
			}
		}
	}
	cluster.RunFor(2 * time.Second)
	for _, host := range claimants {
		host.ReleaseAll()
	}
}

func TestReturnsNeedNoDial(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/19", 30)
	scatterClaims(cluster, cluster.Hosts, cluster.Hosts)
	cluster.RunFor(node.DefaultReuseDelay - time.Second)
	coordinator := cluster.FindHost(cluster.Hosts[0].Node.Replica.Epochs()[0].Voters[0].Node)
	initialCount, initialCoordinatorCount := cluster.Network.Sent.Dials, coordinator.Machine.Sent.Dials
	refilltest.RequireQuiescence(t, cluster)
	require.Greater(t, cluster.SumCounters()["refill.fragments_returned"], uint64(700))
	coordinatorCount := coordinator.Machine.Sent.Dials - initialCoordinatorCount
	require.Less(t, int(coordinatorCount), len(cluster.Hosts), "the coordinator of the rounds may dial each other host once")
	require.Less(t, int(cluster.Network.Sent.Dials-initialCount-coordinatorCount), len(cluster.Hosts))
}

func TestNoFragmentIsReturnedAcrossACut(t *testing.T) {
	for name, siteSizes := range map[string][]int{"between sites": {3, 7}, "through a site": {10}} {
		t.Run(name, func(t *testing.T) {
			cluster := refilltest.StartCluster(t, "10.32.0.0/20", siteSizes...)
			scatterClaims(cluster, cluster.Hosts[:3], cluster.Hosts[3:])
			cluster.Isolate(cluster.Hosts[:3]...)
			sumFree := func() (freeCount int) {
				for _, host := range cluster.Hosts[:3] {
					freeCount += refilltest.CountFree(host)
				}
				return freeCount
			}
			cluster.RunFor(refilltest.SettleTime)
			expected := sumFree()
			cluster.RunFor(3 * time.Minute)
			require.Equal(t, expected, sumFree())
			cluster.Heal()
			cluster.RunFor(3 * time.Minute)
			require.LessOrEqual(t, cluster.Hosts[0].Node.Replica.Ring().CountRanges(), 10*len(cluster.Hosts))
		})
	}
}
