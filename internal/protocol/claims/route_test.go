package claims_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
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
	require.NoError(t, requester.Claim(refilltest.FindLowestFree(owner)).Wait().Err)
}

func TestClaimsReachSeveralOwnersThroughAThirdSite(t *testing.T) {
	t.Parallel()
	for _, cutAge := range []time.Duration{0, 2 * time.Second, 10 * time.Second, time.Minute} {
		t.Run(cutAge.String(), func(t *testing.T) {
			cluster := refilltest.StartCluster(t, "10.32.0.0/20", 8, 8, 8)
			owners, requesters := cluster.Hosts[:8], cluster.Hosts[8:16]
			cluster.Partition(owners, requesters)
			cluster.RunFor(cutAge)
			var calls []*simulator.Call[block.Offset]
			for index, requester := range requesters {
				for _, owner := range owners {
					calls = append(calls, requester.Claim(refilltest.FindLowestFree(owner)+block.Offset(index)))
				}
			}
			for _, call := range calls {
				require.NoError(t, call.Wait().Err)
			}
			require.LessOrEqual(t, int(cluster.SumCounters()["claims.floods_sent"]), len(requesters))
		})
	}
}

func TestClaimOfADeadHostsAddressIsFloodedOnce(t *testing.T) {
	cluster, owner, requester := cutLinkToOwner(t)
	offset := refilltest.FindLowestFree(owner)
	owner.Crash()
	require.Error(t, requester.Claim(offset).Wait().Err)
	require.EqualValues(t, 1, cluster.SumCounters()["claims.floods_sent"])
}

// exhaustFloodBudget costs host as much of the budget as 20 floods among 1,800 hosts.
func exhaustFloodBudget(t *testing.T, cluster *simulator.Cluster, host *simulator.Host) {
	host.RunOnLoop("flood claims", func() {
		for range 20 * 1800 / len(cluster.Hosts) {
			host.Node.Overlay.Multicast(messaging.Fleet, []hostid.Node{1}, messaging.KindClaimRequest, struct{}{})
		}
	})
	require.False(t, host.Node.Overlay.CanFloodClaim())
}

func TestClaimReachesItsOwnerThroughARelayAfterManyOthers(t *testing.T) {
	cluster, owner, requester := cutLinkToOwner(t)
	exhaustFloodBudget(t, cluster, requester)
	require.NoError(t, requester.Claim(refilltest.FindLowestFree(owner)).Wait().Err)
}

func TestClaimReachesEveryOwnerAcrossOneCutLinkWithoutAFlood(t *testing.T) {
	t.Parallel()
	cluster := refilltest.StartCluster(t, "10.32.0.0/20", 16, 16)
	requester := cluster.Hosts[0]
	for _, owner := range cluster.Hosts[1:] {
		cluster.Partition([]*simulator.Host{owner}, []*simulator.Host{requester})
		cluster.RunFor(time.Minute)
		exhaustFloodBudget(t, cluster, requester)
		require.NoError(t, requester.Claim(refilltest.FindLowestFree(owner)).Wait().Err, "the owner is %s", owner)
		cluster.Heal()
		cluster.RunFor(time.Minute)
	}
	require.Zero(t, cluster.SumCounters()["claims.floods_sent"])
}

func TestClaimIsRelayedOnceAndNeverToASlowOwner(t *testing.T) {
	for name, test := range map[string]struct {
		stop          func(*simulator.Host)
		expectedCount uint64
	}{"dead": {(*simulator.Host).Crash, 1}, "paused": {(*simulator.Host).Pause, 0}} {
		t.Run(name, func(t *testing.T) {
			cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
			// The first voter coordinates the rounds, which use relays too.
			voters := cluster.Hosts[0].Node.Replica.Epochs()[0].Voters
			owner, requester := cluster.FindHost(voters[1].Node), cluster.FindHost(voters[2].Node)
			offset := refilltest.FindLowestFree(owner)
			test.stop(owner)
			exhaustFloodBudget(t, cluster, requester)
			require.Error(t, requester.Claim(offset).Wait().Err)
			require.Equal(t, test.expectedCount, requester.Counters["overlay.messages_through_relay"])
		})
	}
}

func TestClaimReachesItsOwnerThroughAThirdSiteAfterManyOthers(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/20", 8, 8, 8)
	owners, requesters := cluster.Hosts[:8], cluster.Hosts[8:16]
	cluster.Partition(owners, requesters)
	cluster.RunFor(time.Minute)
	// A single pair of hosts may happen to have a route.
	for index, owner := range owners {
		exhaustFloodBudget(t, cluster, requesters[index])
		require.NoError(t, requesters[index].Claim(refilltest.FindLowestFree(owner)).Wait().Err, "the owner is %s", owner)
	}
}

func TestClaimReachesItsOwnerAcrossANewCutAfterManyOthers(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	owner, requester := cluster.Hosts[0], cluster.Hosts[1]
	exhaustFloodBudget(t, cluster, requester)
	cluster.Partition([]*simulator.Host{owner}, []*simulator.Host{requester})
	knownbug.ExpectFailure(t, "N284", requester.Claim(refilltest.FindLowestFree(owner)).Wait().Err, "has not granted it")
}

func TestClaimFromAnotherSiteWaitsForNoOtherExport(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/22", InterSiteDelay: 250 * time.Microsecond}, 3, 3)
	cluster.RunFor(refilltest.SettleTime)
	for _, owner := range sites[0] {
		call := sites[1][0].Claim(refilltest.FindLowestFree(owner)).Wait()
		require.NoError(t, call.Err)
		require.Less(t, call.Latency, 10*time.Millisecond)
	}
}
