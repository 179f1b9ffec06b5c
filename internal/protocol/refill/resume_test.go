package refill_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// resumeShortage is the number of starts for which the resumed host lacks an address.
const resumeShortage = 400

// startLargeSite returns a host that is no matchmaker, and the two to which it reports.
func startLargeSite(t *testing.T) (cluster *simulator.Cluster, host *simulator.Host, matchmakers []*simulator.Host) {
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/18", 70)
	host = others[0]
	dropMessages(cluster, func(message *simulator.Message) bool {
		if message.From == host && message.Kind == messaging.KindInventoryReport && !slices.Contains(matchmakers, message.To) {
			matchmakers = append(matchmakers, message.To)
		}
		return false
	})
	host.AllocateMany(50)
	cluster.RunFor(30 * time.Second)
	cluster.InterceptMessage = nil
	require.Len(t, matchmakers, 2)
	return cluster, host, matchmakers
}

func TestResumedHostIsServedAlthoughBothOfItsMatchmakersArePaused(t *testing.T) {
	cluster, host, matchmakers := startLargeSite(t)
	host.Pause()
	cluster.RunFor(10 * time.Second)
	for _, matchmaker := range matchmakers {
		matchmaker.Pause()
	}
	host.Resume()
	startCount := refilltest.CountFree(host) + resumeShortage
	require.Equal(t, startCount, host.AllocateMany(startCount))
}

// delayOrderHops delays every order and every result, as saturated machines do.
func delayOrderHops(cluster *simulator.Cluster, hopDelay time.Duration) {
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindOrder || message.Kind == messaging.KindOrderResult {
			cluster.AfterFunc(hopDelay, message.Deliver)
		} else {
			message.Deliver()
		}
	}
}

// N693. The probe's round trip exceeds its timeout, so the first order goes to a matchmaker that has not answered.
func TestResumedHostIsServedAlthoughAResumingMatchmakerDropsItsOrder(t *testing.T) {
	t.Parallel()
	for _, hopDelay := range []time.Duration{190 * time.Millisecond, 250 * time.Millisecond} {
		for index := range 2 {
			cluster, host, matchmakers := startLargeSite(t)
			host.Pause()
			matchmakers[index].Pause()
			cluster.RunFor(10 * time.Second)
			delayOrderHops(cluster, hopDelay)
			matchmakers[index].Resume()
			host.Resume()
			startCount := refilltest.CountFree(host) + resumeShortage
			require.Equal(t, startCount, host.AllocateMany(startCount), "matchmaker %d, %v per hop", index, hopDelay)
		}
	}
}

// Each further order would cost the site donors' addresses and a quorum write.
func TestResumedHostOrdersOnceOnASaturatedFleet(t *testing.T) {
	const hopDelay = 150 * time.Millisecond
	cluster, host, matchmakers := startLargeSite(t)
	host.Pause()
	matchmakers[0].Pause()
	cluster.RunFor(10 * time.Second)
	delayOrderHops(cluster, hopDelay)
	host.Resume()
	matchmakers[0].Resume()
	startCount, orderCount := refilltest.CountFree(host)+resumeShortage, host.Counters["refill.requests_sent"]
	require.Equal(t, startCount, host.AllocateMany(startCount))
	require.EqualValues(t, 1, host.Counters["refill.requests_sent"]-orderCount)
}

// A resuming matchmaker drops the orders that it receives. The probe that finds another adds a round trip.
func TestOrderThatAResumingMatchmakerDropsDoesNotReduceTheNext(t *testing.T) {
	// hopDelay is that of a saturated machine.
	const hopDelay = 190 * time.Millisecond
	cluster, host, _ := startLargeSite(t)
	host.Pause()
	cluster.RunFor(10 * time.Second)
	hasDropped := false
	cluster.InterceptMessage = func(message *simulator.Message) {
		switch {
		case message.Kind == messaging.KindOrder && message.From == host && !hasDropped:
			hasDropped = true
		case message.Kind == messaging.KindOrder || message.Kind == messaging.KindOrderResult:
			cluster.AfterFunc(hopDelay, message.Deliver)
		default:
			message.Deliver()
		}
	}
	host.Resume()
	startCount, resumedAt := refilltest.CountFree(host)+resumeShortage, cluster.Now()
	require.Equal(t, startCount, host.AllocateMany(startCount))
	require.True(t, hasDropped)
	var violation error
	if duration := cluster.Now() - resumedAt; duration >= 4*hopDelay {
		violation = fmt.Errorf("the starts took %v, which is at least 4 hops", duration)
	}
	knownbug.ExpectFailure(t, "N472", violation, "at least 4 hops")
}

func TestSuspendedHostThatStartsOnABusyMachinePostponesItsReadmissionAndItsReserve(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		cluster, _, others := startWithMatchmakers(t, "10.32.0.0/18", 70)
		host := others[0]
		host.Crash()
		cluster.RunFor(20 * time.Second)
		host.Config.IsMachineBusy = func() bool { return isBusy }
		host.Start()
		cluster.RunFor(500 * time.Millisecond)
		require.Equal(t, !isBusy, host.Node.Membership.IsEligible())
		if isBusy {
			orderCount := host.Counters["refill.requests_sent"]
			host.RunOnLoop("hold all free addresses", func() {
				host.Node.Allocator.SetDeferred(slices.Collect(host.Node.Allocator.CopySpace().Owned.Spans()))
			})
			cluster.RunFor(800 * time.Millisecond)
			require.False(t, host.Node.Membership.IsEligible())
			require.Equal(t, orderCount, host.Counters["refill.requests_sent"])
			cluster.RunFor(300 * time.Millisecond)
			require.True(t, host.Node.Membership.IsEligible())
			require.Greater(t, host.Counters["refill.requests_sent"], orderCount)
		}
	}
}
