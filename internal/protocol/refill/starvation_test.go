package refill_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// starveHost takes the processor from host for 90 ms of each 100 ms.
func starveHost(cluster *simulator.Cluster, host *simulator.Host) {
	host.Stall(90 * time.Millisecond)
	cluster.AfterFunc(100*time.Millisecond, func() { starveHost(cluster, host) })
}

func TestOnlyAStarvedHostWaitsForAGrantBeyondItsDeadline(t *testing.T) {
	t.Parallel()
	for _, isStarved := range []bool{false, true} {
		cluster, _, others := startWithMatchmakers(t, "10.32.0.0/20", 70)
		host := others[0]
		cluster.Options.AllowsLateReplies = isStarved
		if delayOrders(cluster, host, 2500*time.Millisecond); isStarved {
			starveHost(cluster, host)
		}
		startCount := refilltest.CountFree(host) + 200
		require.Equal(t, isStarved, host.AllocateMany(startCount) == startCount)
	}
}

// The simulator checks the limit of 2 s.
func TestStarvedHostWithoutADonorRefusesOnTime(t *testing.T) {
	for name, removeDonors := range map[string]func(*simulator.Cluster, [][]*simulator.Host){
		"full block":                   func(*simulator.Cluster, [][]*simulator.Host) {},
		"full block and a silent host": func(_ *simulator.Cluster, sites [][]*simulator.Host) { sites[0][3].Pause() },
		"host just cut off":            func(cluster *simulator.Cluster, sites [][]*simulator.Host) { cluster.Isolate(sites[0][0]) },
		"donor just stopped": func(cluster *simulator.Cluster, sites [][]*simulator.Host) {
			host, donor := sites[0][0], sites[1][0]
			releaseContainers(donor, 20)
			cluster.RunFor(refilltest.SettleTime)
			for _, other := range cluster.Hosts {
				if other != donor {
					other.AllocateMany(refilltest.CountFree(other))
				}
			}
			donor.Crash()
			host.AllocateMany(refilltest.CountFree(host))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnFullClusters(t, "10.32.0.0/24", []int{4, 3}, func(t *testing.T, cluster *simulator.Cluster, sites [][]*simulator.Host) {
				removeDonors(cluster, sites)
				starveHost(cluster, sites[0][0])
				require.Less(t, sites[0][0].AllocateMany(30), 30)
			})
		})
	}
}

// The totals show free addresses, but no order arrives.
func TestStarvedHostWhoseOrdersAreLostRefusesOnTime(t *testing.T) {
	t.Parallel()
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/20", 70)
	host := others[0]
	cluster.Options.AllowsLateReplies = true
	dropMessages(cluster, func(message *simulator.Message) bool { return message.Kind == messaging.KindOrder })
	host.AllocateMany(refilltest.CountFree(host))
	starveHost(cluster, host)
	startTime := cluster.Now()
	require.ErrorIs(t, host.AllocateNext().Wait().Err, allocator.ErrNoSpace)
	latency := cluster.Now() - startTime
	require.LessOrEqual(t, latency, 8100*time.Millisecond)
	var violation error
	if latency > simulator.ReplyTimeout {
		violation = fmt.Errorf("the refusal took %v", latency)
	}
	knownbug.ExpectFailure(t, "N658", violation, "the refusal took")
}

// N564: the refusal is due 1.45 s after the request, and nothing shows before then that a stall will follow.
func TestRefusalIsOnTimeAlthoughAStallCoversItsDeadline(t *testing.T) {
	t.Parallel()
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/26", AllowsLateReplies: true}, 4)
	fillEvenly(t, cluster)
	host, startTime := cluster.Hosts[0], cluster.Now()
	start := host.AllocateNext()
	cluster.RunFor(800 * time.Millisecond)
	host.Stall(1500 * time.Millisecond)
	require.ErrorIs(t, start.Wait().Err, allocator.ErrNoSpace)
	var violation error
	if latency := cluster.Now() - startTime; latency > simulator.ReplyTimeout {
		violation = fmt.Errorf("the refusal took %v", latency)
	}
	knownbug.ExpectFailure(t, "N564", violation, "the refusal took")
}

// The second part of the order is collected while the quorum write of the first is pending.
func TestStarvedMatchmakerDropsNoQueuedExport(t *testing.T) {
	t.Parallel()
	const writeLatency = 600 * time.Millisecond
	cluster, matchmakers, others := startWithMatchmakers(t, "10.32.0.0/20", 40)
	host := others[0]
	suspendHost(cluster, host)
	for _, matchmaker := range matchmakers {
		starveHost(cluster, matchmaker)
	}
	intercept, resultCount := cluster.InterceptMessage, 0
	cluster.InterceptMessage = func(message *simulator.Message) {
		switch {
		case message.From == host || message.To == host:
			intercept(message)
		case message.Type == "writeAcknowledgement" && message.To.Counters["ownership.exports_written"] > 0:
			cluster.AfterFunc(writeLatency, message.Deliver)
		case message.Type == "result":
			resultCount++
			cluster.AfterFunc(time.Duration(min(resultCount/4, 1))*200*time.Millisecond, message.Deliver)
		default:
			message.Deliver()
		}
	}
	host.AllocateMany(refilltest.CountFree(host) + 300)
	var droppedCount uint64
	for _, matchmaker := range matchmakers {
		droppedCount += matchmaker.Counters["refill.exports_dropped"]
	}
	require.Zero(t, droppedCount)
}

// The totals still count the other side. The simulator checks the limit of 2 s.
func TestShortStallAfterASplitDelaysNoRefusal(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{300 * time.Millisecond, 490 * time.Millisecond} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/24"}, 3, 3)
		cluster.RunFor(refilltest.SettleTime)
		cluster.Partition(sites[0], sites[1])
		cluster.RunFor(time.Millisecond)
		for range 3 {
			for _, host := range sites[0] {
				host.AllocateMany(refilltest.CountFree(host))
			}
		}
		start := sites[0][0].AllocateNext()
		cluster.RunFor(200 * time.Millisecond)
		sites[0][0].Stall(stall)
		require.ErrorIs(t, start.Wait().Err, allocator.ErrNoSpace)
	}
}
