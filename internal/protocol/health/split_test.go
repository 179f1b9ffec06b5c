package health_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
)

func TestReportsOfManyCutOffSitesShareTheirFloods(t *testing.T) {
	const depotCount, duration = 20, 2 * time.Minute
	cluster := simulator.NewForTest(t, simulator.Options{CIDR: "10.32.0.0/20"})
	hub := cluster.AddHosts("hub", 12)
	var depots [][]*simulator.Host
	for index := range depotCount {
		depots = append(depots, cluster.AddHosts(fmt.Sprint("depot", index), 3))
	}
	cluster.Bootstrap()
	cluster.RunFor(30 * time.Second)
	cluster.Partition(append(depots, hub)...)
	cluster.RunFor(30 * time.Second)
	// The last voter collects no reports, so it receives only floods.
	voters := hub[0].Node.Replica.Epoch(hub[0].ID().Domain).Voters
	observer, floodCount := cluster.FindHost(voters[len(voters)-1].Node), 0
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type == "splitReport" && message.To == observer {
			floodCount++
		}
		message.Deliver()
	}
	for range duration / time.Second {
		cluster.RunFor(time.Second)
		for _, host := range hub {
			require.Len(t, host.Node.Reclaimer.ListMissingQuorums(), depotCount)
		}
	}
	require.Less(t, floodCount, int(duration/(4*time.Second)))
	cluster.Heal()
	cluster.RunFor(20 * time.Second)
	require.Empty(t, hub[0].Node.Reclaimer.ListMissingQuorums())
}

// Matchmakers keep links to other sites, so many hosts fail a dial there.
func TestDeadHostsOfAConnectedSiteCauseFewProbes(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/16"}, 60, 60)
	cluster.RunFor(30 * time.Second)
	probeCount := 0
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindSplitPoll {
			probeCount++
		}
		message.Deliver()
	}
	simulator.DestroyHosts(sites[1][:20]...)
	cluster.RunFor(30 * time.Second)
	require.Less(t, probeCount, epoch.MaxVoterCount)
}
