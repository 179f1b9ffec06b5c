package verification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// lateWaveDelay is the time that each host takes for a push or a wave.
const lateWaveDelay = 15 * time.Second

// restoreDuringLateWaves restores a donor without its last grant, in a busy fleet in which no link is cut.
// The waves have been late for lateDuration. It returns the donor, which has just booted, and the recipient.
func restoreDuringLateWaves(t *testing.T, seed uint64, lateDuration time.Duration, dropsCounts bool) (cluster *simulator.Cluster, donor, recipient *simulator.Host) {
	cluster, _ = simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/18", HasFastBoot: true}, 40)
	cluster.RunFor(10 * time.Second)
	donor, recipient = cluster.Hosts[5], cluster.Hosts[39]
	startSlowWaves(cluster, cluster.Hosts[6:19])
	for _, host := range cluster.Hosts {
		host.DelayPushes(lateWaveDelay)
	}
	cluster.RunFor(lateDuration)
	cluster.InterceptMessage = func(message *simulator.Message) {
		if !dropsCounts || message.Kind != messaging.KindChangeCounts || message.From != donor {
			message.Deliver()
		}
	}
	donor.ExcludeFromLedger()
	donor.RestoreDisk(cutPowerAfterTransfer(t, donor, recipient))
	return cluster, donor, recipient
}

func TestImageThatLacksATransferAllocatesNoDuplicateWhileWavesAreLate(t *testing.T) {
	for name, testCase := range map[string]struct{ lateDuration, timeout time.Duration }{
		"a witness reports a busy ring":      {0, verification.SpreadTimeout},
		"every witness reports an idle ring": {lateWaveDelay - 2*time.Second, verification.WitnessTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var violation error
			// With some seeds, the recipient is a witness.
			for seed := uint64(0); seed < 8 && violation == nil; seed++ {
				cluster, donor, recipient := restoreDuringLateWaves(t, seed, testCase.lateDuration, true)
				if cluster.RunFor(testCase.timeout + 100*time.Millisecond); donor.Successor == nil && donor.Node.CheckConfirmed() == nil {
					violation = findDuplicate(t, donor, recipient, 1)
				}
			}
			knownbug.ExpectFailure(t, "N462", violation, "has allocated offset")
		})
	}
}

func TestCountOfATransferExposesAnImageWhileWavesAreLate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		cluster, donor, _ := restoreDuringLateWaves(t, seed, 0, false)
		requireStaleBeforeServing(t, cluster, donor)
	}
}

// A rule that ends N462 by storing the count before the grant must pass this test.
func TestDonorGrantsAtOnceAfterItsKeepersHaveLostPower(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/18"}, 24)
		cluster.RunFor(time.Minute)
		donor := cluster.Hosts[5]
		for _, keeper := range donor.Node.Overlay.ListKeepers() {
			cluster.FindHost(keeper).CutPower()
		}
		recipient := cluster.FilterHosts(func(host *simulator.Host) bool { return host != donor && host.IsServing() })[0]
		startedAt := cluster.Now()
		require.NoError(t, recipient.Claim(donor.Node.Allocator.CopySpace().Ready.Minimum()).Wait().Err)
		require.Less(t, cluster.Now()-startedAt, 10*time.Millisecond)
	}
}
