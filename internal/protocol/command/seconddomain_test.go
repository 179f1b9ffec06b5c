package command_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func isolateHostsOfTwoDomains(t *testing.T) (cluster *simulator.Cluster, joiner, founder *simulator.Host) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	for _, host := range sites[1] {
		host.Crash()
	}
	joiner, founder = cluster.AddHost("b"), sites[1][0]
	require.True(t, cluster.RunUntil(time.Minute, joiner.IsServing))
	for _, host := range sites[1] {
		host.Start()
	}
	cluster.RunFor(time.Minute)
	require.NotEqual(t, founder.ID().Domain, joiner.ID().Domain)
	cluster.Isolate(joiner, founder)
	cluster.RunFor(time.Minute)
	return cluster, joiner, founder
}

func TestHostsOfTwoDomainsOfOneSiteShareSpaceWithoutAQuorum(t *testing.T) {
	_, joiner, founder := isolateHostsOfTwoDomains(t)
	knownbug.ExpectFailure(t, "N136", joiner.Claim(founder.Node.Allocator.CopySpace().Ready.Minimum()).Wait().Err,
		"has not granted it")
}

// No epoch links two domains, so the reclaim of the donor cannot wait for the recipient.
func TestReclaimIsSafeAfterAClaimBetweenTwoDomainsOfOneSite(t *testing.T) {
	cluster, joiner, founder := isolateHostsOfTwoDomains(t)
	offset := founder.Node.Allocator.CopySpace().Ready.Minimum()
	isClaimed := joiner.Claim(offset).Wait().Err == nil
	require.NoError(t, cluster.Hosts[0].Reclaim(true, simulator.DestroyHosts(founder)...).Wait().Err)
	cluster.RunFor(time.Minute)
	require.NotEqual(t, isClaimed, cluster.Hosts[0].Claim(offset).Wait().Err == nil, "exactly one of the two claims must succeed")
}
