package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/recovery"
	"ringlet/internal/testing/simulator"
)

// createLostQuorum returns a cluster in which 3 of the 5 hosts of site b are destroyed.
func createLostQuorum(t *testing.T, seed uint64) (*simulator.Cluster, [][]*simulator.Host, []hostid.ID) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed}, 4, 5)
	return cluster, sites, simulator.DestroyHosts(sites[1][2:]...)
}

func TestRecoverRefusesALiveHostAndTheSmallerSideOfASplit(t *testing.T) {
	cluster, sites, destroyed := createLostQuorum(t, 1)
	operator, other := sites[0][0], sites[0][3]
	require.ErrorContains(t, operator.Recover(append(destroyed, other.ID())...).Wait().Err, "declared destroyed but have answered")
	require.ErrorContains(t, operator.Recover().Wait().Err, `site "b" may still have its quorum`)
	other.HangDisk()
	other.AllocateNext()
	require.ErrorContains(t, operator.Recover(append(destroyed, other.ID())...).Wait().Err, "declared destroyed but have answered")
	other.RepairDisk()
	cluster.Isolate(sites[0][1:]...)
	require.ErrorContains(t, operator.Recover(destroyed...).Wait().Err, "more than half")
	require.Zero(t, cluster.SumCounters()["membership.recovery_promised"])
}

func TestRecoverNeedsEveryHostAtClusterVersion1(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: replica.Version1}, 4, 5)
	destroyed, absent := simulator.DestroyHosts(sites[1][2:]...), sites[0][3]
	absent.Pause()
	require.ErrorContains(t, sites[0][0].Recover(destroyed...).Wait().Err, absent.ID().String())
	require.Zero(t, cluster.SumCounters()["membership.recovery_promised"])
}

func TestOnlyTheTakeoverWaitsForAbsentHosts(t *testing.T) {
	cluster, sites, destroyed := createLostQuorum(t, 1)
	operator, first, second := sites[0][0], sites[0][3], sites[0][2]
	first.CutPower()
	second.CutPower()
	call := operator.Recover(destroyed...).Wait()
	require.NoError(t, call.Err)
	require.Len(t, call.Result.Absent, 2)
	joiner := cluster.AddHost("b")
	cluster.RunFor(time.Hour)
	require.NoError(t, joiner.AllocateNext().Wait().Err)

	// The two are never up together.
	first.Start()
	cluster.RunFor(time.Minute)
	first.CutPower()
	require.Positive(t, operator.Node.Replica.Ring().CountOwned(destroyed[0]))
	require.Contains(t, operator.Node.Membership.ListNotices()[0], second.ID().String())
	second.Start()
	cluster.RunFor(time.Minute)
	require.Zero(t, operator.Node.Replica.Ring().CountOwned(destroyed[0]))
	require.Empty(t, operator.Node.Membership.ListNotices())
}

func TestTakeoverFollowsTheFencingOfAnAbsentHost(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/20"}, 40, 3)
	destroyed, absent := simulator.DestroyHosts(sites[1]...), simulator.DestroyHosts(sites[0][30])
	require.NoError(t, sites[0][0].Recover(destroyed...).Wait().Err)
	cluster.RunFor(time.Minute)
	require.Positive(t, sites[0][0].Node.Replica.Ring().CountOwned(destroyed[0]))
	require.NoError(t, sites[0][0].Reclaim(true, absent...).Wait().Err)
	cluster.RequireWithin(30*time.Second, cluster.ExplainStrandedSpace)
}

func TestConcurrentAndRepeatedRecoveriesAgree(t *testing.T) {
	for seed := range uint64(20) {
		cluster, _, destroyed := createLostQuorum(t, seed)
		joiner := cluster.AddHost("b")
		cluster.RunFor(10 * time.Second)
		var calls []*simulator.Call[recovery.Result]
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
	for _, event := range []string{"membership.recovery_promised", "recovery.committed"} {
		for _, delay := range []time.Duration{0, time.Millisecond, 30 * time.Millisecond, 60 * time.Millisecond} {
			t.Run(fmt.Sprint(event, "+", delay), func(t *testing.T) {
				cluster, sites, destroyed := createLostQuorum(t, 1)
				coordinator := sites[1][0]
				coordinator.Recover(destroyed...)
				require.True(t, cluster.RunUntil(time.Minute, func() bool { return coordinator.Counters[event] > 0 }))
				cluster.RunFor(delay)
				destroyed = append(destroyed, simulator.DestroyHosts(coordinator)...)
				sites[1][1].Reboot()
				cluster.RunFor(10 * time.Second)
				require.NoError(t, sites[0][0].Recover(destroyed...).Wait().Err)
				cluster.RequireWithin(10*time.Second, cluster.ExplainStrandedSpace)
			})
		}
	}
}

func TestEpochsOfLostVotersDoNotOverrideRecovery(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	lost := sites[1]
	cluster.IsolateSite("b")
	cluster.SetSeeds(lost...)
	for range 4 {
		joiner := cluster.AddHost("b")
		cluster.RunFor(5 * time.Second)
		require.NoError(t, joiner.Leave().Wait().Err)
	}
	image := lost[0].Disk.CopyImage()
	destroyed := simulator.DestroyHosts(lost...)
	cluster.RunFor(time.Minute)
	cluster.Heal()
	require.NoError(t, sites[0][0].Recover(destroyed...).Wait().Err)
	cluster.RequireWithin(10*time.Second, cluster.ExplainStrandedSpace)

	lost[0].RestoreDisk(image)
	cluster.RequireWithin(30*time.Second, cluster.ExplainStrandedSpace)
	require.True(t, lost[0].Node.Replica.Epoch(destroyed[0].Domain).IsRetired(destroyed[0]))
}

// A frame of a destroyed host may wait in the socket of a paused host, and so arrive after its report.
func TestAbsentHostClosesItsLinksBeforeItReports(t *testing.T) {
	cluster, sites, destroyed := createLostQuorum(t, 1)
	absent := sites[0][3]
	absent.CutPower()
	require.NoError(t, sites[0][0].Recover(destroyed...).Wait().Err)
	absent.Start()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return absent.Counters["recovery.reports_sent"] > 0 }))
	require.Empty(t, absent.Node.Overlay.Neighbors())
	require.False(t, absent.Node.Membership.AcceptsFrom(destroyed[0].Node))
	cluster.RequireWithin(30*time.Second, cluster.ExplainStrandedSpace)
}

// The second recovery has no host in common with the first, and one host of the first comes back.
func TestRecoveryOutranksAnEarlierOneThatNoResponderKnows(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 3)
	first, second := sites[0][2:], sites[0][:2]
	destroyed := simulator.DestroyHosts(sites[1]...)
	for _, host := range second {
		host.CutPower()
	}
	require.NoError(t, first[0].Recover(destroyed...).Wait().Err)
	cluster.RunFor(time.Minute)
	first[0].CutPower()
	destroyed = append(destroyed, simulator.DestroyHosts(first[1:]...)...)
	for _, host := range second {
		host.Start()
	}
	cluster.RunFor(time.Minute)
	require.NoError(t, second[0].Recover(destroyed...).Wait().Err)
	joiner := cluster.AddHost("b")
	cluster.RunFor(time.Minute)
	require.True(t, joiner.IsServing())
	first[0].Start()
	cluster.RunFor(time.Minute)
	require.NoError(t, second[0].Recover(destroyed...).Wait().Err)
	cluster.RequireWithin(time.Minute, cluster.ExplainStrandedSpace)
	require.Zero(t, cluster.SumCounters()["membership.fenced_while_running"])
}

// BenchmarkFleetReportsAgain measures, in simulated time, the return of a lost
// site's space after the one absent host of a large fleet is declared destroyed.
func BenchmarkFleetReportsAgain(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		cluster, sites := simulator.NewBootstrapped(b, simulator.Options{Seed: seed, CIDR: "10.32.0.0/12", IsLarge: true}, 600, 600, 600)
		operator := sites[0][0]
		destroyed, absent := simulator.DestroyHosts(sites[2]...), simulator.DestroyHosts(sites[1][300])
		cluster.RunFor(time.Minute)
		startedAt := cluster.Now()
		require.NoError(b, operator.Recover(destroyed...).Wait().Err)
		recoveryTime := cluster.Now() - startedAt
		cluster.RunFor(time.Minute)
		operator.Reclaim(true, absent...)
		takeoverTime := cluster.RequireWithin(5*time.Minute, cluster.ExplainStrandedSpace)
		b.Logf("seed %d: recover took %v, the takeover %v, %d reports", seed, recoveryTime, takeoverTime, cluster.SumCounters()["recovery.reports_sent"])
	}
}

func TestRecoverRefusesWhileAMemberOfTheLostDomainIsAbsent(t *testing.T) {
	_, sites, destroyed := createLostQuorum(t, 1)
	sites[1][0].CutPower()
	require.ErrorContains(t, sites[0][0].Recover(destroyed...).Wait().Err, `site "b" may still have its quorum`)
}
