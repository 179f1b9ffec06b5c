package verification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// moveHost cuts the power of host, and gives it a machine at endpoint.
func moveHost(cluster *simulator.Cluster, host *simulator.Host, endpoint string) {
	host.CutPower()
	host.Config.Endpoint, host.Machine = endpoint, cluster.Network.AddMachine(endpoint, host.Config.Site)
}

func TestHostThatStillHasItsFormerEndpointDefersNothing(t *testing.T) {
	for _, isAlias := range []bool{false, true} {
		cluster, hosts := startCluster(t, 4)
		host, formerEndpoint := hosts[3], hosts[3].Config.Endpoint
		moveHost(cluster, host, "fallback:7946")
		host.Start()
		host.Node.Verifier.SetAliasCheck(func(endpoint string) bool { return isAlias && endpoint == formerEndpoint })
		require.True(t, cluster.RunUntil(verification.PeerTimeout, func() bool { return host.Node.CheckConfirmed() == nil }))
		require.Equal(t, !isAlias, host.Node.Allocator.Counts().HasDeferral)
	}
}

func TestPausedMemberThatHasTakenThePreviousEndpointDelaysNoReboot(t *testing.T) {
	cluster, hosts := startCluster(t, 5)
	paused, rebooted, endpoint := hosts[3], hosts[4], hosts[4].Config.Endpoint
	moveHost(cluster, rebooted, "new:7946")
	moveHost(cluster, paused, endpoint)
	paused.Start()
	cluster.RunFor(time.Minute)
	paused.Pause()
	cluster.RunFor(time.Minute)
	rebooted.Start()
	cluster.RunFor(verification.PeerTimeout)
	require.NoError(t, rebooted.Node.CheckConfirmed())
}

// Site a uses up its own space, and then needs exports.
func TestFewStartsWaitAfterAllHostsHaveBootedWithNewEndpoints(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/21", InterSiteDelay: 15 * time.Millisecond}, 3, 3, 3)
	for _, host := range cluster.Hosts {
		moveHost(cluster, host, "new-"+host.Config.Endpoint)
	}
	cluster.SetSeeds(sites[0]...)
	for _, host := range cluster.Hosts {
		host.Config.Seeds = cluster.Seeds
		host.Start()
	}
	cluster.RunFor(time.Minute)
	var calls []*simulator.Call[block.Offset]
	for range 600 {
		for _, host := range sites[0] {
			calls = append(calls, host.AllocateNext())
		}
		cluster.RunFor(20 * time.Millisecond)
	}
	lateCalls := slices.DeleteFunc(calls, func(call *simulator.Call[block.Offset]) bool {
		require.NoError(t, call.Wait().Err)
		return call.Latency < 10*time.Millisecond
	})
	require.True(t, sites[1][0].Node.Allocator.Counts().HasDeferral)
	t.Logf("%d of %d starts took 10 ms or more", len(lateCalls), len(calls))
	require.Less(t, len(lateCalls), len(calls)/100)
}

func TestCloneWaitsForAPausedOriginalAtTheEndpointOfAnEarlierMember(t *testing.T) {
	cluster, hosts := startCluster(t, 5)
	earlier, original := hosts[3], hosts[4]
	earlier.Destroy()
	moveHost(cluster, original, earlier.Config.Endpoint)
	original.Start()
	cluster.RunFor(time.Minute)
	original.Pause()
	cluster.RunFor(time.Minute)
	clone := original.Clone(original.Disk.CopyImage())
	cluster.RunFor(time.Minute)
	require.ErrorContains(t, clone.Node.CheckConfirmed(), "may be a clone")
}

func TestRebootDoesNotWaitForAPausedHostThatNoRoundHasRecordedAtThePreviousEndpoint(t *testing.T) {
	cluster, hosts := startCluster(t, 5)
	paused, rebooted, endpoint := hosts[3], hosts[4], hosts[4].Config.Endpoint
	moveHost(cluster, rebooted, "new:7946")
	moveHost(cluster, paused, endpoint)
	paused.Start()
	paused.Pause()
	rebooted.Start()
	cluster.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "N399", rebooted.Node.CheckConfirmed(), "accepts connections but does not answer")
}
