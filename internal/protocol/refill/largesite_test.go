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

func TestTimeoutsInALargeSiteCauseNoSearch(t *testing.T) {
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/20", 80)
	host := others[0]
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindOrder && message.From == host {
			cluster.AfterFunc(700*time.Millisecond, message.Deliver)
		} else {
			message.Deliver()
		}
	}
	startCount := refilltest.CountFree(host) + 1
	require.Equal(t, startCount, host.AllocateMany(startCount))
	require.Positive(t, host.Counters["refill.requests_timed_out"])
	require.Zero(t, cluster.SumCounters()["refill.queries_flooded"])
}

func TestRebalancingContinuesWhileASixthOfTheSiteIsSilent(t *testing.T) {
	t.Run("burst", func(t *testing.T) { requireRebalancingBesideSilentHosts(t, 35, 0) })
	t.Run("steady starts", func(t *testing.T) { requireRebalancingBesideSilentHosts(t, 1, 500*time.Millisecond) })
}

// requireRebalancingBesideSilentHosts starts 35 containers on each running host of a site, batchSize in each interval.
func requireRebalancingBesideSilentHosts(t *testing.T, batchSize int, interval time.Duration) {
	t.Parallel()
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/19", 120, 40)
	site := cluster.Hosts[:120]
	// Without rounds, the crashed hosts stay active members.
	dropMessages(cluster, func(message *simulator.Message) bool { return message.Kind == messaging.KindPoll })
	voters := site[0].Node.Replica.Epoch(site[0].ID().Domain).Voters
	others = slices.DeleteFunc(others, func(host *simulator.Host) bool { return slices.Contains(voters, host.ID()) })
	for _, host := range others[:20] {
		host.Crash()
	}
	cluster.RunFor(5 * time.Second)
	initialCount := cluster.SumCounters()["refill.rebalancing_orders_sent"]
	for range 35 / batchSize {
		for _, host := range site {
			if host.IsRunning() {
				host.AllocateMany(min(batchSize, refilltest.CountFree(host)))
			}
		}
		cluster.RunFor(interval)
	}
	cluster.RunFor(5 * time.Second)
	for _, host := range cluster.Hosts[120:] {
		require.Zero(t, host.Counters["refill.rebalancing_orders_sent"])
	}
	require.Greater(t, cluster.SumCounters()["refill.rebalancing_orders_sent"], initialCount)
}

// With few reports and slow waves, a host of a busy fleet can hear from nobody for a second.
func TestSilenceInALargeFleetCausesNoEarlyRefusal(t *testing.T) {
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/20", 80)
	host := others[0]
	dropMessages(cluster, func(message *simulator.Message) bool { return message.From == host })
	host.AllocateMany(refilltest.CountFree(host))
	call := host.AllocateNext()
	cluster.RunFor(time.Second)
	cluster.InterceptMessage = nil
	require.NoError(t, call.Wait().Err)
}
