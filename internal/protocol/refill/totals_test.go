package refill_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

// Such a group would be published as a surplus of this domain, which the balancers then order without end.
func TestMatchmakerCountsNoGroupOfAnotherDomain(t *testing.T) {
	_, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4)
	host := sites[0][0]
	neighbor, own := host.Node.Network.Neighbors()[0].Node, host.ID().Domain
	require.True(t, host.Node.Refill.ReportGroup(neighbor, own))
	require.False(t, host.Node.Refill.ReportGroup(neighbor, own+1))
	require.False(t, host.Node.Refill.KeepsEarlierGroup(neighbor, own+1))
	require.True(t, host.Node.Refill.KeepsEarlierGroup(neighbor, own))
}
