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

func TestBorrowedVoterLeavesWhileTheBorrowingSiteIsCutOff(t *testing.T) {
	cluster, leaver := createBorrowedVoter(t)
	cluster.IsolateSite("b")
	require.NoError(t, leaver.Leave().Wait().Err)
	require.True(t, cluster.RunUntil(time.Second, leaver.IsDestroyed))
	joiner := cluster.AddHost("b")
	cluster.Heal()
	require.True(t, cluster.RunUntil(time.Minute, joiner.IsServing))
	cluster.RequireWithin(30*time.Second, cluster.ExplainStrandedSpace)
	require.Len(t, joiner.Node.Replica.Epochs(), 2)
}

func TestBorrowedVoterCompletesItsLeaveAfterARestart(t *testing.T) {
	cluster, leaver := createBorrowedVoter(t)
	cluster.IsolateSite("b")
	leaver.Leave()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return leaver.Node.Membership.HasLeft() && leaver.Disk.CountUnsynced() == 0 }))
	leaver.Crash()
	leaver.Start()
	cluster.RunFor(time.Second)
	require.NoError(t, leaver.Leave().Wait().Err)
}

func TestRecoveryServesASiteThatLosesAHostAfterItsBorrowedVoterHasLeft(t *testing.T) {
	cluster, leaver := createBorrowedVoter(t)
	cluster.IsolateSite("b")
	cluster.Hosts[5].Destroy()
	require.NoError(t, leaver.Leave().Wait().Err)
	cluster.Heal()
	cluster.RunFor(30 * time.Second)
	require.NoError(t, cluster.Hosts[6].Recover().Wait().Err)
	cluster.RequireWithin(30*time.Second, cluster.ExplainStrandedSpace)
}

// The two borrowed voters are a majority, and replace the leaver without the site's only host.
func TestBorrowedVoterLeavesWhileASiteOfOneHostIsCutOff(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 1)
	index := slices.IndexFunc(sites[0], func(host *simulator.Host) bool { return getEpoch(sites[1][0]).Voters.Contains(host.ID().Node) })
	cluster.IsolateSite("b")
	require.NoError(t, sites[0][index].Leave().Wait().Err)
	cluster.Heal()
	cluster.RequireWithin(30*time.Second, cluster.ExplainStrandedSpace)
}

func TestBorrowedVoterLeavesIfTheBorrowingSiteIsCutOffAfterThePoll(t *testing.T) {
	cluster, leaver := createBorrowedVoter(t)
	pollCount := countEvents(cluster, "round_for_request")
	call := leaver.Leave()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return countEvents(cluster, "round_for_request") > pollCount }))
	cluster.IsolateSite("b")
	knownbug.ExpectFailure(t, "N102", call.Wait().Err)
	cluster.RunFor(10 * time.Second)
	require.NoError(t, leaver.Leave().Wait().Err)
}

func TestBorrowedVoterLeavesWhileBothOtherVotersOfASiteOfOneHostAreSilent(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 1)
	borrowed := slices.DeleteFunc(slices.Clone(sites[0]), func(host *simulator.Host) bool { return !getEpoch(sites[1][0]).Voters.Contains(host.ID().Node) })
	require.Len(t, borrowed, 2)
	cluster.IsolateSite("b")
	borrowed[1].Crash()
	knownbug.ExpectFailure(t, "N102", borrowed[0].Leave().Wait().Err)
	borrowed[1].Start()
	cluster.RunFor(time.Minute)
	require.NoError(t, borrowed[0].Leave().Wait().Err)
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
	knownbug.ExpectFailure(t, "K20", err)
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
		require.Empty(t, observer.Node.Membership.ListUnreachableHosts(), "seed %d", seed)
		require.Empty(t, observer.Node.Membership.ListMissingQuorums(), "seed %d", seed)
	}
}
