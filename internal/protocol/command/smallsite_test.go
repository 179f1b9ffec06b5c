package command_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator"
)

// The site of one host borrows a majority of its voters from the deciding site.
func TestPlanChangeSurvivesTheLossOfTheSiteThatLendsVoters(t *testing.T) {
	for name, isolationDuration := range map[string]time.Duration{"voter": 0, "former voter": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 1)
			operator, survivor := sites[0][0], sites[1][0]
			require.Equal(t, operator.ID().Domain, operator.Node.Replica.Plan().Domain)
			prefix := findOwnedPrefix(cluster, operator)
			change := block.Change{Reserved: &block.Reservation{Prefix: prefix}}
			cluster.Isolate(survivor)
			cluster.RunFor(isolationDuration)
			voters := operator.Node.Replica.Epoch(survivor.ID().Domain).Voters
			require.Equal(t, isolationDuration == 0, voters.Contains(survivor.ID().Node))
			requireRefusal(t, operator.ChangePlan(change).Wait().Err, advice.CausePlanUnconfirmed, `"b"`)

			cluster.Heal()
			cluster.RequireConvergence(time.Minute)
			require.NoError(t, operator.ChangePlan(change).Wait().Err)
			simulator.DestroyHosts(sites[0]...)
			require.NoError(t, survivor.Recover().Wait().Err)
			offset, _ := survivor.Node.Replica.Plan().ToOffset(prefix.Addr())
			require.True(t, survivor.Node.Replica.Plan().IsReserved(offset))
		})
	}
}

func TestPlanChangeNeedsNoSmallSiteOnceTwoOtherSitesHaveIt(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3, 1)
	operator := sites[0][0]
	cluster.Isolate(sites[2][0])
	change := block.Change{Reserved: &block.Reservation{Prefix: findOwnedPrefix(cluster, operator)}}
	require.NoError(t, operator.ChangePlan(change).Wait().Err)
}

func TestPlanChangeNeedsNoSiteWhoseOnlyHostIsReclaimed(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 1)
	operator, lost := sites[0][0], sites[1][0]
	lostID := lost.ID()
	lost.Destroy()
	cluster.RunFor(5 * time.Minute)
	require.NoError(t, operator.Reclaim(true, lostID).Wait().Err)
	change := block.Change{Reserved: &block.Reservation{Prefix: findOwnedPrefix(cluster, operator)}}
	require.NoError(t, operator.ChangePlan(change).Wait().Err)
}
