package refill_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// releaseUnreported frees one address on donor, and drops the reports of that change.
func releaseUnreported(cluster *simulator.Cluster, donor *simulator.Host) {
	cluster.RunFor(time.Minute)
	dropMessages(cluster, func(message *simulator.Message) bool {
		return message.From == donor && message.Kind == messaging.KindInventoryReport
	})
	releaseContainers(donor, 1)
	cluster.RunFor(time.Minute)
	cluster.InterceptMessage = nil
}

func TestAddressOfALostReportIsFoundInAnotherSite(t *testing.T) {
	for _, siteSizes := range [][]int{{4, 1}, {4, 2}, {4, 1, 1}, {1, 1, 1}, {5, 2}, {10, 2}} {
		for recipientIndex := range siteSizes[0] {
			t.Run(fmt.Sprint(siteSizes, recipientIndex), func(t *testing.T) {
				runOnFullClusters(t, "10.32.0.0/26", siteSizes, func(t *testing.T, cluster *simulator.Cluster, sites [][]*simulator.Host) {
					releaseUnreported(cluster, sites[1][0])
					require.NoError(t, sites[0][recipientIndex].AllocateNext().Wait().Err)
				})
			})
		}
	}
}

func TestStaleSourceDoesNotPreventTheRepairOfALostReport(t *testing.T) {
	runOnSeeds(t, 64, "10.32.0.0/26", []int{5, 2}, func(t *testing.T, cluster *simulator.Cluster) {
		fillEvenly(t, cluster)
		releaseUnreported(cluster, cluster.Hosts[5])
		require.NoError(t, cluster.Hosts[4].AllocateNext().Wait().Err)
	})
}

// The other groups count the recipient's pinned address, and refuse each order for it.
func TestOwnPinnedAddressDoesNotPreventTheRepairOfALostReport(t *testing.T) {
	for recipientIndex := range 5 {
		t.Run(fmt.Sprint(recipientIndex), func(t *testing.T) {
			runOnFullClusters(t, "10.32.0.0/26", []int{5, 2}, func(t *testing.T, cluster *simulator.Cluster, sites [][]*simulator.Host) {
				recipient := sites[0][recipientIndex]
				releaseStaticAddresses(recipient, 1)
				releaseUnreported(cluster, sites[1][0])
				require.Equal(t, 2, recipient.AllocateMany(2))
			})
		})
	}
}

// While its matchmakers are cut off, host reports to others. They miss its withdrawal after the heal.
func TestMatchmakerForgetsAHostWhoseWithdrawalWasLost(t *testing.T) {
	cluster, matchmakers, others := startWithMatchmakers(t, "10.32.0.0/24", 12)
	countSenders := func(host *simulator.Host) int {
		senders := map[*simulator.Host]bool{}
		// Each change of the site's free count makes every matchmaker send totals.
		for range 2 {
			clear(senders)
			dropMessages(cluster, func(message *simulator.Message) bool {
				if message.To == host && message.Kind == messaging.KindSpaceTotals {
					senders[message.From] = true
				}
				return false
			})
			require.NoError(t, others[0].AllocateNext().Wait().Err)
			cluster.RunFor(time.Minute)
		}
		return len(senders)
	}
	for _, host := range others[1:] {
		cluster.Isolate(matchmakers[:2]...)
		cluster.RunFor(time.Minute)
		dropMessages(cluster, func(message *simulator.Message) bool {
			return message.From == host && message.Kind == messaging.KindInventoryReport && slices.Contains(matchmakers[2:], message.To)
		})
		cluster.Heal()
		cluster.RunFor(time.Minute)
		require.Contains(t, []int{1, 2}, countSenders(host), "%s", host)
	}
}

// At cluster version 4 two spokes exchange no sums, so only a flood finds the other's addresses.
func TestAddressesJustReleasedInAnotherSpokeAreFoundByTheFirstFlood(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{CIDR: "10.32.0.0/26", FoundingVersion: replica.Version4, InterSiteDelay: 42 * time.Millisecond})
	cluster.AddHosts("a", 3)
	recipient, donor := cluster.AddHost("b"), cluster.AddHost("c")
	cluster.Bootstrap()
	fillEvenly(t, cluster)
	cluster.RunFor(time.Minute)
	releaseContainers(donor, 3)
	floodCount := recipient.Counters["refill.queries_flooded"]
	require.Equal(t, 3, recipient.AllocateMany(3))
	require.Less(t, recipient.Counters["refill.queries_flooded"]-floodCount, uint64(3))
}

// The donor's voters are in three sites, so each export needs two round trips unless the donor is its own relay.
func TestBurstDrainsAnotherSpokeWhoseExportOnceTimedOut(t *testing.T) {
	t.Parallel()
	t.Run("40 ms", func(t *testing.T) { drainSpokeAfterExportTimeout(t, 40*time.Millisecond, 100) })
	t.Run("50 ms", func(t *testing.T) { drainSpokeAfterExportTimeout(t, 50*time.Millisecond, 32) })
}

func drainSpokeAfterExportTimeout(t *testing.T, interSiteDelay time.Duration, seedCount uint64) {
	t.Parallel()
	for seed := range seedCount {
		cluster := simulator.NewForTest(t, simulator.Options{
			Seed: seed, CIDR: "10.32.0.0/25", FoundingVersion: replica.Version4, InterSiteDelay: interSiteDelay,
		})
		hubHosts, recipient, donor := cluster.AddHosts("a", 1), cluster.AddHost("b"), cluster.AddHost("c")
		cluster.Bootstrap()
		cluster.RunFor(10 * time.Second)
		hubHosts = append(hubHosts, cluster.AddHosts("a", 2)...)
		cluster.RunFor(time.Minute)
		fillEvenly(t, cluster)
		cluster.RunFor(time.Minute)

		released, _ := donor.Node.Allocator.LookupID(donor.ListContainers()[0])
		releaseContainers(donor, 1)
		dropMessages(cluster, func(message *simulator.Message) bool { return message.Kind == messaging.KindWriteRequest })
		claim := hubHosts[0].Claim(released.Offset)
		cluster.RunFor(150 * time.Millisecond)
		cluster.InterceptMessage = nil
		require.NoError(t, claim.Wait().Err)

		for _, host := range hubHosts {
			releaseContainers(host, 16)
		}
		releaseContainers(donor, 24)
		cluster.RunFor(time.Minute)
		unusedCount := cluster.CountUnusedAddresses()
		require.Equal(t, unusedCount, recipient.AllocateMany(unusedCount), "seed %d", seed)
	}
}

// Site b orders /30s. After it has got the only ones, late copies of the reports of site a offer them again.
// They are too few for a matchmaker to order them from another group, so no result corrects the counts.
func TestBalancerStopsRepeatingARefusedOrder(t *testing.T) {
	const siteSize, freeCount = 16, 14
	isInSiteReport := func(message *simulator.Message) bool {
		return message.Kind == messaging.KindInventoryReport && message.To.Config.Site == "a"
	}
	runOnSeeds(t, 4, "10.32.0.0/22", []int{siteSize, 1}, func(t *testing.T, cluster *simulator.Cluster) {
		donor, recipient := cluster.Hosts[0], cluster.Hosts[siteSize]
		fillEvenly(t, cluster)
		cluster.IsolateSite("b")
		releaseContainers(recipient, freeCount)
		var reports []*simulator.Message
		dropMessages(cluster, func(message *simulator.Message) bool {
			if isInSiteReport(message) && message.From != donor {
				reports = append(reports, message)
			}
			return false
		})
		releaseIf := func(host *simulator.Host, isReleased func(block.Offset) bool) {
			for _, id := range host.ListContainers() {
				if allocation, _ := host.Node.Allocator.LookupID(id); isReleased(allocation.Offset) {
					host.Release(id).Wait()
				}
			}
			cluster.RunFor(refilltest.SettleTime)
		}
		for _, host := range cluster.Hosts[:siteSize] {
			releaseIf(host, func(offset block.Offset) bool { return offset%2 == 0 })
		}
		cluster.RunFor(time.Minute)
		reports = nil
		releaseIf(donor, func(offset block.Offset) bool { return offset%32 < 8 })
		cluster.InterceptMessage = nil
		cluster.Heal()
		for refilltest.RequireQuiescence(t, cluster); refilltest.CountFree(recipient) > freeCount; {
			require.NoError(t, recipient.AllocateNext().Wait().Err)
			cluster.RunFor(10 * time.Second)
		}
		refilltest.RequireQuiescence(t, cluster)
		orderCount := cluster.SumCounters()["refill.rebalancing_orders_sent"]
		dropMessages(cluster, isInSiteReport)
		for _, report := range reports {
			report.Deliver()
		}
		refilltest.RequireQuiescence(t, cluster)
		require.Greater(t, cluster.SumCounters()["refill.rebalancing_orders_sent"], orderCount)
	})
}

// N688: a delayed report offers a reserve that its host has since given up, together with its market of the pool.
// The last address is pinned, so a start gets it only once no order to the other site is pending.
func TestOutdatedReportOfAHostWithoutAMarketBlocksNoLastResort(t *testing.T) {
	const staticOffset = 8*256 + 100 // 10.32.8.100
	for _, losesTotals := range []bool{false, true} {
		t.Run(fmt.Sprint("losesTotals=", losesTotals), func(t *testing.T) {
			t.Parallel()
			cluster := newPoolCluster(t, 6, "")
			cluster.RunFor(refilltest.SettleTime)
			isOwner := func(host *simulator.Host) bool { return host.Node.Allocator.ViewPool(poolName).Counts().Owned > 0 }
			others := slices.DeleteFunc(slices.Clone(cluster.Hosts), isOwner)
			recipient, pinOwner, former := others[0], others[1], others[len(others)-1]
			require.Equal(t, 3, former.AllocateManyFrom(poolName, 3))
			cluster.RunFor(time.Minute)
			var reports []*simulator.Message
			dropMessages(cluster, func(message *simulator.Message) bool {
				if message.From == former && message.Kind == messaging.KindPoolMessage {
					reports = append(reports, message)
				}
				return false
			})
			former.ReleaseAll()
			cluster.RunFor(time.Minute)
			cluster.InterceptMessage = nil
			cluster.RunFor(65 * time.Minute)
			require.False(t, isOwner(former))

			require.NoError(t, pinOwner.ClaimFrom(poolName, staticOffset).Wait().Err)
			cluster.RequireFullPool(recipient, poolName)
			pinOwner.ReleaseAll()
			cluster.RunFor(time.Minute)
			dropMessages(cluster, func(message *simulator.Message) bool { return losesTotals && message.To == former })
			reports[0].Deliver()
			// The other sites learn of the offer, but send no order for their reserves yet.
			cluster.RunFor(400 * time.Millisecond)
			cluster.InterceptMessage = nil
			if !losesTotals {
				cluster.RunFor(time.Minute)
				freeCount, _ := pinOwner.Node.Refill.EstimatePoolFreeCount(poolName)
				require.Equal(t, 1, freeCount)
			}
			require.NoError(t, recipient.AllocateFrom(poolName).Wait().Err)
		})
	}
}
