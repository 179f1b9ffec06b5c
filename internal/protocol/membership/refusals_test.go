package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestRefusedLeaveKeepsTheSpace(t *testing.T) {
	_, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	leaver := sites[0][0]
	expected := leaver.Node.Allocator.Counts().Owned
	for _, stopped := range sites[0][2:] {
		stopped.Crash()
	}
	require.ErrorContains(t, leaver.Leave().Wait().Err, "no quorum")
	require.Equal(t, expected, leaver.Node.Allocator.Counts().Owned)
}

// createBorrowedVoter returns the host of site a that the two hosts of site b have borrowed.
func createBorrowedVoter(t *testing.T) (*simulator.Cluster, *simulator.Host) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 2)
	index := slices.IndexFunc(sites[0], func(host *simulator.Host) bool { return getEpoch(sites[1][0]).Voters.Contains(host.ID().Node) })
	return cluster, sites[0][index]
}

func TestHostVotesAgainAfterARefusedLeave(t *testing.T) {
	cluster, leaver := createBorrowedVoter(t)
	pollCount := countEvents(cluster, "round_for_request")
	call := leaver.Leave()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return countEvents(cluster, "round_for_request") > pollCount }))
	cluster.IsolateSite("b")
	require.ErrorContains(t, call.Wait().Err, "no host replaced it")
	require.Len(t, getEpoch(leaver).Voters, 4)
	cluster.RunFor(10 * time.Second)
	require.Len(t, getEpoch(leaver).Voters, 5)
}

func TestHostVotesAgainAfterACrashDuringItsLeave(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	leaver, node := sites[0][4], sites[0][4].ID().Node
	leaver.Leave()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return !getEpoch(leaver).IsRecentVoter(node) }))
	leaver.Crash()
	leaver.Start()
	cluster.RunFor(time.Minute)
	require.Len(t, getEpoch(leaver).Voters, 5)
}

func TestLeaveThatCannotBeUndoneIsNoFailure(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4)
	leaver := sites[0][3]
	call := leaver.Leave()
	require.True(t, cluster.RunUntil(time.Minute, leaver.Node.Membership.HasLeft))
	cluster.Isolate(leaver)
	require.Equal(t, advice.CauseLeaveUnconfirmed, api.ConvertError(call.Wait().Err).Cause)
}

func TestLeaveThatIsCutOffReportsItsOutcome(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4)
	leaver, id := sites[0][3], sites[0][3].ID()
	call := leaver.Leave()
	require.True(t, cluster.RunUntil(time.Minute, leaver.Node.Membership.HasLeft))
	cluster.Isolate(leaver)
	err := call.Wait().Err
	cluster.Heal()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return getEpoch(sites[0][0]).IsRetired(id) }))
	knownbug.ExpectFailure(t, "K20", err, "its site has not recorded that")
}

func TestMistypedIdentityIsRefused(t *testing.T) {
	_, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	id := simulator.DestroyHosts(sites[0][2])[0]
	mistyped := id
	mistyped.Node ^= 0x350
	require.ErrorContains(t, sites[0][0].Reclaim(true, mistyped).Wait().Err, id.String())
	mistyped.Node = ^id.Node
	require.NotContains(t, sites[0][0].Reclaim(true, mistyped).Wait().Result[0].Explanation, "reclaimed")
}

func TestHostThatAnswersACheckIsNotUnreachable(t *testing.T) {
	for seed := range uint64(20) {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed}, 6, 6, 1+4*int(seed%2))
		observer := sites[2][0]
		cluster.Isolate(observer)
		cluster.RunFor(20 * time.Second)
		cluster.Heal()
		require.True(t, cluster.RunUntil(time.Minute, func() bool { return len(observer.Node.Overlay.Neighbors()) > 0 }))
		require.NoError(t, observer.CheckFleet().Wait().Err)
		// The dials from before the heal time out.
		cluster.RunFor(3 * time.Second)
		require.Empty(t, observer.Node.Reclaimer.ListUnreachableHosts(), "seed %d", seed)
		require.Empty(t, observer.Node.Reclaimer.ListMissingQuorums(), "seed %d", seed)
	}
}
