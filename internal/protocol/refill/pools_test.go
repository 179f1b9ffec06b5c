package refill_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/testing/simulator"
)

const (
	poolName = "payments"
	poolCIDR = "10.32.8.0/24"
	poolSize = 256
)

// newPoolCluster returns three sites of hostsPerSite hosts with the pool poolName, which is for site if that is not empty.
func newPoolCluster(t *testing.T, hostsPerSite int, site string) *simulator.Cluster {
	cluster := simulator.New(simulator.Options{Seed: 1, CIDR: "10.32.0.0/18"})
	for _, name := range []string{"a", "b", "c"} {
		for range hostsPerSite {
			cluster.AddHost(name)
		}
	}
	cluster.Bootstrap()
	cluster.RunFor(5 * time.Second)
	require.NoError(t, cluster.Hosts[0].AddPool(poolName, poolCIDR, site).Wait().Err)
	return cluster
}

func countPoolFreeBySite(cluster *simulator.Cluster) map[string]int {
	counts := map[string]int{}
	for _, host := range cluster.Hosts {
		counts[host.Config.Site] += host.Node.Allocator.ViewPool(poolName).Counts().Free
	}
	return counts
}

func TestEachSiteAllocatesItsShareOfAPoolInASplit(t *testing.T) {
	cluster := newPoolCluster(t, 12, "")
	shares := countPoolFreeBySite(cluster)
	cluster.IsolateSite("a")
	cluster.IsolateSite("b")
	cluster.RunFor(5 * time.Second)
	for index, site := range []string{"a", "b", "c"} {
		require.GreaterOrEqual(t, shares[site], poolSize/3*3/4, "%v", shares)
		require.Equal(t, shares[site], cluster.Hosts[12*index+5].AllocateManyFrom(poolName, shares[site]), "site %s", site)
	}
}

func TestOneHostAllocatesAllOfAPoolAndIsThenRefused(t *testing.T) {
	for _, hostsPerSite := range []int{1, 2, 12, 80} {
		t.Run(fmt.Sprint(hostsPerSite, " hosts per site"), func(t *testing.T) {
			cluster := newPoolCluster(t, hostsPerSite, "")
			for _, host := range cluster.Hosts[:min(20, len(cluster.Hosts))] {
				require.NoError(t, host.AllocateFrom(poolName).Wait().Err)
			}
			cluster.RunFor(3 * time.Second)
			host := cluster.Hosts[len(cluster.Hosts)-1]
			cluster.RequireFullPool(host, poolName)
			cluster.RunFor(15 * time.Second)
			floodCount := cluster.SumCounters()["refill.queries_flooded"]
			refused := host.AllocateFrom(poolName).Wait()
			require.ErrorIs(t, refused.Err, allocator.ErrNoSpace)
			require.ErrorContains(t, refused.Err, `pool "payments"`)
			require.Less(t, refused.Latency, 2*time.Second)
			require.LessOrEqual(t, cluster.SumCounters()["refill.queries_flooded"], floodCount+1)
			require.NoError(t, host.AllocateNext().Wait().Err)
		})
	}
}

func TestHostThatUsesAPoolAllocatesFromItWhenCutOff(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		cluster := newPoolCluster(t, 12, "")
		for _, host := range cluster.Hosts[:12] {
			require.NoError(t, host.AllocateFrom(poolName).Wait().Err)
			if restarts {
				host.Crash()
				host.Start()
			}
			cluster.RunFor(time.Second)
		}
		cluster.RunFor(time.Minute)
		for _, host := range cluster.Hosts[:12] {
			cluster.Isolate(host)
			call := host.AllocateFrom(poolName).Wait()
			require.NoError(t, call.Err, "%s", host)
			require.Less(t, call.Latency, 10*time.Millisecond)
		}
	}
}

func TestPoolOfASiteMovesThereAndRefusesOtherSites(t *testing.T) {
	for _, site := range []string{"a", "b", "c"} {
		cluster := newPoolCluster(t, 4, site)
		require.Equal(t, poolSize, countPoolFreeBySite(cluster)[site])
		for _, host := range cluster.Hosts {
			if err := host.AllocateFrom(poolName).Wait().Err; host.Config.Site == site {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, allocator.ErrPoolRefused)
			}
		}
	}
}

func TestOrdinaryRequestsGetEveryAddressOutsideThePool(t *testing.T) {
	cluster := simulator.New(simulator.Options{Seed: 1, CIDR: "10.32.0.0/23"})
	for range 9 {
		cluster.AddHost("a")
	}
	cluster.Bootstrap()
	require.NoError(t, cluster.Hosts[0].AddPool(poolName, "10.32.1.0/25", "").Wait().Err)
	require.Equal(t, 512-128-3, cluster.CountUnusedAddresses())
	cluster.RequireFullAllocation(cluster.Hosts[4])
	require.ErrorIs(t, cluster.Hosts[4].AllocateNext().Wait().Err, allocator.ErrNoSpace)
	cluster.RequireFullPool(cluster.Hosts[4], poolName)
}

func TestHostOutsideAPoolHasNoMarketOfIt(t *testing.T) {
	cluster := newPoolCluster(t, 40, "")
	user := cluster.Hosts[7]
	require.Equal(t, 100, user.AllocateManyFrom(poolName, 100))
	cluster.RunFor(time.Minute)
	marketCount := 0
	for _, host := range cluster.Hosts {
		if _, hasMarket := host.Node.Refill.EstimatePoolFreeCount(poolName); hasMarket {
			marketCount++
		}
	}
	// These are the user, and three matchmakers in each site.
	require.LessOrEqual(t, marketCount, 1+3*3)
	estimate, _ := user.Node.Refill.EstimatePoolFreeCount(poolName)
	require.Equal(t, poolSize-100, estimate)

	user.ReleaseAll()
	cluster.RunFor(5 * time.Second)
	require.NoError(t, user.RemovePool(poolName).Wait().Err)
	cluster.RunFor(5 * time.Second)
	for _, host := range cluster.Hosts {
		_, hasMarket := host.Node.Refill.EstimatePoolFreeCount(poolName)
		require.False(t, hasMarket, "%s", host)
	}
	span, _ := user.Node.Replica.Plan().ToSpan(netip.MustParsePrefix(poolCIDR))
	require.NoError(t, user.AllocateIn(block.NewSpan(span.First, span.First+1)).Wait().Err)
}

func TestHubAndDepotEachAllocateAllOfAPool(t *testing.T) {
	for _, userSite := range []string{"hub-0", "depot-7"} {
		t.Run(userSite, func(t *testing.T) {
			cluster := simulator.NewForTest(t, simulator.Options{CIDR: "10.32.0.0/18"})
			hostsBySite := map[string][]*simulator.Host{}
			for index := range 3 {
				hostsBySite[fmt.Sprint("hub-", index)] = cluster.AddHosts(fmt.Sprint("hub-", index), 12)
			}
			for index := range 16 {
				hostsBySite[fmt.Sprint("depot-", index)] = cluster.AddHosts(fmt.Sprint("depot-", index), 1+index%3)
			}
			cluster.Bootstrap()
			cluster.RunFor(10 * time.Second)
			require.NoError(t, cluster.Hosts[0].AddPool(poolName, poolCIDR, "").Wait().Err)
			cluster.RunFor(30 * time.Second)
			shares := countPoolFreeBySite(cluster)
			t.Log(shares)
			cluster.RunFor(time.Minute)
			orderCount := cluster.SumCounters()["refill.rebalancing_orders_sent"]
			cluster.RunFor(time.Minute)
			require.Equal(t, orderCount, cluster.SumCounters()["refill.rebalancing_orders_sent"], "the shares do not settle")
			for site, hosts := range hostsBySite {
				require.GreaterOrEqual(t, shares[site], poolSize*len(hosts)/len(cluster.Hosts)/2, "%s in %v", site, shares)
			}
			for index := range poolSize {
				require.NoError(t, hostsBySite[userSite][0].AllocateFrom(poolName).Wait().Err, "allocation %d", index)
			}
		})
	}
}

func TestFirstStartInAPoolSurvivesTheLossOfItsMatchmakers(t *testing.T) {
	for _, hostsPerSite := range []int{12, 80} {
		t.Run(fmt.Sprint(hostsPerSite, " hosts per site"), func(t *testing.T) {
			cluster := newPoolCluster(t, hostsPerSite, "")
			cluster.RunFor(10 * time.Second)
			// In site c, only the matchmakers have a market so far.
			var matchmakers, others []*simulator.Host
			for _, host := range cluster.Hosts[2*hostsPerSite:] {
				if _, hasMarket := host.Node.Refill.EstimatePoolFreeCount(poolName); hasMarket {
					matchmakers = append(matchmakers, host)
				} else {
					others = append(others, host)
				}
			}
			require.Len(t, matchmakers, 3)
			for index, lost := range matchmakers {
				cluster.Isolate(lost)
				require.NoError(t, others[index].AllocateFrom(poolName).Wait().Err, "without %d matchmakers", index+1)
			}
		})
	}
}

func TestSharesOfATinyPoolSettle(t *testing.T) {
	for seed := range uint64(40) {
		cluster := simulator.New(simulator.Options{Seed: seed, CIDR: "10.32.0.0/24"})
		for index, site := range []string{"a", "b", "c"}[:2+seed%2] {
			cluster.AddHosts(site, 1+(int(seed)/2+3*index)%5)
		}
		cluster.Bootstrap()
		cidr, state := fmt.Sprintf("10.32.0.%d/%d", 64*(1+seed%3), 28+seed/20), cluster.Hosts[0].Node.Replica
		span, _ := state.Plan().ToSpan(netip.MustParsePrefix(cidr))
		// The default pool has exports too, so this counts only the moves of the pool's addresses between sites.
		domains, moveCount := map[block.Offset]hostid.Domain{}, 0
		addition := cluster.Hosts[0].AddPool(poolName, cidr, "")
		cluster.RunUntil(100*time.Second, func() bool {
			for record := range state.Ring().Ranges(span) {
				for part, index := record.Intersect(span), 0; index < part.Count(); index++ {
					offset := part.First + block.Offset(index)
					if previous, isKnown := domains[offset]; isKnown && previous != record.Owner.Domain {
						moveCount++
					}
					domains[offset] = record.Owner.Domain
				}
			}
			return false
		})
		require.NoError(t, addition.Wait().Err)
		counters := cluster.SumCounters()
		require.Less(t, moveCount, 16, "seed %d", seed)
		cluster.RunFor(5 * time.Minute)
		require.Equal(t, counters["refill.exports_sent"], cluster.SumCounters()["refill.exports_sent"], "seed %d", seed)
	}
}

func countPoolOwners(cluster *simulator.Cluster) int {
	return len(cluster.FilterHosts(func(host *simulator.Host) bool {
		return host.Node.Allocator.ViewPool(poolName).Counts().Owned > 0
	}))
}

func TestHostsThatHaveStoppedUsingAPoolReturnItsFragments(t *testing.T) {
	cluster := newPoolCluster(t, 12, "")
	for _, host := range cluster.Hosts {
		require.Equal(t, 3, host.AllocateManyFrom(poolName, 3))
	}
	for _, host := range cluster.Hosts {
		host.ReleaseAll()
	}
	cluster.RunFor(50 * time.Minute)
	require.Equal(t, len(cluster.Hosts), countPoolOwners(cluster))
	cluster.RunFor(15 * time.Minute)
	require.LessOrEqual(t, countPoolOwners(cluster), 3*3)
	require.True(t, cluster.WaitForQuiescence(time.Minute))
	cluster.RequireFullPool(cluster.Hosts[5], poolName)
}

func TestEachMatchmakerHasAStockOfANewPool(t *testing.T) {
	cluster := newPoolCluster(t, 12, "")
	cluster.RunFor(10 * time.Second)
	require.Len(t, cluster.FilterHosts(func(host *simulator.Host) bool {
		return host.Node.Allocator.ViewPool(poolName).Counts().Free >= poolSize/(3*3)/2
	}), 3*3)
}

func TestRestartKeepsTheReserveOfAPoolWithoutAnAllocation(t *testing.T) {
	cluster := newPoolCluster(t, 12, "")
	for _, host := range cluster.Hosts[:12] {
		require.NoError(t, host.AllocateFrom(poolName).Wait().Err)
		cluster.RunFor(time.Second)
		host.ReleaseAll()
		cluster.RunFor(time.Second)
		host.Crash()
		host.Start()
	}
	cluster.RunFor(time.Minute)
	for _, host := range cluster.Hosts[:12] {
		cluster.Isolate(host)
		require.NoError(t, host.AllocateFrom(poolName).Wait().Err, "%s", host)
	}
}
