package refill_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// runOnFullClusters runs test with several seeds, on a cluster whose addresses are all allocated, evenly.
func runOnFullClusters(t *testing.T, cidr string, siteSizes []int, test func(*testing.T, *simulator.Cluster, [][]*simulator.Host)) {
	for seed := range uint64(6) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: cidr}, siteSizes...)
			fillEvenly(t, cluster)
			test(t, cluster, sites)
		})
	}
}

func fillEvenly(t *testing.T, cluster *simulator.Cluster) {
	for index := range int(cluster.Block.Size()) - 3 {
		require.NoError(t, cluster.Hosts[index%len(cluster.Hosts)].AllocateNext().Wait().Err)
	}
	cluster.RunFor(refilltest.SettleTime)
}

func releaseContainers(host *simulator.Host, count int) {
	for _, id := range host.ListContainers()[:count] {
		host.Release(id).Wait()
	}
}

// releaseStaticAddresses frees addresses that only a query finds.
func releaseStaticAddresses(host *simulator.Host, count int) {
	for _, id := range host.ListContainers()[:count] {
		allocation, _ := host.Node.Allocator.LookupID(id)
		_, _ = host.Node.Allocator.Allocate(allocator.Request{ID: id, IsClaim: true, Offset: allocation.Offset, IsStatic: true}) // A holder's repeated claim cannot fail.
	}
	releaseContainers(host, count)
}

func TestHostWithAHungDiskLeavesItsPeersTheirSpace(t *testing.T) {
	runOnFullClusters(t, "10.32.0.0/22", []int{5}, func(t *testing.T, cluster *simulator.Cluster, _ [][]*simulator.Host) {
		for _, host := range cluster.Hosts {
			releaseContainers(host, 40)
		}
		cluster.RunFor(time.Minute)
		cluster.Hosts[4].HangDisk()
		require.Zero(t, cluster.Hosts[4].AllocateMany(200))
		cluster.RunFor(refilltest.SettleTime)
		require.Equal(t, 100, cluster.Hosts[0].AllocateMany(100))
	})
}

func TestSiteWithoutAQuorumTakesNoSpaceAheadOfDemand(t *testing.T) {
	runOnFullClusters(t, "10.32.0.0/21", []int{12, 3}, func(t *testing.T, cluster *simulator.Cluster, sites [][]*simulator.Host) {
		// The matchmakers have handled the most orders, and must survive.
		slices.SortStableFunc(sites[0], func(left, right *simulator.Host) int {
			return int(left.Counters["refill.orders_forwarded"]) - int(right.Counters["refill.orders_forwarded"])
		})
		for _, host := range sites[0][:6] {
			host.Crash()
		}
		cluster.RunFor(5 * time.Second)
		for _, host := range sites[1] {
			releaseContainers(host, 100)
		}
		cluster.RunFor(time.Minute)
		// Each of the six survivors keeps a reserve of under ten addresses.
		require.Equal(t, 240, sites[1][0].AllocateMany(240))
	})
}

func TestQueriesOfAnotherSiteSuppressNoSearch(t *testing.T) {
	runOnFullClusters(t, "10.32.0.0/24", []int{12, 3}, func(t *testing.T, cluster *simulator.Cluster, sites [][]*simulator.Host) {
		for _, host := range sites[0][:6] {
			host.Crash()
		}
		for index := range 200 {
			cluster.AfterFunc(time.Duration(index)*500*time.Millisecond, func() { sites[1][0].AllocateNext() })
		}
		releaseStaticAddresses(sites[0][6], 10)
		cluster.RunFor(time.Minute)
		for _, host := range sites[0][7:] {
			require.NoError(t, host.AllocateNext().Wait().Err)
		}
	})
}

func TestSeveralHostsShareTheOffersOfOneQuery(t *testing.T) {
	runOnFullClusters(t, "10.32.0.0/24", []int{44}, func(t *testing.T, cluster *simulator.Cluster, _ [][]*simulator.Host) {
		for _, donor := range cluster.Hosts[4:] {
			releaseStaticAddresses(donor, 1)
		}
		cluster.RunFor(refilltest.SettleTime)
		var calls []*simulator.Call[block.Offset]
		for _, host := range cluster.Hosts[:4] {
			for range 8 {
				calls = append(calls, host.AllocateNext())
			}
			cluster.RunFor(30 * time.Millisecond)
		}
		for _, call := range calls {
			require.NoError(t, call.Wait().Err)
		}
	})
}

func TestWaitingStartGetsAnAddressThatABusyDonorWithholds(t *testing.T) {
	runOnFullClusters(t, "10.32.0.0/24", []int{3}, func(t *testing.T, cluster *simulator.Cluster, _ [][]*simulator.Host) {
		donor := cluster.Hosts[0]
		replaced := donor.ListContainers()[4]
		idle := donor.ListContainers()[:4]
		for index := range 1500 {
			cluster.AfterFunc(time.Duration(index)*10*time.Millisecond, func() {
				donor.Release(replaced).HandleReply = func() { donor.Allocate(replaced) }
			})
		}
		cluster.RunFor(refill.RequestTimeout)
		for _, id := range idle {
			donor.Release(id)
		}
		cluster.RunFor(5 * time.Second)
		for range 3 {
			require.NoError(t, cluster.Hosts[1].AllocateNext().Wait().Err)
		}
	})
}

func TestBurstOnSlowDisksWaitsForOneForcedSync(t *testing.T) {
	runOnFullClusters(t, "10.32.0.0/23", []int{4}, func(t *testing.T, cluster *simulator.Cluster, _ [][]*simulator.Host) {
		require.Zero(t, startBurstOnSlowDisks(cluster, 300*time.Millisecond))
	})
}

func TestBurstWaitsForASlowExportInsteadOfTakingAPeersPinnedAddress(t *testing.T) {
	runOnFullClusters(t, "10.32.0.0/24", []int{3, 3}, func(t *testing.T, cluster *simulator.Cluster, sites [][]*simulator.Host) {
		releaseStaticAddresses(sites[0][1], 10)
		releaseContainers(sites[1][0], 40)
		cluster.RunFor(refilltest.SettleTime)
		for _, host := range sites[1] {
			host.Disk.SyncLatency = 120 * time.Millisecond
		}
		require.Equal(t, 28, sites[0][0].AllocateMany(28))
		require.Equal(t, 10, sites[0][1].Node.Allocator.Counts().Pinned)
	})
}

func TestFirstBurstAfterDisksBecomeVerySlowIsServed(t *testing.T) {
	runOnFullClusters(t, "10.32.0.0/23", []int{4}, func(t *testing.T, cluster *simulator.Cluster, _ [][]*simulator.Host) {
		var violation error
		if count := startBurstOnSlowDisks(cluster, 550*time.Millisecond); count > 0 {
			violation = fmt.Errorf("%d starts were refused beside free addresses", count)
		}
		knownbug.ExpectFailure(t, "N178", violation, "starts were refused beside free addresses")
	})
}

// startBurstOnSlowDisks returns the number of refused starts.
func startBurstOnSlowDisks(cluster *simulator.Cluster, syncLatency time.Duration) int {
	for _, host := range cluster.Hosts[1:] {
		releaseContainers(host, 60)
	}
	cluster.RunFor(refilltest.SettleTime)
	for _, host := range cluster.Hosts {
		host.Disk.SyncLatency = syncLatency
	}
	return 80 - cluster.Hosts[0].AllocateMany(80)
}

func TestBurstBeyondTheSitesSpaceIsServedInTime(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/22", 2, 4)
	startedAt := cluster.Now()
	require.Equal(t, 500, cluster.Hosts[0].AllocateMany(500))
	var violation error
	if latency := cluster.Now() - startedAt; latency > 10*time.Millisecond {
		violation = fmt.Errorf("the slowest start took %s", latency)
	}
	knownbug.ExpectFailure(t, "K34", violation, "the slowest start took")
}

func TestReleasedPinnedAddressIsFoundWithoutAFlood(t *testing.T) {
	runOnFullClusters(t, "10.32.0.0/24", []int{3, 3}, func(t *testing.T, cluster *simulator.Cluster, sites [][]*simulator.Host) {
		cluster.RunFor(time.Minute)
		// The set-up may have searched for the last free addresses.
		floodCount := cluster.SumCounters()["refill.queries_flooded"]
		releaseStaticAddresses(sites[1][0], 2)
		require.Equal(t, 2, sites[0][0].AllocateMany(2))
		require.Equal(t, floodCount, cluster.SumCounters()["refill.queries_flooded"])
	})
}
