package membership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/membership"
	"ringlet/internal/testing/simulator"
)

// createLostQuorum returns a cluster in which 3 of the 5 hosts of site b are destroyed.
func createLostQuorum(t *testing.T, seed uint64) (*simulator.Cluster, [][]*simulator.Host, []hostid.ID) {
	cluster, sites := createCluster(t, simulator.Options{Seed: seed}, 4, 5)
	return cluster, sites, destroyHosts(sites[1][2:]...)
}

func TestRecoverNeedsEveryHostToAnswerOrBeDestroyed(t *testing.T) {
	cluster, sites, destroyed := createLostQuorum(t, 1)
	operator, other := sites[0][0], sites[0][3]
	require.ErrorContains(t, operator.Recover(destroyed[1:]...).Wait().Err, destroyed[0].String())
	require.ErrorContains(t, operator.Recover(append(destroyed, other.ID())...).Wait().Err, "declared destroyed but have answered")
	other.Pause()
	require.ErrorContains(t, operator.Recover(destroyed...).Wait().Err, other.ID().String())
	require.Zero(t, countEvents(cluster, "recovery_promised"))
}

func TestConcurrentAndRepeatedRecoveriesAgree(t *testing.T) {
	for seed := range uint64(20) {
		cluster, _, destroyed := createLostQuorum(t, seed)
		joiner := cluster.AddHost("b")
		cluster.RunFor(10 * time.Second)
		var calls []*simulator.Call[membership.RecoverResult]
		for _, host := range cluster.FilterHosts((*simulator.Host).IsRunning) {
			calls = append(calls, host.Recover(destroyed...))
			cluster.RunFor(time.Duration(seed) * 5 * time.Millisecond)
		}
		for _, call := range calls {
			require.NoError(t, call.Wait().Err)
		}
		cluster.RequireWithin(10*time.Second, cluster.ExplainStrandedSpace)
		repeated := joiner.Recover(destroyed...).Wait()
		require.NoError(t, repeated.Err)
		require.Empty(t, repeated.Result.Epochs)
		cluster.RequireFullAllocation(joiner)
	}
}

func TestRecoveryFinishesAfterItsCoordinatorIsDestroyed(t *testing.T) {
	for _, event := range []string{"recovery_promised", "recovery_committed"} {
		for _, delay := range []time.Duration{0, time.Millisecond, 30 * time.Millisecond, 60 * time.Millisecond} {
			t.Run(fmt.Sprint(event, "+", delay), func(t *testing.T) {
				cluster, sites, destroyed := createLostQuorum(t, 1)
				coordinator := sites[1][0]
				coordinator.Recover(destroyed...)
				require.True(t, cluster.RunUntil(time.Minute, func() bool { return coordinator.Counters["membership."+event] > 0 }))
				cluster.RunFor(delay)
				destroyed = append(destroyed, destroyHosts(coordinator)...)
				sites[1][1].Reboot()
				cluster.RunFor(10 * time.Second)
				require.NoError(t, sites[0][0].Recover(destroyed...).Wait().Err)
				cluster.RequireWithin(10*time.Second, cluster.ExplainStrandedSpace)
			})
		}
	}
}

func TestEpochsOfLostVotersDoNotOverrideRecovery(t *testing.T) {
	cluster, sites := createCluster(t, simulator.Options{}, 3, 3)
	lost := sites[1]
	cluster.IsolateSite("b")
	cluster.SetSeeds(lost...)
	for range 4 {
		joiner := cluster.AddHost("b")
		cluster.RunFor(5 * time.Second)
		require.NoError(t, joiner.Leave().Wait().Err)
	}
	image := lost[0].Disk.CopyImage()
	destroyed := destroyHosts(lost...)
	cluster.RunFor(time.Minute)
	cluster.Heal()
	require.NoError(t, sites[0][0].Recover(destroyed...).Wait().Err)
	cluster.RequireWithin(10*time.Second, cluster.ExplainStrandedSpace)

	lost[0].RestoreDisk(image)
	cluster.RequireWithin(30*time.Second, cluster.ExplainStrandedSpace)
	require.True(t, getEpoch(lost[0]).IsRetired(destroyed[0]))
}
