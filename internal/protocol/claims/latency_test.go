package claims_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

const roundTrip, syncLatency = 3 * time.Millisecond, 2 * time.Millisecond

// measureMedianMove moves an address from each of owners to the host with the same index, unless the two have a link.
func measureMedianMove(t *testing.T, cluster *simulator.Cluster, hosts, owners []*simulator.Host) time.Duration {
	cluster.RunFor(time.Minute)
	var latencies []time.Duration
	for index, host := range hosts {
		owner := owners[index]
		if _, isLinked := host.Node.Overlay.FindLinkedPeer(owner.ID().Node); isLinked {
			continue
		}
		call := host.Claim(refilltest.FindLowestFree(owner) + 9).Wait()
		require.NoError(t, call.Err)
		latencies = append(latencies, call.Latency)
		cluster.RunFor(time.Second)
	}
	slices.Sort(latencies)
	t.Logf("latencies: %v", latencies)
	return latencies[len(latencies)/2]
}

func startSlowCluster(t *testing.T, version replica.Version, siteSizes ...int) (*simulator.Cluster, [][]*simulator.Host) {
	t.Parallel()
	return simulator.NewBootstrapped(t, simulator.Options{
		CIDR: "10.32.0.0/16", SiteDelay: roundTrip / 2, InterSiteDelay: roundTrip / 2, SyncLatency: syncLatency, FoundingVersion: version,
	}, siteSizes...)
}

func TestStaticClaimSyncsDuringItsDial(t *testing.T) {
	cluster, sites := startSlowCluster(t, replica.Version5, 60)
	// The round trips are TCP, TLS and the request. The syncs are those of the grant and the allocation.
	require.Less(t, measureMedianMove(t, cluster, sites[0][:30], sites[0][30:]), 3*roundTrip+2*syncLatency+syncLatency/2)
}

func TestMoveTakesOneRoundTrip(t *testing.T) {
	cluster, sites := startSlowCluster(t, replica.MaxVersion, 60)
	require.Less(t, measureMedianMove(t, cluster, sites[0][:30], sites[0][30:]), roundTrip+2*syncLatency+syncLatency/2)
}

func TestRelayDoesNotHoldTheAcknowledgementThatCompletesAMajority(t *testing.T) {
	const slowSyncLatency = 30 * time.Millisecond
	cluster, sites := startSlowCluster(t, replica.MaxVersion, 60, 10)
	cluster.RunFor(time.Minute)
	voters := sites[0][0].Node.Replica.Epoch(sites[0][0].ID().Domain).Voters
	for index, voter := range voters {
		if index%3 > 0 {
			cluster.FindHost(voter.Node).Disk.SyncLatency = slowSyncLatency
		}
	}
	owners := slices.DeleteFunc(slices.Clone(sites[0]), func(host *simulator.Host) bool { return voters.Contains(host.ID().Node) })
	require.Less(t, measureMedianMove(t, cluster, sites[1], owners), 3*roundTrip+slowSyncLatency+3*syncLatency)
}

func TestMoveBetweenSitesTakesThreeRoundTrips(t *testing.T) {
	cluster, sites := startSlowCluster(t, replica.MaxVersion, 60, 10)
	// The round trips are to the owner, its relay and the voters. The syncs are the owner's, the voters' and the claimant's.
	require.Less(t, measureMedianMove(t, cluster, sites[1], sites[0][50:]), 3*roundTrip+3*syncLatency+syncLatency)
}
