package command_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/reclaim"
	"ringlet/internal/testing/simulator"
)

// reclaimBesideSlowDisks declares a destroyed host of a site in which three of the five others have syncLatency.
func reclaimBesideSlowDisks(t *testing.T, syncLatency time.Duration, interfere func(*simulator.Cluster)) reclaim.HostReport {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/22", Seed: 26, InterSiteDelay: 100 * time.Millisecond}, 6, 4)
	for _, index := range []int{1, 3, 4} {
		sites[0][index].Disk.SyncLatency = syncLatency
	}
	ids := simulator.DestroyHosts(sites[0][5])
	cluster.RunFor(4 * time.Second)
	interfere(cluster)
	call := sites[0][2].Reclaim(true, ids...).Wait()
	require.NoError(t, call.Err)
	return call.Result[0]
}

// N665: the command ended with its declarations, and reported that no quorum had answered.
func TestReclaimWaitsForTheSlowRoundsOfAQuorum(t *testing.T) {
	report := reclaimBesideSlowDisks(t, 2500*time.Millisecond, func(*simulator.Cluster) {})
	require.False(t, report.IsRefused, report.Explanation)
}

func TestReclaimDoesNotDenyAQuorumThatAnswers(t *testing.T) {
	report := reclaimBesideSlowDisks(t, time.Millisecond, func(cluster *simulator.Cluster) {
		cluster.InterceptMessage = func(message *simulator.Message) {
			if message.Type != "proposal" {
				message.Deliver()
			}
		}
	})
	require.True(t, report.IsRefused)
	require.Contains(t, report.Explanation, `the voters of site "a" answer`)
}

func TestReclaimReportsAQuorumThatIsLostDuringTheCommand(t *testing.T) {
	report := reclaimBesideSlowDisks(t, 2500*time.Millisecond, func(cluster *simulator.Cluster) {
		cluster.AfterFunc(6*time.Second, func() { cluster.Isolate(cluster.Hosts[2]) })
	})
	require.Contains(t, report.Explanation, "still may: no quorum")
}
