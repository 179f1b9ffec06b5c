package refill_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/refilltest"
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

// K17: the host dialed no further matchmaker, and sent no order, until its requests had been refused.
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

// K17: the first order went to a matchmaker that dropped it, and the host then ordered only 32 addresses at a time.
func TestOrderThatAResumingMatchmakerDropsDoesNotReduceTheNext(t *testing.T) {
	// hopDelay is that of a saturated machine.
	const hopDelay = 190 * time.Millisecond
	for index := range 2 {
		cluster, host, matchmakers := startLargeSite(t)
		host.Pause()
		matchmakers[index].Pause()
		cluster.RunFor(10 * time.Second)
		cluster.InterceptMessage = func(message *simulator.Message) {
			if message.Kind == messaging.KindOrder || message.Kind == messaging.KindOrderResult {
				cluster.AfterFunc(hopDelay, message.Deliver)
			} else {
				message.Deliver()
			}
		}
		matchmakers[index].Resume()
		host.Resume()
		startCount, resumedAt := refilltest.CountFree(host)+resumeShortage, cluster.Now()
		require.Equal(t, startCount, host.AllocateMany(startCount))
		require.Less(t, cluster.Now()-resumedAt, 4*hopDelay, "matchmaker %d", index)
	}
}
