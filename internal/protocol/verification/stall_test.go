package verification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/disk"
)

var stallSetters = map[string]func(host *simulator.Host, isStalled bool){
	"pause": func(host *simulator.Host, isStalled bool) {
		if isStalled {
			host.Pause()
		} else {
			host.Resume()
		}
	},
	"hung disk": func(host *simulator.Host, isStalled bool) { host.Disk.SetHung(isStalled) },
	"full disk": func(host *simulator.Host, isStalled bool) { host.Disk.SetBroken(isStalled) },
}

func TestConnectedImageThatStallsAtItsBootNeverServes(t *testing.T) {
	for name, setStalled := range stallSetters {
		for _, duration := range []time.Duration{6 * time.Second, time.Minute} {
			cluster, hosts := startCluster(t, 3)
			restored := hosts[2]
			restored.RestoreDisk(copyBeforeGrants(t, cluster, restored, hosts[0]))
			setStalled(restored, true)
			cluster.RunFor(duration)
			setStalled(restored, false)
			require.False(t, cluster.RunUntil(time.Minute, restored.IsServing), "%s for %s", name, duration)
			require.NotNil(t, restored.Successor)
		}
	}
}

func TestCutOffHostServesAfterAStallAtItsBoot(t *testing.T) {
	for name, setStalled := range stallSetters {
		cluster, hosts := startCluster(t, 3)
		cluster.Isolate(hosts[2])
		hosts[2].Reboot()
		setStalled(hosts[2], true)
		cluster.RunFor(time.Minute)
		setStalled(hosts[2], false)
		require.True(t, cluster.RunUntil(2*verification.PeerTimeout+time.Second, hosts[2].IsServing), name)
	}
}

func TestHostThatBootsOnAFullDiskReportsTheDisk(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	hosts[2].Reboot()
	hosts[2].Disk.SetBroken(true)
	cluster.RunFor(time.Minute)
	require.ErrorIs(t, hosts[2].AllocateNext().Wait().Err, disk.ErrFailed)
}

func TestRepeatedPausesOnlyDelayTheVerification(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	cluster.Isolate(hosts[2])
	hosts[2].Reboot()
	for range 50 {
		hosts[2].Pause()
		cluster.RunFor(time.Second)
		hosts[2].Resume()
		cluster.RunFor(10 * time.Millisecond)
	}
	require.True(t, hosts[2].IsServing())
}

func TestPauseDoesNotEndTheWaitForASecondWitness(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	cluster.Partition(hosts[:1], hosts[2:])
	hosts[2].Reboot()
	cluster.RunFor(verification.WitnessTimeout / 2)
	hosts[2].Pause()
	cluster.RunFor(2 * verification.WitnessTimeout)
	hosts[2].Resume()
	require.False(t, cluster.RunUntil(verification.WitnessTimeout, hosts[2].IsServing))
	require.True(t, cluster.RunUntil(verification.PeerTimeout, hosts[2].IsServing))
}

func TestPausedInitFoundsNoSecondCluster(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	expected := hosts[0].Node.Replica.Genesis().Cluster
	cluster.SetSeeds(hosts[2])
	hosts[2].Config.Seeds = cluster.Seeds
	seed := hosts[2].Reinstall()
	// The cut stands for the time that a member needs to reach the resumed process.
	cluster.Isolate(seed)
	cluster.RunFor(time.Millisecond)
	call := seed.Init()
	cluster.RunFor(50 * time.Millisecond)
	seed.Pause()
	cluster.RunFor(8 * time.Second)
	seed.Resume()
	cluster.RunFor(500 * time.Millisecond)
	cluster.Heal()
	call.Wait()
	require.True(t, cluster.RunUntil(time.Minute, seed.IsServing))
	require.Equal(t, expected, seed.Node.Replica.Genesis().Cluster)
}
