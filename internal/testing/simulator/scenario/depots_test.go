package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/view"
	"ringlet/internal/testing/simulator"
)

const depotKilobitsPerSecond = 512

// startDepots founds three data centres of three hosts, and depotCount depots of one.
func startDepots(t *testing.T, depotCount int) (cluster *simulator.Cluster, depots []*simulator.Host) {
	cluster = simulator.NewForTest(t, simulator.Options{CIDR: "10.32.0.0/21", IsLarge: true})
	for _, site := range []string{"a", "b", "c"} {
		cluster.AddHosts(site, 3)
	}
	for index := range depotCount {
		site := fmt.Sprintf("depot%03d", index)
		cluster.Network.AddDepot(site, depotKilobitsPerSecond)
		depots = append(depots, cluster.AddHost(site))
	}
	cluster.Bootstrap()
	require.True(t, cluster.WaitForQuiescence(time.Minute))
	return cluster, depots
}

// requireSilenceApartFromRewrites requires that, from delay on, each frame follows a rewrite within 7 s,
// which is one wave and one lazy summary. The recipients of exports rewrite their ranges about a minute later.
func requireSilenceApartFromRewrites(t *testing.T, cluster *simulator.Cluster, delay time.Duration) {
	start, rewrittenAt, rewrittenCount := cluster.Now(), cluster.Now(), uint64(0)
	for cluster.Now() < start+2*delay {
		frameCount := cluster.Network.Sent.Frames
		cluster.RunFor(500 * time.Millisecond)
		if count := cluster.SumCounters()["ownership.ranges_rewritten"]; count != rewrittenCount {
			rewrittenAt, rewrittenCount = cluster.Now(), count
		}
		if cluster.Now() > start+delay && cluster.Network.Sent.Frames != frameCount {
			require.LessOrEqual(t, cluster.Now()-rewrittenAt, 7*time.Second, "frames after %v", cluster.Now()-start)
		}
	}
	require.True(t, cluster.WaitForQuiescence(0))
}

func TestDepotsRecoverAfterAllLinksWereCut(t *testing.T) {
	cluster, depots := startDepots(t, 100)
	for _, depot := range depots {
		cluster.IsolateSite(depot.Config.Site)
		require.NoError(t, depot.AllocateNext().Wait().Err)
	}
	cluster.RunFor(10 * time.Second)
	before := cluster.Network.Sent
	cluster.Heal()
	cluster.RequireConvergence(30 * time.Second)
	requireSilenceApartFromRewrites(t, cluster, time.Minute)
	traffic := cluster.Network.Sent.Subtract(before)
	require.Less(t, int(traffic.Bytes)/len(depots), 6*depotKilobitsPerSecond*1000/8, "expected under 6 s of each link")

	for _, observer := range []*simulator.Host{cluster.Hosts[0], depots[0]} {
		overview := view.BuildOverview(observer.Node, view.BuildStatus(observer.Node))
		require.Empty(t, overview.PeerProblems)
		require.Empty(t, overview.UnreachableHosts)
		call := observer.CheckFleet().Wait()
		require.NoError(t, call.Err)
		require.Empty(t, call.Result.Unreached)
		require.Empty(t, call.Result.SitesWithoutQuorum)
	}
	for _, depot := range depots {
		require.LessOrEqual(t, depot.Machine.CountLinks(), 16)
	}
}

func TestDepotTakesAddressesFromOtherDepots(t *testing.T) {
	cluster, depots := startDepots(t, 4)
	offset := depots[1].Node.Allocator.CopySpace().Ready.Minimum()
	require.NoError(t, depots[0].Claim(offset).Wait().Err)
	cluster.RequireFullAllocation(depots[0])
}
