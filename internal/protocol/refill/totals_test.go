package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

// Three of the five hosts are matchmakers, so the pairs have two of them, one and none.
func TestFreeCountsAreMissingOnTheSmallSideOfEverySplit(t *testing.T) {
	runOnSeeds(t, 20, "10.32.0.0/24", []int{5}, func(t *testing.T, cluster *simulator.Cluster) {
		for index, first := range cluster.Hosts {
			for _, second := range cluster.Hosts[:index] {
				pair := []*simulator.Host{first, second}
				cluster.Isolate(pair...)
				cluster.RunFor(30 * time.Second)
				for _, host := range pair {
					require.True(t, host.Node.Refill.MayLackReports(host.ID().Domain), "%s during the isolation of %s", host, pair)
				}
				cluster.Heal()
				cluster.RunFor(30 * time.Second)
				for _, host := range cluster.Hosts {
					require.False(t, host.Node.Refill.MayLackReports(host.ID().Domain), "%s after the isolation of %s", host, pair)
					require.InDelta(t, cluster.CountUnusedAddresses(), host.Node.Refill.EstimateFreeCount(host.ID().Domain), 10)
				}
			}
		}
	})
}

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
