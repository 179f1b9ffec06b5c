package claims_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// The owner's check leaves every host with a reverse path to it, some through the paused host.
func TestClaimReachesItsOwnerAlthoughARelayIsPaused(t *testing.T) {
	t.Parallel()
	cluster := refilltest.StartCluster(t, "10.32.0.0/20", 24)
	owner := cluster.Hosts[0]
	for _, relay := range cluster.Hosts[1:] {
		for _, requester := range cluster.Hosts[1:8] {
			if requester == relay {
				continue
			}
			cluster.RunFor(10 * time.Second)
			require.NoError(t, owner.CheckFleet().Wait().Err)
			relay.Pause()
			require.NoError(t, requester.Claim(refilltest.FindLowestFree(owner)).Wait().Err)
			relay.Resume()
		}
	}
}

// cutLinkToOwner returns two hosts that reach each other only through a third.
func cutLinkToOwner(t *testing.T) (cluster *simulator.Cluster, owner, requester *simulator.Host) {
	cluster = refilltest.StartCluster(t, "10.32.0.0/24", 3)
	owner, requester = cluster.Hosts[0], cluster.Hosts[1]
	cluster.Partition([]*simulator.Host{owner}, []*simulator.Host{requester})
	cluster.RunFor(time.Minute)
	return cluster, owner, requester
}

func TestRepeatedClaimStillFollowsTheOnlyRoute(t *testing.T) {
	cluster, owner, requester := cutLinkToOwner(t)
	offset := refilltest.FindLowestFree(owner)
	require.NoError(t, owner.CheckFleet().Wait().Err)
	owner.Crash()
	cluster.AfterFunc(50*time.Millisecond, owner.Start)
	require.NoError(t, requester.Claim(offset).Wait().Err)
}

func TestClaimWithoutARouteReachesItsOwnerThroughARelay(t *testing.T) {
	_, owner, requester := cutLinkToOwner(t)
	knownbug.ExpectFailure(t, "N284", requester.Claim(refilltest.FindLowestFree(owner)).Wait().Err)
}
