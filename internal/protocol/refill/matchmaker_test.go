package refill_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// startWithMatchmakers returns a cluster, and the hosts of its first site that are and are not matchmakers.
func startWithMatchmakers(t *testing.T, cidr string, siteSizes ...int) (cluster *simulator.Cluster, matchmakers, others []*simulator.Host) {
	cluster = refilltest.NewCluster(t, cidr, siteSizes...)
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindSpaceTotals && message.From.Config.Site == "a" && !slices.Contains(matchmakers, message.From) {
			matchmakers = append(matchmakers, message.From)
		}
		message.Deliver()
	}
	cluster.Bootstrap()
	cluster.RunFor(refilltest.SettleTime)
	cluster.InterceptMessage = nil
	others = cluster.FilterHosts(func(host *simulator.Host) bool { return host.Config.Site == "a" && !slices.Contains(matchmakers, host) })
	return cluster, matchmakers, others
}

func requireAllFreeAddresses(t *testing.T, cluster *simulator.Cluster, requester *simulator.Host, donors []*simulator.Host) {
	t.Helper()
	freeCount := 0
	for _, host := range donors {
		freeCount += refilltest.CountFree(host)
	}
	for ; freeCount > 0; freeCount -= 16 {
		require.Equal(t, min(16, freeCount), requester.AllocateMany(min(16, freeCount)), "%d addresses remain", freeCount)
	}
}

func TestSiteOfThirtySixHasSixMatchmakersThatServeABurst(t *testing.T) {
	cluster, matchmakers, others := startWithMatchmakers(t, "10.32.0.0/20", 36)
	require.Len(t, matchmakers, 6)
	require.Less(t, startBurst(t, cluster, others[:4]...), 10*time.Millisecond)
	require.Zero(t, cluster.SumCounters()["refill.direct_requests_sent"])
}

func TestLosingMatchmakersCausesNoRefusal(t *testing.T) {
	faults := map[string]func(*simulator.Host){"pause": (*simulator.Host).Pause, "crash": (*simulator.Host).Crash, "power cut": (*simulator.Host).CutPower}
	for name, applyFault := range faults {
		for _, lostCount := range []int{3, 6} {
			t.Run(fmt.Sprint(name, " ", lostCount), func(t *testing.T) {
				cluster, matchmakers, others := startWithMatchmakers(t, "10.32.0.0/22", 36)
				for _, host := range matchmakers[:lostCount] {
					applyFault(host)
				}
				requireAllFreeAddresses(t, cluster, others[0], slices.Concat(others, matchmakers[lostCount:]))
			})
		}
	}
}

func TestSideOfACutUsesAllOfItsSpace(t *testing.T) {
	for _, matchmakerCount := range []int{0, 1, 3} {
		cluster, matchmakers, others := startWithMatchmakers(t, "10.32.0.0/22", 36)
		side := slices.Concat(others[:10], matchmakers[:matchmakerCount])
		cluster.Isolate(side...)
		requireAllFreeAddresses(t, cluster, side[0], side)
	}
}

func TestTinyClustersUseTheWholeBlock(t *testing.T) {
	for _, siteSizes := range [][]int{{1}, {2}, {1, 1}, {3}, {1, 1, 1}, {2, 1}} {
		cluster := refilltest.StartCluster(t, "10.32.0.0/24", siteSizes...)
		cluster.RequireFullAllocation(cluster.Hosts[len(cluster.Hosts)-1])
		refilltest.RequireQuiescence(t, cluster)
	}
}

func TestMatchmakersAreReplacedWhenTheyLeave(t *testing.T) {
	cluster, matchmakers, others := startWithMatchmakers(t, "10.32.0.0/21", 16, 4)
	for _, host := range matchmakers {
		cluster.AddHost("a")
		require.NoError(t, host.Leave().Wait().Err)
		cluster.RunFor(refilltest.SettleTime)
	}
	allocateRemainder(t, cluster, others[0], 16)
	require.Less(t, 10*others[0].Counters["refill.direct_requests_sent"], others[0].Counters["refill.requests_sent"])
}

func TestOverloadLowersTheRateOfOrders(t *testing.T) {
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/22", 36)
	cluster.InterceptMessage = func(message *simulator.Message) { cluster.AfterFunc(time.Second, message.Deliver) }
	requester := others[0]
	requester.AllocateMany(refilltest.CountFree(requester) + 1)
	require.LessOrEqual(t, requester.Counters["refill.requests_sent"], uint64(12))
}

// A host on a saturated machine may have time for only one order.
func TestOneOrderFillsALongQueueInASiteWithoutSpace(t *testing.T) {
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/20", 36, 28)
	host := others[0]
	dropMessages(cluster, func(message *simulator.Message) bool {
		return message.Kind == messaging.KindOrder || message.Kind == messaging.KindSpaceRequest
	})
	for _, member := range cluster.Hosts[:36] {
		member.AllocateMany(refilltest.CountFree(member) - 4)
	}
	cluster.RunFor(300 * time.Millisecond)
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.From == host && message.Kind == messaging.KindOrder {
			cluster.InterceptMessage = func(later *simulator.Message) {
				if later.From != host {
					later.Deliver()
				}
			}
			message.Deliver()
		}
	}
	require.Greater(t, host.AllocateMany(350), 330)
}

// On a saturated machine every order times out, and is filled nevertheless.
func TestRetriesDoNotRepeatTheOrderForUnreadRequests(t *testing.T) {
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/20", 25)
	host := others[0]
	for range 150 {
		host.AllocateNext()
		cluster.RunFor(20 * time.Millisecond)
	}
	host.Pause()
	cluster.RunFor(10 * time.Second)
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.To == host {
			cluster.AfterFunc(400*time.Millisecond, message.Deliver)
		} else {
			message.Deliver()
		}
	}
	host.Resume()
	cluster.RunFor(2 * time.Second)
	require.GreaterOrEqual(t, refilltest.CountFree(host), 350)
	require.Less(t, refilltest.CountFree(host), 800)
}

func TestRetriesDoNotRepeatTheOrderForALongQueue(t *testing.T) {
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/19", 25)
	host := others[0]
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.To == host {
			cluster.AfterFunc(300*time.Millisecond, message.Deliver)
		} else {
			message.Deliver()
		}
	}
	const startCount = 2000
	require.Equal(t, startCount, host.AllocateMany(startCount))
	cluster.RunFor(250 * time.Millisecond)
	require.Less(t, refilltest.CountFree(host), startCount)
}

// Each host that exports has to dial the voters.
func TestOnlyMatchmakersExportToASuspendedHost(t *testing.T) {
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/21", 25)
	suspendHost(cluster, others[0])
	require.Equal(t, 600, others[0].AllocateMany(600))
	for _, donor := range others {
		require.Zero(t, donor.Counters["ownership.exports_written"], "%s", donor)
	}
}

func TestUrgentOrderLeavesEachDonorAnAddress(t *testing.T) {
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/22", 9)
	freeCounts := map[*simulator.Host]int{}
	cluster.InterceptMessage = func(message *simulator.Message) {
		if donor := message.From; donor != others[0] && message.Kind == messaging.KindOrderResult {
			previousCount, hasDonated := freeCounts[donor]
			if freeCounts[donor] = refilltest.CountFree(donor); !hasDonated || previousCount > 4 {
				require.Positive(t, freeCounts[donor], "%s", donor)
			}
		}
		message.Deliver()
	}
	allocateRemainder(t, cluster, others[0], cluster.CountUnusedAddresses())
	require.Len(t, freeCounts, len(cluster.Hosts)-1)
}
