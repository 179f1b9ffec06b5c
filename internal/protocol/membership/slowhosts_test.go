package membership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

// slowFleet is a hub "a" of 9 hosts and a spoke "b". Its host slow has a container.
type slowFleet struct {
	*simulator.Cluster
	hub, spoke []*simulator.Host
	slow       *simulator.Host
	// operator is a fast host of the hub, and other is another.
	operator, other *simulator.Host
}

// runWithSlowHosts runs test once for each kind of slow host, up to the limits of the manual.
func runWithSlowHosts(t *testing.T, hasFenceHook bool, test func(t *testing.T, f *slowFleet)) {
	const nonVoter, inSpoke = -1, -2
	for _, scenario := range []struct {
		spokeSize, voterRank   int
		roundTrip, syncLatency time.Duration
	}{
		{1, inSpoke, 1400 * time.Millisecond, 0},
		{1, inSpoke, simulator.MaxRoundTrip, 0},
		{3, inSpoke, simulator.MaxRoundTrip, 0},
		{1, inSpoke, simulator.MaxRoundTrip, 400 * time.Millisecond},
		{3, inSpoke, simulator.MaxRoundTrip, simulator.MaxSyncLatency},
		{1, inSpoke, 0, simulator.MaxSyncLatency},
		{1, nonVoter, 0, 700 * time.Millisecond},
		{1, nonVoter, 0, simulator.MaxSyncLatency},
		{1, 0, 0, simulator.MaxSyncLatency},
		{1, 2, 0, simulator.MaxSyncLatency},
	} {
		t.Run(fmt.Sprintf("%v", scenario), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				options := simulator.Options{Seed: seed, HasFenceHook: hasFenceHook, MaxVoterCount: 5}
				cluster, sites := simulator.NewBootstrapped(t, options, 9, scenario.spokeSize)
				f := &slowFleet{Cluster: cluster, hub: sites[0], spoke: sites[1], slow: sites[1][scenario.spokeSize-1]}
				cluster.RunFor(time.Minute)
				nonVoters := listNonVoters(cluster, f.hub)
				if f.operator, f.other = nonVoters[0], nonVoters[1]; scenario.voterRank == nonVoter {
					f.slow = nonVoters[2]
				} else if scenario.voterRank != inSpoke {
					f.slow = listVoters(cluster, f.operator)[scenario.voterRank]
				}
				require.NoError(t, f.slow.AllocateNext().Wait().Err)
				f.slow.Disk.SyncLatency = max(f.slow.Disk.SyncLatency, scenario.syncLatency)
				if scenario.roundTrip > 0 {
					cluster.SetRoundTrip("b", scenario.roundTrip, "a")
				}
				test(t, f)
			}
		})
	}
}

func (f *slowFleet) getSlowEpoch() *epoch.Epoch {
	return f.operator.Node.Replica.Epoch(f.slow.ID().Domain)
}

func TestReclaimRefusesASlowHost(t *testing.T) {
	runWithSlowHosts(t, false, func(t *testing.T, f *slowFleet) {
		id := f.slow.ID()
		call := f.operator.Reclaim(true, id).Wait()
		require.NoError(t, call.Err)
		require.True(t, call.Result[0].IsRefused)
		require.Contains(t, call.Result[0].Explanation, "the host is alive")
		f.RunFor(time.Minute)
		require.Equal(t, id, f.slow.ID())
	})
}

// The declaration skips the command's own guard, as a report of the fence hook does.
func TestRoundFencesNoSlowHost(t *testing.T) {
	runWithSlowHosts(t, false, func(t *testing.T, f *slowFleet) {
		id := f.slow.ID()
		f.operator.RunOnLoop("declare", func() { f.operator.Node.Membership.DeclareDestroyed(id) })
		f.RunFor(time.Minute)
		require.Equal(t, id, f.slow.ID())
		require.True(t, f.getSlowEpoch().HasState(id, epoch.Active))
	})
}

func TestHostIgnoresAReportAboutItself(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4)
	host, id := sites[0][3], sites[0][3].ID()
	host.Disk.SyncLatency = 100 * time.Millisecond
	host.RunOnLoop("declare", func() { host.Node.Membership.DeclareDestroyed(id) })
	cluster.RunFor(time.Minute)
	require.Equal(t, id, host.ID())
}

func TestSlowHostVoidsAMistakenReport(t *testing.T) {
	runWithSlowHosts(t, true, func(t *testing.T, f *slowFleet) {
		id := f.slow.ID()
		f.ReportedMachineIDs[f.slow.Config.MachineID] = true
		f.RunFor(time.Minute)
		require.Equal(t, epoch.HookVoid, f.getSlowEpoch().DecodeHookRecord().GetStatus(id))
		f.slow.Crash()
		f.RunFor(time.Minute)
		require.False(t, f.operator.Node.Membership.HasEnded(id))
	})
}

func TestHostWithAFailedDiskVoidsAMistakenReport(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 5)
	cluster.RunFor(time.Minute)
	observer, failed, id := sites[0][0], sites[0][4], sites[0][4].ID()
	failed.BreakDisk()
	observer.RunOnLoop("request", observer.Node.Membership.RequestRound)
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return getEpoch(observer).HasState(id, epoch.Suspended) }))
	cluster.ReportedMachineIDs[failed.Config.MachineID] = true
	cluster.RunFor(20 * time.Second)
	failed.Crash()
	cluster.RunFor(time.Minute)
	require.False(t, observer.Node.Membership.HasEnded(id))
}

// The host's daemon is too old for the cluster version, so every handshake with it is refused.
func TestRoundFencesNoHostWhoseHandshakesAreRefused(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: replica.MaxVersion - 1}, 5)
	operator, refused, id := sites[0][0], sites[0][4], sites[0][4].ID()
	refused.Crash()
	require.NoError(t, operator.RaiseVersion().Wait().Err)
	cluster.RunFor(time.Second)
	refused.Start()
	refused.Node.Overlay.Self.MaxVersion = replica.MaxVersion - 1
	cluster.RunFor(time.Minute)
	require.Empty(t, refused.Node.Network.Neighbors())
	for _, isDestroyed := range []bool{false, true} {
		if isDestroyed {
			refused.Destroy()
		}
		operator.RunOnLoop("declare", func() { operator.Node.Membership.DeclareDestroyed(id) })
		cluster.RunFor(time.Minute)
		require.Equal(t, isDestroyed, operator.Node.Membership.HasEnded(id))
	}
}

func TestSlowHostReturnsToActiveAndBlocksNoReclaim(t *testing.T) {
	runWithSlowHosts(t, false, func(t *testing.T, f *slowFleet) {
		f.slow.Crash()
		require.True(t, f.RunUntil(time.Minute, func() bool {
			return !f.operator.Node.Replica.Epoch(f.slow.ID().Domain).HasState(f.slow.ID(), epoch.Active)
		}))
		dead := simulator.DestroyHosts(f.other)
		f.RunFor(10 * time.Second)
		f.slow.Start()
		f.RunFor(time.Minute)
		require.NoError(t, f.operator.Reclaim(true, dead...).Wait().Err)
		f.RequireWithin(time.Minute, f.ExplainStrandedSpace)
		require.True(t, f.WaitForQuiescence(5*time.Minute))
	})
}

func TestCommandsWaitForASlowHost(t *testing.T) {
	runWithSlowHosts(t, false, func(t *testing.T, f *slowFleet) {
		for _, host := range []*simulator.Host{f.operator, f.slow} {
			// Its answer waits for this entry.
			f.slow.RunOnLoop("promise", f.slow.Node.Membership.RecordReboot)
			check := host.CheckFleet().Wait()
			require.NoError(t, check.Err)
			require.Empty(t, check.Result.Unreached)
		}
		f.slow.ReleaseAll()
		f.RunFor(time.Minute)
		require.NoError(t, f.slow.Leave().Wait().Err)
	})
}

func TestRecoverWaitsForASlowHost(t *testing.T) {
	runWithSlowHosts(t, false, func(t *testing.T, f *slowFleet) {
		lost := f.AddHosts("c", 4)
		f.RunFor(2 * time.Minute)
		id := f.slow.ID()
		simulator.DestroyHosts(lost...)
		require.NoError(t, f.operator.Recover().Wait().Err)
		f.RequireWithin(2*time.Minute, f.ExplainStrandedSpace)
		require.Equal(t, id, f.slow.ID())
	})
}

func TestDistantSiteJoinsAndGetsItsShare(t *testing.T) {
	for _, hostCount := range []int{1, 3} {
		cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/20"}, 9)
		cluster.SetRoundTrip("b", simulator.MaxRoundTrip, "a")
		spoke := cluster.AddHosts("b", hostCount)
		cluster.RunFor(90 * time.Second)
		require.False(t, slices.ContainsFunc(spoke, func(host *simulator.Host) bool {
			return !host.IsServing() || !getEpoch(host).HasState(host.ID(), epoch.Active)
		}))
		require.Len(t, spoke[0].Node.Replica.Epochs(), 2)
		require.True(t, cluster.WaitForQuiescence(2*time.Minute))
		cluster.IsolateSite("b")
		require.Equal(t, 10, spoke[0].AllocateMany(10))
	}
}

// The transport times a dial on its own, so the timeout of 1 s has passed after 0.9 s of the host's clock.
func TestDistantHostWithASlowClockJoins(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	cluster.SetRoundTrip("b", simulator.MaxRoundTrip, "a")
	joiner := cluster.AddHost("b")
	joiner.Crash()
	joiner.ClockRate = 0.9
	joiner.Start()
	require.True(t, cluster.RunUntil(90*time.Second, joiner.IsServing))
	require.True(t, cluster.WaitForQuiescence(2*time.Minute))
}

// N636: the coordinator's syncs delay every report of the presence check, and inviting a borrowed voter floods that check again.
func TestSlowCoordinatorFencesADestroyedHost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed}, 3, 3)
		cluster.RunFor(time.Minute)
		voters := listVoters(cluster, sites[0][0])
		voters[0].Disk.SyncLatency, sites[1][0].Disk.SyncLatency = simulator.MaxSyncLatency, simulator.MaxSyncLatency
		cluster.SetRoundTrip("a", simulator.MaxRoundTrip, "b")
		operator, id := voters[1], simulator.DestroyHosts(voters[2])[0]
		cluster.RunFor(20 * time.Second)
		operator.RunOnLoop("declare", func() { operator.Node.Membership.DeclareDestroyed(id) })
		require.True(t, cluster.RunUntil(time.Minute, func() bool { return operator.Node.Membership.HasEnded(id) }), "seed %d", seed)
	}
}
