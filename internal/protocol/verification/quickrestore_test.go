package verification_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/disk"
)

// cutPowerAfterTransfer returns an image of donor that lacks only its last transfer. An earlier
// transfer starts the push interval of every link, so donor loses power before it gossips the last one.
func cutPowerAfterTransfer(t *testing.T, donor, recipient *simulator.Host) (image disk.Image) {
	for range 2 {
		image = donor.Disk.CopyImage()
		require.NoError(t, recipient.Claim(donor.Node.Allocator.CopySpace().Ready.Minimum()).Wait().Err)
	}
	donor.CutPower()
	return image
}

func TestImageThatLacksATransferIsStaleBeforeGossipHasSpreadIt(t *testing.T) {
	for _, version := range []replica.Version{replica.Version4, replica.MaxVersion} {
		for name, siteSizes := range map[string][]int{"grant": {12}, "export": {9, 3}} {
			t.Run(fmt.Sprintf("%s at version %d", name, version), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(27) {
					cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/18", FoundingVersion: version}, siteSizes...)
					cluster.RunFor(time.Minute)
					donor := cluster.Hosts[seed%9]
					image := cutPowerAfterTransfer(t, donor, cluster.Hosts[11])
					cluster.RunFor(time.Duration(seed/18) * 500 * time.Millisecond)
					donor.RestoreDisk(image)
					requireStaleBeforeServing(t, cluster, donor)
				}
			})
		}
	}
}

// The simulator reports a violation if a host sets an intact disk aside.
func TestPowerLossDuringATransferNeverLooksLikeARestore(t *testing.T) {
	t.Run("slow boot", func(t *testing.T) { checkPowerLossDuringATransfer(t, false) })
	t.Run("fast boot", func(t *testing.T) { checkPowerLossDuringATransfer(t, true) })
}

func checkPowerLossDuringATransfer(t *testing.T, hasFastBoot bool) {
	runForSeeds(t, []int{4}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		cluster.Options.HasFastBoot = hasFastBoot
		donor, timeout := hosts[3], getMinConfirmationDelay(cluster)+verification.WitnessTimeout/2
		for _, injectFault := range []func(){func() {}, donor.HangDisk} {
			grantCount := donor.Counters["ownership.grants_written"]
			injectFault()
			hosts[0].Claim(donor.Node.Allocator.CopySpace().Ready.Minimum())
			require.True(t, cluster.RunUntil(time.Second, func() bool { return donor.Counters["ownership.grants_written"] > grantCount }))
			cluster.RunFor(5 * time.Millisecond)
			donor.CrashKeeping(0)
			donor.RepairDisk()
			donor.Reboot()
			require.True(t, cluster.RunUntil(timeout, func() bool { return donor.Node.CheckConfirmed() == nil }))
			cluster.RequireConvergence(30 * time.Second)
			cluster.RunFor(time.Minute)
		}
	})
}

func TestImageThatLacksATransferIsStaleAlthoughNoNeighborGotItsCount(t *testing.T) {
	t.Parallel()
	for seed := range uint64(32) {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/18", HasFastBoot: true}, 24)
		cluster.RunFor(time.Minute)
		cluster.InterceptMessage = func(message *simulator.Message) {
			if message.Kind != messaging.KindChangeCounts {
				message.Deliver()
			}
		}
		donor := sites[0][5]
		donor.RestoreDisk(cutPowerAfterTransfer(t, donor, sites[0][23]))
		requireStaleBeforeServing(t, cluster, donor)
	}
}

// startSlowWaves moves addresses among hosts for 8 s. It returns at the start of a wave, once their token bucket is empty.
func startSlowWaves(cluster *simulator.Cluster, hosts []*simulator.Host) {
	const interval, loadDuration = 50 * time.Millisecond, 8 * time.Second
	for index := range int(loadDuration / interval) {
		cluster.AfterFunc(time.Duration(index)*interval, func() {
			hosts[index%len(hosts)].Claim(hosts[(index+1)%len(hosts)].Node.Allocator.CopySpace().Ready.Maximum())
		})
	}
	cluster.RunFor(loadDuration / 2)
	waveCount := cluster.SumCounters()["overlay.waves_started"]
	cluster.PollUntil(loadDuration/2, func() bool { return cluster.SumCounters()["overlay.waves_started"] > waveCount })
}

func TestImageThatLacksATransferIsStaleAlthoughWavesAreSlow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/18", HasFastBoot: true}, 20, 10)
		cluster.RunFor(10 * time.Second)
		donor, recipient := cluster.Hosts[5], cluster.Hosts[19+seed%2]
		startSlowWaves(cluster, cluster.Hosts[6:19])
		// A record then needs over a second to the donor's witnesses, as it does among saturated hosts.
		for _, host := range cluster.Hosts {
			host.DelayPushes(250 * time.Millisecond)
		}
		cluster.InterceptMessage = func(message *simulator.Message) {
			if message.Kind != messaging.KindChangeCounts {
				message.Deliver()
			}
		}
		donor.RestoreDisk(cutPowerAfterTransfer(t, donor, recipient))
		requireStaleBeforeServing(t, cluster, donor)
	}
}

func TestSlowWavesDelayOnlyAFastBoot(t *testing.T) {
	t.Parallel()
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18"}, 8)
	startSlowWaves(cluster, cluster.Hosts[2:])
	for index, timeout := range []time.Duration{verification.WitnessTimeout / 2, verification.SpreadTimeout + 100*time.Millisecond} {
		cluster.Options.HasFastBoot = index == 1
		cluster.Hosts[index].Reboot()
		require.True(t, cluster.RunUntil(timeout, cluster.Hosts[index].IsServing), "fast boot: %t", cluster.Options.HasFastBoot)
	}
}
