package refill_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// startWithDepots returns a cluster of two hubs and twelve depots, none of which reaches another.
func startWithDepots(t *testing.T) (cluster *simulator.Cluster, hubHosts []*simulator.Host, depots [][]*simulator.Host) {
	cluster = refilltest.NewCluster(t, "10.32.0.0/21", 16, 14)
	hubHosts = slices.Clone(cluster.Hosts)
	for index := range 12 {
		depots = append(depots, cluster.AddHosts(fmt.Sprint("depot", index), 1+index%4))
	}
	cluster.Bootstrap()
	for index, depot := range depots[1:] {
		others := slices.Concat(depots[:index+1]...)
		cluster.CutOneWay(depot, others)
		cluster.CutOneWay(others, depot)
	}
	cluster.RunFor(3 * refilltest.SettleTime)
	return cluster, hubHosts, depots
}

func TestHostOfAHubOrADepotAllocatesTheWholeBlockWithoutAFlood(t *testing.T) {
	for _, name := range []string{"hub", "depot"} {
		t.Run(name, func(t *testing.T) {
			cluster, hubHosts, depots := startWithDepots(t)
			host := map[string]*simulator.Host{"hub": hubHosts[3], "depot": depots[3][1]}[name]
			allocateRemainder(t, cluster, host, 16)
			require.Zero(t, cluster.SumCounters()["refill.queries_flooded"])
		})
	}
}

func TestDepotGetsItsShareBeforeItIsCutOff(t *testing.T) {
	cluster, _, depots := startWithDepots(t)
	depot := depots[3]
	for _, host := range depot {
		require.Equal(t, 40, host.AllocateMany(40))
	}
	cluster.RunFor(3 * refilltest.SettleTime)
	cluster.Isolate(depot...)
	// The fleet has 31 free addresses per host, and the depot all of the demand.
	require.Equal(t, 4*31, depot[0].AllocateMany(4*31))
}

func TestBurstInAHubLeavesTheDepotsTheirSpace(t *testing.T) {
	_, hubHosts, depots := startWithDepots(t)
	require.Equal(t, 600, hubHosts[0].AllocateMany(600))
	for _, depot := range depots {
		require.Greater(t, computeMeanFree(depot), 10.0, "%s", depot)
	}
}

// A site of 1,200 hosts has 32 roots and 5 leaves.
func TestHostOfASiteWithLeavesAllocatesTheWholeBlockWithoutAFlood(t *testing.T) {
	t.Parallel()
	cluster := simulator.NewForTest(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/20", IsLarge: true})
	cluster.AddHosts("a", 1200)
	cluster.Bootstrap()
	cluster.RunFor(2 * refilltest.SettleTime)
	host := cluster.Hosts[0]
	require.InEpsilon(t, cluster.CountUnusedAddresses(), host.Node.Refill.EstimateFreeCount(host.ID().Domain), 0.02)
	for _, member := range cluster.Hosts[:40] {
		require.Equal(t, 90, member.AllocateMany(90))
	}
	allocateRemainder(t, cluster, host, 16)
	cluster.RunFor(time.Second)
	require.Zero(t, cluster.SumCounters()["refill.queries_flooded"])
}

func TestEveryHostKnowsTheSumOfTheDepotsFreeAddresses(t *testing.T) {
	cluster, _, depots := startWithDepots(t)
	depotHosts := slices.Concat(depots...)
	require.Equal(t, 20, depotHosts[0].AllocateMany(20))
	cluster.RunFor(3 * refilltest.SettleTime)
	for _, host := range cluster.Hosts {
		actual := 0
		for _, count := range host.Node.Refill.EstimateSpokeFreeCounts() {
			actual += count
		}
		require.InEpsilon(t, computeMeanFree(depotHosts)*float64(len(depotHosts)), actual, 0.05, "%s", host)
	}
}

const depotStartCount = 2000

// fillJoinedDepots joins depots with most of the hosts to a fleet whose hubs own the whole block, and allocates half of it.
func fillJoinedDepots(t *testing.T) *simulator.Cluster {
	const depotCount = 50
	cluster := simulator.NewForTest(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/20", IsLarge: true})
	for _, site := range []string{"a", "b", "c"} {
		cluster.AddHosts(site, 3)
	}
	cluster.Bootstrap()
	var depots []*simulator.Host
	for index := range depotCount {
		site := fmt.Sprint("depot", index)
		cluster.Network.AddDepot(site, 512)
		depots = append(depots, cluster.AddHost(site))
	}
	cluster.RunFor(2 * refilltest.SettleTime)
	for range depotStartCount {
		depots[min(cluster.Random.IntN(depotCount), cluster.Random.IntN(depotCount))].AllocateNext()
		cluster.RunFor(5 * time.Millisecond)
	}
	return cluster
}

func TestHubsCollectTheSurplusOfDepotsAheadOfDemand(t *testing.T) {
	t.Parallel()
	cluster := fillJoinedDepots(t)
	require.Less(t, int(cluster.SumCounters()["refill.requests_waited"]), depotStartCount/100)
	refilltest.RequireQuiescence(t, cluster)
}

// The hubs have no allocations, and every depot has the same count, so no depot has a reason to take from another.
func TestRebalancingEndsWithoutDemand(t *testing.T) {
	t.Parallel()
	const depotCount, allocationCount = 10, 80
	cluster := refilltest.NewCluster(t, "10.32.0.0/22", 3, 3, 3)
	var depots []*simulator.Host
	for index := range depotCount {
		depots = append(depots, cluster.AddHost(fmt.Sprint("depot", index)))
	}
	cluster.Bootstrap()
	cluster.RunFor(2 * refilltest.SettleTime)
	for _, depot := range depots {
		require.Equal(t, allocationCount, depot.AllocateMany(allocationCount))
	}
	period := cluster.BeginIdlePeriod()
	cluster.RunFor(time.Minute)
	grantCount := cluster.SumCounters()["refill.grants_sent"]
	require.True(t, period.WaitForRest(time.Minute))
	require.Equal(t, grantCount, cluster.SumCounters()["refill.grants_sent"], "addresses change their owner after the first idle minute")
}

// N648. The hub's matchmakers answer, but no export of the hub can complete.
func TestSpokeGetsAnotherSpokesAddressesWhileTheirHubLacksAQuorum(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, 8, "10.32.0.0/22", []int{9, 3, 3}, func(t *testing.T, cluster *simulator.Cluster) {
		cluster.RunFor(refilltest.SettleTime)
		for _, voter := range cluster.Hosts[:5] {
			voter.CutPower()
		}
		cluster.RunFor(2 * refilltest.SettleTime)
		spoke := cluster.Hosts[12:]
		for range int(3*computeMeanFree(spoke)) + 100 {
			require.NoError(t, spoke[0].AllocateNext().Wait().Err)
			cluster.RunFor(10 * time.Millisecond)
		}
	})
}
