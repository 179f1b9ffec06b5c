package membership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hostid"
	"ringlet/internal/testing/simulator"
)

const depotCount = 24

// requireSpreadVoters requires that each of depots has borrowed two hosts of hub, and that no pair serves many.
func requireSpreadVoters(t *testing.T, cluster *simulator.Cluster, hub, depots []*simulator.Host) {
	pairCounts := map[[2]hostid.Node]int{}
	for _, depot := range depots {
		var pair []hostid.Node
		for _, voter := range listVoters(cluster, depot) {
			if voter != depot {
				require.Contains(t, hub, voter, "a voter of %s", depot)
				pair = append(pair, voter.ID().Node)
			}
		}
		require.Len(t, pair, 2)
		pairCounts[[2]hostid.Node{min(pair[0], pair[1]), max(pair[0], pair[1])}]++
	}
	for _, count := range pairCounts {
		require.LessOrEqual(t, count, len(depots)/4)
	}
}

func TestSmallSitesBorrowDifferentVotersOfAHub(t *testing.T) {
	for _, isFounder := range []bool{true, false} {
		cluster := simulator.NewForTest(t, simulator.Options{CIDR: "10.32.0.0/20"})
		hub := cluster.AddHosts("hub", 16)
		if !isFounder {
			cluster.Bootstrap()
		}
		var depots []*simulator.Host
		for index := range depotCount {
			depots = append(depots, cluster.AddHost(fmt.Sprint("depot", index)))
		}
		if isFounder {
			cluster.Bootstrap()
		}
		cluster.RunFor(30 * time.Second)
		require.Len(t, hub[0].Node.Replica.Epochs(), depotCount+1)
		requireSpreadVoters(t, cluster, hub, depots)
	}
}

// While the hub has three hosts, every site borrows two of those.
func TestRoundReplacesAVoterThatTooManySitesHaveBorrowed(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{CIDR: "10.32.0.0/20"})
	hub := cluster.AddHosts("hub", 3)
	var depots []*simulator.Host
	for index := range depotCount {
		depots = append(depots, cluster.AddHost(fmt.Sprint("depot", index)))
	}
	cluster.Bootstrap()
	hub = append(hub, cluster.AddHosts("hub", 37)...)
	cluster.RunFor(30 * time.Second)
	for _, depot := range depots {
		depot.RunOnLoop("request", depot.Node.Membership.RequestRound)
		cluster.RunFor(2 * time.Second)
	}
	requireSpreadVoters(t, cluster, hub, depots)
}
