package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/membership"
	"ringlet/internal/simulator"
)

func TestWholeSiteLeavesAtOnce(t *testing.T) {
	for seed := range uint64(10) {
		cluster, sites := createCluster(t, simulator.Options{Seed: seed}, 3, 1+int(seed%5))
		var calls []*simulator.Call[struct{}]
		for _, host := range sites[1] {
			calls = append(calls, host.Leave())
		}
		for _, call := range calls {
			require.NoError(t, call.Wait().Err)
			require.Less(t, call.Latency, 8*time.Second)
		}
		cluster.RequireWithin(5*time.Second, cluster.ExplainStrandedSpace)
		require.True(t, cluster.RunUntil(time.Second, cluster.AddHost("b").IsServing), "the empty domain still admits")
	}
}

func TestLastHostOfClusterCannotLeave(t *testing.T) {
	cluster, _ := createCluster(t, simulator.Options{}, 2, 2)
	for _, host := range cluster.Hosts[1:] {
		require.NoError(t, host.Leave().Wait().Err)
		cluster.RequireWithin(5*time.Second, cluster.ExplainStrandedSpace)
	}
	require.ErrorIs(t, cluster.Hosts[0].Leave().Wait().Err, membership.ErrLastHost)
	cluster.RequireFullAllocation(cluster.Hosts[0])
}

func TestLeaveWithoutQuorumIsRefusedAndHostServesAgain(t *testing.T) {
	cluster, sites := createCluster(t, simulator.Options{}, 5)
	host := sites[0][4]
	cluster.Isolate(sites[0][3:]...)
	cluster.RunFor(10 * time.Second)
	require.Error(t, host.Leave().Wait().Err)
	require.True(t, host.IsServing())
	cluster.Heal()
	cluster.RequireWithin(10*time.Second, cluster.ExplainStrandedSpace)
	require.NoError(t, host.Leave().Wait().Err)
}
