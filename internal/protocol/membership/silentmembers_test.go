package membership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

func checkUnreachableCounts(cluster *simulator.Cluster, expected int) error {
	for _, host := range cluster.FilterHosts((*simulator.Host).IsRunning) {
		if count := len(host.Node.Reclaimer.ListUnreachableHosts()); count != expected {
			return fmt.Errorf("%s lists %d unreachable hosts, expected %d", host, count, expected)
		}
	}
	return nil
}

func TestDeadHostsOfASiteWithoutAQuorumAreUnreachable(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 9)
	for _, stopped := range sites[1][:5] {
		stopped.CutPower()
	}
	for range 10 {
		cluster.RunFor(30 * time.Second)
		require.NoError(t, checkUnreachableCounts(cluster, 5))
	}
	for _, stopped := range sites[1][:5] {
		stopped.Start()
	}
	cluster.RunFor(20 * time.Second)
	require.NoError(t, checkUnreachableCounts(cluster, 0))
}

func TestDeadHostsOfASiteWithoutAnyVoterAreUnreachable(t *testing.T) {
	for seed := range uint64(12) {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed}, 3, 30)
		voters := listVoters(cluster, sites[1][0])
		for _, stopped := range voters {
			stopped.CutPower()
		}
		cluster.RunFor(time.Minute)
		for range 60 {
			require.NoError(t, checkUnreachableCounts(cluster, len(voters)), "seed %d", seed)
			cluster.RunFor(5 * time.Second)
		}
		for _, stopped := range voters {
			stopped.Start()
		}
		cluster.RunFor(30 * time.Second)
		require.NoError(t, checkUnreachableCounts(cluster, 0), "seed %d", seed)
	}
}
