package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/membership"
	"ringlet/internal/testing/simulator"
)

func TestWholeSiteLeavesAtOnce(t *testing.T) {
	for seed := range uint64(10) {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed}, 3, 1+int(seed%5))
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
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{}, 2, 2)
	for _, host := range cluster.Hosts[1:] {
		require.NoError(t, host.Leave().Wait().Err)
		cluster.RequireWithin(5*time.Second, cluster.ExplainStrandedSpace)
	}
	require.ErrorIs(t, cluster.Hosts[0].Leave().Wait().Err, membership.ErrLastHost)
	cluster.RequireFullAllocation(cluster.Hosts[0])
}

func TestLeaveWithoutQuorumIsRefusedAndHostServesAgain(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	host := sites[0][4]
	cluster.Isolate(sites[0][3:]...)
	cluster.RunFor(10 * time.Second)
	require.Error(t, host.Leave().Wait().Err)
	require.True(t, host.IsServing())
	cluster.Heal()
	cluster.RequireWithin(10*time.Second, cluster.ExplainStrandedSpace)
	require.NoError(t, host.Leave().Wait().Err)
}

func TestInvitedHostWaitsForRoundBeforeLeaving(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 1)
	invited := sites[0][slices.IndexFunc(sites[0], func(host *simulator.Host) bool { return !getEpoch(sites[1][0]).Voters.Contains(host.ID().Node) })]
	hasAnswered := false
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type == "answer" && message.From == invited && message.To == sites[1][0] {
			hasAnswered = true
		}
		message.Deliver()
	}
	listVoters(cluster, sites[1][0])[2].Destroy()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return hasAnswered }))
	sites[1][0].Pause()
	cluster.RunFor(10 * time.Second)
	require.ErrorContains(t, invited.Leave().Wait().Err, `site "b"`)
	sites[1][0].Resume()
	cluster.RunFor(10 * time.Second)
	require.NoError(t, invited.Leave().Wait().Err)
}
