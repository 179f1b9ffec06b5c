package verification_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// requireUnconfirmedFor requires that host serves at no time during duration.
func requireUnconfirmedFor(t *testing.T, cluster *simulator.Cluster, host *simulator.Host, duration time.Duration) {
	t.Helper()
	require.False(t, cluster.RunUntil(duration, host.IsServing), "%s serves", host)
	require.Equal(t, node.Unconfirmed, host.Node.State())
}

func TestRecentImageThatItsPeersRefuseNeverServes(t *testing.T) {
	t.Parallel()
	// Two restored hosts of three are a majority of the voters.
	for restoredCount := 1; restoredCount <= 2; restoredCount++ {
		cluster, hosts := restoreRefusedImage(t, restoredCount)
		restored := hosts[:restoredCount]
		requireUnconfirmedFor(t, cluster, hosts[0], 5*time.Minute)
		require.ErrorContains(t, hosts[0].AllocateNext().Wait().Err, "refuses its key")
		for _, host := range restored {
			host.Machine.Key = ""
		}
		requireStaleBeforeServing(t, cluster, hosts[0])
	}
}

// restoreRefusedImage boots the first restoredCount of three hosts with a key that the others refuse. The first has an image.
func restoreRefusedImage(t *testing.T, restoredCount int) (*simulator.Cluster, []*simulator.Host) {
	cluster, hosts := startCluster(t, 3)
	for _, host := range hosts[1:restoredCount] {
		host.CutPower()
	}
	image := copyBeforeGrants(t, cluster, hosts[0], hosts[2])
	for _, host := range hosts[:restoredCount] {
		host.Machine.Key = "before the rotation"
	}
	hosts[0].RestoreDisk(image)
	for _, host := range hosts[1:restoredCount] {
		host.Start()
	}
	return cluster, hosts
}

func TestRefusalOutlastsAPauseAndACut(t *testing.T) {
	t.Parallel()
	for restoredCount := 1; restoredCount <= 2; restoredCount++ {
		cluster, hosts := restoreRefusedImage(t, restoredCount)
		requireUnconfirmedFor(t, cluster, hosts[0], 10*time.Second)
		for _, host := range hosts[:restoredCount] {
			host.Pause()
		}
		cluster.RunFor(time.Minute)
		for _, host := range hosts[:restoredCount] {
			host.Resume()
		}
		requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
		hosts[2].Pause()
		requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
		cluster.Isolate(hosts[:restoredCount]...)
		requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	}
}

func TestRefusedImageStaysUnconfirmedAcrossRestarts(t *testing.T) {
	t.Parallel()
	cluster, hosts := restoreRefusedImage(t, 1)
	cluster.RunFor(time.Second)
	hosts[1].Crash()
	hosts[2].Crash()
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	hosts[0].Crash()
	hosts[0].Start()
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
}

func TestRefusalStopsAProvisionalImage(t *testing.T) {
	t.Parallel()
	cluster, hosts := restoreRefusedImage(t, 1)
	cluster.Isolate(hosts[0])
	hosts[0].Reboot()
	require.True(t, cluster.RunUntil(2*verification.PeerTimeout, hosts[0].IsServing))
	cluster.Heal()
	cluster.RunFor(3 * time.Second)
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	cluster.Isolate(hosts[0])
	hosts[0].Crash()
	hosts[0].Start()
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
}

func TestStalledPeerOutlastsALocalPause(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 2)
	image := copyBeforeGrants(t, cluster, hosts[0], hosts[1])
	hosts[1].Pause()
	hosts[0].RestoreDisk(image)
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	hosts[0].Pause()
	cluster.RunFor(time.Minute)
	hosts[0].Resume()
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
}

// rebootBesideAnotherKey reboots every host, and gives the last one another key.
func rebootBesideAnotherKey(cluster *simulator.Cluster, hosts []*simulator.Host) (countServing func() int) {
	for _, host := range hosts {
		host.CutPower()
	}
	hosts[len(hosts)-1].Machine.Key = "another key"
	for _, host := range slices.Backward(hosts) {
		host.Start()
	}
	cluster.RunFor(time.Minute)
	return func() int {
		return len(cluster.FilterHosts(func(host *simulator.Host) bool { return host.IsServing() && host.Node.CheckConfirmed() == nil }))
	}
}

// Some of the hosts never dial the one that refuses them.
func TestHostBesideARefusedWitnessIsNotProvisional(t *testing.T) {
	runForSeeds(t, []int{4}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		rebootBesideAnotherKey(cluster, hosts)
		for _, host := range hosts {
			require.NotEqual(t, verification.Provisional, host.Node.Verifier.Progress().Phase, "%s", host)
		}
	})
}

// The two hosts have the same inputs as the restored majority of TestRecentImageThatItsPeersRefuseNeverServes.
func TestMajorityRecoversFromAPowerFailureBesideAnotherKey(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 3)
	rebootBesideAnotherKey(cluster, hosts)
	knownbug.ExpectFailure(t, "N606", errors.Join(hosts[0].Node.CheckConfirmed(), hosts[1].Node.CheckConfirmed()), "refuses its key")
}

func TestMajorityRecoversOnceTheRefusingDaemonHasStopped(t *testing.T) {
	t.Parallel()
	for _, hostCount := range []int{3, 6, 12} {
		cluster, hosts := startCluster(t, hostCount)
		countServing := rebootBesideAnotherKey(cluster, hosts)
		hosts[hostCount-1].Crash()
		require.True(t, cluster.RunUntil(30*time.Second, func() bool { return countServing() == hostCount-1 }), "%d hosts", hostCount)
	}
}

func TestRecentImageBehindASlowLinkNeverServes(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{700 * time.Millisecond, time.Second, 1500 * time.Millisecond, 2 * time.Second} {
		for seed := range uint64(16) {
			t.Run(fmt.Sprint(roundTrip, " seed ", seed), func(t *testing.T) {
				cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, HasFastBoot: seed%2 == 0}, 3, 1)
				depot := sites[1][0]
				require.Equal(t, 1, depot.AllocateMany(1))
				cluster.RunFor(10 * time.Second)
				image := depot.Disk.CopyImage()
				require.NoError(t, sites[0][0].Claim(depot.Node.Allocator.CopySpace().Ready.Minimum()).Wait().Err)
				depot.CutPower()
				cluster.RunFor(10 * time.Second)
				depot.Machine.ExtraDelay = roundTrip - 2*cluster.Options.InterSiteDelay
				depot.RestoreDisk(image)
				requireStaleBeforeServing(t, cluster, depot)
			})
		}
	}
}

func TestRebootBehindASlowLinkKeepsRequestsWaitingUntilItsConfirmation(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 1)
	depot := sites[1][0]
	depot.CutPower()
	cluster.RunFor(time.Minute)
	depot.Machine.ExtraDelay = 2*time.Second - 2*cluster.Options.InterSiteDelay
	depot.Start()
	startedAt := cluster.Now()
	require.True(t, cluster.RunUntil(30*time.Second, func() bool { return depot.Node.State() != node.Verifying }))
	require.NoError(t, depot.Node.CheckConfirmed())
	t.Log("confirmed after", cluster.Now()-startedAt)
}

func TestRecentImageBesidePausedPeersNeverServes(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 2)
	image := copyBeforeGrants(t, cluster, hosts[0], hosts[1])
	hosts[1].Pause()
	hosts[0].RestoreDisk(image)
	requireUnconfirmedFor(t, cluster, hosts[0], 5*time.Minute)
	hosts[1].Resume()
	requireStaleBeforeServing(t, cluster, hosts[0])
}

func TestRebootedHostServesOnceItsLivePeerIsGone(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 2)
	hosts[1].Pause()
	hosts[0].Reboot()
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	hosts[1].CutPower()
	require.True(t, cluster.RunUntil(30*time.Second, hosts[0].IsServing))
}

// Only the paused host has the count, and the other peer alone would confirm the image after WitnessTimeout.
func TestImageWaitsForTheHandshakeOfAPausedKeeper(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 3)
	cluster.Isolate(hosts[1])
	cluster.RunFor(10 * time.Second)
	image := copyBeforeAllocations(t, cluster, hosts[0])
	hosts[0].CutPower()
	hosts[2].Pause()
	cluster.AfterFunc(6*time.Second, hosts[2].Resume)
	cluster.Heal()
	hosts[0].RestoreDisk(image)
	requireStaleBeforeServing(t, cluster, hosts[0])
}

func TestWitnessesOutweighAPeerThatStaysPaused(t *testing.T) {
	t.Parallel()
	for rebootedCount := 1; rebootedCount <= 2; rebootedCount++ {
		cluster, hosts := startCluster(t, 3)
		hosts[2].Pause()
		rebootAfterLongDowntime(hosts[:rebootedCount]...)
		require.True(t, cluster.RunUntil(10*time.Second, hosts[0].IsServing), "%d rebooted hosts", rebootedCount)
	}
}

func TestOldImageStopsServingOnceItsClockIsCorrected(t *testing.T) {
	t.Parallel()
	for _, correctionDelay := range []time.Duration{time.Second, verification.PeerTimeout - time.Millisecond, time.Hour} {
		cluster, hosts := startCluster(t, 3)
		restored, image := hosts[2], hosts[2].Disk.CopyImage()
		cluster.Isolate(restored)
		restored.SetClockOffset(time.Second - verification.MaxDowntime)
		restored.RestoreOldDisk(image)
		require.Equal(t, correctionDelay > verification.PeerTimeout, cluster.RunUntil(correctionDelay, restored.IsServing))
		if restored.IsServing() {
			cluster.RunFor(correctionDelay)
			require.True(t, restored.IsServing(), "the time since the boot is no downtime")
		}
		restored.SetClockOffset(0)
		if restored.IsServing() {
			cluster.RunFor(300 * time.Millisecond)
		}
		requireUnconfirmedFor(t, cluster, restored, time.Minute)
		restored.Crash()
		restored.Start()
		requireUnconfirmedFor(t, cluster, restored, time.Minute)
	}
}

func TestRebootBesideItsOnlyPeerDefersNoAddress(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 2)
	hosts[0].CutPower()
	cluster.RunFor(10 * time.Second)
	hosts[0].Start()
	require.True(t, cluster.RunUntil(time.Second, hosts[0].IsServing))
	require.Zero(t, hosts[0].Node.Allocator.Counts().Deferred)
}
