package command_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestHostsOfTwoDomainsOfOneSiteShareSpaceWithoutAQuorum(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	for _, host := range sites[1] {
		host.Crash()
	}
	joiner, founder := cluster.AddHost("b"), sites[1][0]
	require.True(t, cluster.RunUntil(time.Minute, joiner.IsServing))
	for _, host := range sites[1] {
		host.Start()
	}
	cluster.RunFor(time.Minute)
	require.NotEqual(t, founder.ID().Domain, joiner.ID().Domain)
	cluster.Isolate(joiner, founder)
	cluster.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "N136", joiner.Claim(founder.Node.Allocator.CopySpace().Ready.Minimum()).Wait().Err)
}
