package membership_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/membership"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

const drainTimeout = 30 * time.Second

func requireDrained(t *testing.T, cluster *simulator.Cluster, hosts ...*simulator.Host) {
	t.Helper()
	require.True(t, cluster.DrainHosts(drainTimeout, hosts, func(*simulator.Host) {}))
}

func getRemainingVote(host *simulator.Host) string {
	return host.RequestDrain(api.DrainRequest{}).Wait().Result.RemainingVote
}

func requireJoinAndReclaim(t *testing.T, cluster *simulator.Cluster, site string) {
	t.Helper()
	joiner := cluster.AddHost(site)
	require.True(t, cluster.PollUntil(time.Minute, joiner.IsServing))
	cluster.RequireWithin(time.Minute, cluster.ExplainStrandedSpace)
}

func TestHostsCanBeTerminatedAsSoonAsTheirDrainsReturn(t *testing.T) {
	for _, test := range []struct {
		previousCount, addedCount int
		otherSites                []int
		version                   replica.Version
	}{
		{3, 3, nil, replica.Version6}, {3, 1, nil, replica.Version6}, {3, 3, nil, replica.Version5}, {30, 2, nil, replica.Version6},
		// The drained hosts are also the borrowed voters of the other sites.
		{6, 1, []int{1, 2}, replica.Version6},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				options := simulator.Options{Seed: seed, CIDR: "10.32.0.0/22", HasFenceHook: true, FoundingVersion: test.version}
				cluster, sites := simulator.NewBootstrapped(t, options, append([]int{test.previousCount}, test.otherSites...)...)
				added := cluster.AddHosts("a", test.addedCount)
				cluster.RunFor(10 * time.Second)
				cluster.SetSeeds(added...)
				if test.version < replica.Version6 {
					require.False(t, cluster.DrainHosts(drainTimeout, sites[0], func(*simulator.Host) { require.Fail(t, "a voter's drain has succeeded") }))
					require.NoError(t, added[0].RaiseVersion().Wait().Err)
				}
				require.True(t, cluster.DrainHosts(drainTimeout, sites[0], (*simulator.Host).Destroy))
				requireJoinAndReclaim(t, cluster, "a")
				require.Len(t, added[0].Node.Replica.Epochs(), len(sites), "a joiner has needed a new domain")
			}
		})
	}
}

func TestDrainWaitsForARoundThatTheHostHasAnsweredBefore(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4)
	host := sites[0][3]
	requireDrained(t, cluster, host)
	cluster.RunFor(10 * time.Second)
	var held []*simulator.Message
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindProposal {
			held = append(held, message)
		} else {
			message.Deliver()
		}
	}
	host.RequestDrain(api.DrainRequest{Cancels: true})
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return len(held) > 0 }))
	require.False(t, getEpoch(host).IsRecentVoter(host.ID().Node))
	require.NotEmpty(t, getRemainingVote(host), "the held proposal makes the host a voter")
}

func TestDrainOutlastsAPowerLossUntilItIsCanceled(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4)
	host, node := sites[0][0], sites[0][0].ID().Node
	require.NoError(t, host.RequestDrain(api.DrainRequest{}).Wait().Err)
	host.CutPower()
	host.Start()
	require.True(t, cluster.WaitForQuiescence(5*time.Minute))
	require.Equal(t, epoch.DrainedNodes{node}, getEpoch(sites[0][1]).ListDrainedNodes())
	require.False(t, getEpoch(host).IsRecentVoter(node))
	require.Zero(t, host.Node.Allocator.Counts().Owned)

	require.NoError(t, host.RequestDrain(api.DrainRequest{Cancels: true}).Wait().Err)
	host.CutPower()
	host.Start()
	require.True(t, cluster.WaitForQuiescence(5*time.Minute))
	require.Empty(t, getEpoch(sites[0][1]).ListDrainedNodes())
	require.True(t, getEpoch(host).Voters.Contains(node))
	require.Positive(t, host.Node.Allocator.Counts().Free)
}

func TestAutoscalerCancelsOnlyItsOwnDrain(t *testing.T) {
	_, sites := simulator.NewBootstrapped(t, simulator.Options{}, 2)
	host := sites[0][0]
	for _, step := range []struct {
		request  api.DrainRequest
		expected membership.DrainSource
	}{
		{api.DrainRequest{IsFromAutoscaler: true}, membership.DrainedByAutoscaler},
		{api.DrainRequest{IsFromAutoscaler: true, Cancels: true}, membership.NotDrained},
		{api.DrainRequest{IsFromAutoscaler: true}, membership.DrainedByAutoscaler},
		{api.DrainRequest{}, membership.DrainedByOperator},
		{api.DrainRequest{IsFromAutoscaler: true}, membership.DrainedByOperator},
		{api.DrainRequest{IsFromAutoscaler: true, Cancels: true}, membership.DrainedByOperator},
		{api.DrainRequest{Cancels: true}, membership.NotDrained},
	} {
		host.RequestDrain(step.request).Wait()
		require.Equal(t, step.expected, host.Node.Membership.GetDrainSource(), "%+v", step.request)
	}
}

// An autoscaler may taint every node before it starts their replacements, which may be in a new site.
func TestFullyDrainedClusterKeepsItsVotersUntilAHostJoins(t *testing.T) {
	for _, site := range []string{"a", "b"} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 3)
		require.False(t, cluster.DrainHosts(drainTimeout, sites[0], func(*simulator.Host) { require.Fail(t, "a drain has succeeded") }))
		require.True(t, cluster.WaitForQuiescence(5*time.Minute))
		require.Len(t, getEpoch(sites[0][0]).Voters, 3)
		require.Contains(t, getRemainingVote(sites[0][0]), "every other active host is drained too")

		added := cluster.AddHosts(site, 2)
		cluster.RunFor(10 * time.Second)
		cluster.SetSeeds(added...)
		for _, host := range sites[0] {
			require.Empty(t, getRemainingVote(host))
		}
		simulator.DestroyHosts(sites[0]...)
		require.NoError(t, added[0].Reclaim(true, sites[0][0].ID(), sites[0][1].ID(), sites[0][2].ID()).Wait().Err)
		requireJoinAndReclaim(t, cluster, site)
	}
}

func TestDrainWithoutAQuorumFinishesAfterTheHeal(t *testing.T) {
	cluster, host := createBorrowedVoter(t)
	cluster.IsolateSite("b")
	require.False(t, cluster.DrainHosts(drainTimeout, []*simulator.Host{host}, func(*simulator.Host) {}))
	require.Contains(t, getRemainingVote(host), `no quorum (a majority of the 3 voters) of site "b"`)
	cluster.Heal()
	requireDrained(t, cluster, host)
}

func TestDrainedHostGetsNoTakeover(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	requireDrained(t, cluster, sites[0][:3]...)
	destroyed := sites[0][3]
	cluster.AddHosts("a", 2)
	cluster.RunFor(10 * time.Second)
	require.NoError(t, sites[0][4].Reclaim(true, simulator.DestroyHosts(destroyed)...).Wait().Err)
	newest := getEpoch(sites[0][4])
	require.NotEmpty(t, newest.Records)
	for _, record := range newest.Records {
		require.False(t, newest.ListDrainedNodes().Contains(record.Owner.Node))
	}
}

func TestLastUndrainedHostVotesAgainAfterARefusedLeave(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	requireDrained(t, cluster, sites[0][:2]...)
	require.ErrorContains(t, sites[0][2].Leave().Wait().Err, "not leaving or drained")
	cluster.RunFor(drainTimeout)
	require.Equal(t, epoch.Voters{sites[0][2].ID()}, getEpoch(sites[0][0]).Voters)
}

func TestDrainedHostFoundsNoDomainBesideAnUndrainedOne(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 6)
	requireDrained(t, cluster, sites[0][1:]...)
	for _, site := range []string{"b", "c", "d"} {
		require.True(t, cluster.PollUntil(time.Minute, cluster.AddHost(site).IsServing))
	}
	for _, drained := range sites[0][1:] {
		require.Zero(t, drained.Counters["membership.domain_founded"])
	}
}

func TestCanceledDrainInAnotherSiteReplacesTheDrainedVoters(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 2, 1)
	require.False(t, cluster.DrainHosts(time.Second, cluster.Hosts, func(*simulator.Host) {}))
	require.True(t, cluster.WaitForQuiescence(5*time.Minute))
	require.Len(t, getEpoch(sites[0][0]).Voters, 3)
	sites[1][0].RequestDrain(api.DrainRequest{Cancels: true})
	cluster.RunFor(10 * time.Second)
	require.Equal(t, epoch.Voters{sites[1][0].ID()}, getEpoch(sites[0][0]).Voters)
}

// The rounds of site b find no replacement during the split, so they back off for longer than the command waits.
func TestDrainedSiteBorrowsAHostAsSoonAsItsDrainIsCanceled(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	cluster.IsolateSite("b")
	require.False(t, cluster.DrainHosts(2*time.Minute, cluster.Hosts, func(*simulator.Host) {}))
	cluster.Heal()
	require.True(t, cluster.WaitForQuiescence(5*time.Minute))
	require.Contains(t, getRemainingVote(sites[1][0]), "every other active host is drained too")
	sites[0][0].RequestDrain(api.DrainRequest{Cancels: true})
	cluster.RunFor(5 * time.Second)
	for _, host := range sites[1] {
		require.Empty(t, getRemainingVote(host))
	}
}

func TestDrainOfOneHostLeavesTheFailuresThatASiteTolerates(t *testing.T) {
	for _, siteSizes := range [][]int{{3}, {5}, {1, 1, 1}} {
		t.Run(fmt.Sprint(siteSizes), func(t *testing.T) {
			t.Parallel()
			cluster, _ := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, siteSizes...)
			survivor, drained, failed := cluster.Hosts[0], cluster.Hosts[1], cluster.Hosts[2:2+len(cluster.Hosts)/2]
			drained.RequestDrain(api.DrainRequest{})
			require.True(t, cluster.WaitForQuiescence(5*time.Minute))
			require.Empty(t, getRemainingVote(drained))
			cluster.SetSeeds(survivor)
			require.NoError(t, survivor.Reclaim(true, simulator.DestroyHosts(failed...)...).Wait().Err)
			requireJoinAndReclaim(t, cluster, "a")
		})
	}
}

func TestSiteWithADrainedHostToleratesAFailureAfterAnotherHostsOutage(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	destroyed, drained, returning := sites[0][0], sites[0][1], sites[0][2]
	requireDrained(t, cluster, drained)
	returning.Crash()
	require.True(t, cluster.RunUntil(5*time.Minute, func() bool { return getEpoch(destroyed).HasState(returning.ID(), epoch.Suspended) }))
	cluster.RunFor(15 * time.Second)
	ids := simulator.DestroyHosts(destroyed)
	returning.Start()
	cluster.RunFor(time.Minute)
	reclaim := returning.Reclaim(true, ids...).Wait()
	require.NoError(t, reclaim.Err)
	var violation error
	if report := reclaim.Result[0]; report.IsRefused {
		violation = errors.New(report.Explanation)
	}
	knownbug.ExpectFailure(t, "N683", violation, "no quorum")
}

// A daemon of commit 6a547762 confirms its snapshot with a majority of the voters, and ignores the drained members.
func TestDrainsBelowVersion6LeaveNoMajorityOfVotersToTwoOfSevenHosts(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: replica.Version5}, 7)
	restored, outdated := sites[0][0], sites[0][1]
	for _, host := range sites[0][1:] {
		host.RequestDrain(api.DrainRequest{})
	}
	require.True(t, cluster.WaitForQuiescence(5*time.Minute))
	require.False(t, getEpoch(restored).Voters.IsMajority(paxos.NodeSet{restored.ID().Node: true, outdated.ID().Node: true}))
	require.Len(t, getEpoch(restored).Voters, 7)
	require.Len(t, getEpoch(restored).ListDrainedNodes(), 6)
	require.Contains(t, getRemainingVote(outdated), "cluster-version raise")

	// The votes move without another command, also that of a host which is down during the raise.
	outdated.Crash()
	require.NoError(t, restored.RaiseVersion().Wait().Err)
	outdated.Start()
	require.True(t, cluster.WaitForQuiescence(5*time.Minute))
	require.Equal(t, epoch.Voters{restored.ID()}, getEpoch(restored).Voters)
}

// An autoscaler does not wait for the command.
func TestSiteBelowVersion6KeepsItsQuorumWhenDrainedHostsAreTerminated(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: replica.Version5}, 6)
	drained := sites[0][:3]
	cluster.DrainHosts(drainTimeout, drained, func(*simulator.Host) {})
	reclaim := sites[0][3].Reclaim(true, simulator.DestroyHosts(drained...)...).Wait()
	require.NoError(t, reclaim.Err)
	var violation error
	if report := reclaim.Result[0]; report.IsRefused {
		violation = errors.New(report.Explanation)
	}
	knownbug.ExpectFailure(t, "N531", violation, "no quorum")
}

// The host is no voter, but has answered the pending round as a candidate.
func TestDrainWaitsForARoundThatTheHostHasAnsweredBeforeTheRaise(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: replica.Version5, MaxVoterCount: 3}, 4)
	cluster.RunFor(time.Minute)
	host, voters := listNonVoters(cluster, sites[0])[0], listVoters(cluster, sites[0][0])
	requireDrained(t, cluster, host)
	require.True(t, cluster.WaitForQuiescence(5*time.Minute))
	isProposed := false
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindProposal {
			isProposed = true
		} else {
			message.Deliver()
		}
	}
	voters[2].Crash()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return isProposed }))
	require.NoError(t, host.ForceVersion().Wait().Err)
	require.NotEmpty(t, getRemainingVote(host), "the pending proposal makes the host a voter")
}

// The first drain has succeeded on a host that still votes.
func TestSpareVoterCanBeTerminatedAfterFurtherDrains(t *testing.T) {
	for _, drainedCount := range []int{1, 2} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
		spare := sites[0][0]
		requireDrained(t, cluster, spare)
		require.True(t, getEpoch(spare).IsSpareVoter(spare.ID().Node))
		for _, host := range sites[0][1 : 1+drainedCount] {
			host.RequestDrain(api.DrainRequest{})
		}
		require.True(t, cluster.WaitForQuiescence(5*time.Minute))
		require.False(t, getEpoch(spare).IsRecentVoter(spare.ID().Node))
	}
}

func TestLeaveGivesNoVoteToAHostWhoseDrainHasSucceeded(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	requireDrained(t, cluster, sites[0][:2]...)
	last := sites[0][2]
	leave := last.Leave()
	require.True(t, cluster.RunUntil(time.Minute, func() bool {
		require.Equal(t, epoch.Voters{last.ID()}, getEpoch(last).Voters)
		return !leave.IsRunning()
	}))
	require.ErrorContains(t, leave.Err, "not leaving or drained")
}

func TestFullyDrainedSiteSlowsItsRoundsDuringASplit(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	cluster.IsolateSite("a")
	for _, host := range sites[0] {
		host.RequestDrain(api.DrainRequest{})
	}
	cluster.RunFor(2 * time.Minute)
	firstNumber := getEpoch(sites[0][0]).Number
	cluster.RunFor(2 * time.Minute)
	require.LessOrEqual(t, getEpoch(sites[0][0]).Number-firstNumber, uint32(12))
	cluster.Heal()
	require.True(t, cluster.PollUntil(drainTimeout, func() bool { return getRemainingVote(sites[0][0]) == "" }))
}
