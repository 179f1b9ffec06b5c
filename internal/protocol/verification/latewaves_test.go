package verification_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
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
	for name, lateDuration := range map[string]time.Duration{
		"a witness reports a busy ring":      0,
		"every witness reports an idle ring": lateWaveDelay - 2*time.Second,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(8) {
				cluster, donor, recipient := restoreDuringLateWaves(t, seed, lateDuration, true)
				require.NoError(t, findDuplicateUntilStale(cluster, donor, recipient), "seed %d", seed)
			}
		})
	}
}

// findDuplicateUntilStale starts a container on host every second, from the moment that it serves.
func findDuplicateUntilStale(cluster *simulator.Cluster, host, other *simulator.Host) error {
	cluster.RunUntil(time.Minute, func() bool { return host.IsServing() || host.Successor != nil })
	for deadline := cluster.Now() + time.Minute; host.Successor == nil && cluster.Now() < deadline; cluster.RunFor(time.Second) {
		call := host.AllocateNext().Wait()
		if _, isHeld := other.Node.Allocator.LookupOffset(call.Result); isHeld && call.Err == nil {
			return fmt.Errorf("%s has allocated offset %d, which %s holds", host, call.Result, other)
		}
	}
	return nil
}

// restoreBesideASlowRecipient restores a donor without its last grant, of which only the recipient knows. No
// ring has changed for a minute, and the recipient's packets take so long that no dial reaches it.
func restoreBesideASlowRecipient(t *testing.T, seed uint64, hostCount int) (cluster *simulator.Cluster, donor, recipient *simulator.Host, granted block.Offset) {
	cluster, _ = simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/18", HasFastBoot: true}, hostCount)
	cluster.RunFor(time.Minute)
	donor, recipient = cluster.Hosts[1], cluster.Hosts[4]
	others := cluster.FilterHosts(func(host *simulator.Host) bool { return host != donor && host != recipient })
	cluster.Partition([]*simulator.Host{donor, recipient}, others)
	image, granted := donor.Disk.CopyImage(), donor.Node.Allocator.CopySpace().Ready.Minimum()
	require.NoError(t, recipient.Claim(granted).Wait().Err)
	donor.ExcludeFromLedger()
	donor.CutPower()
	recipient.Machine.ExtraDelay = 5 * time.Second
	cluster.ReplaceCuts(func() { cluster.Isolate(recipient) })
	cluster.AfterFunc(5*time.Second, cluster.Heal)
	donor.RestoreDisk(image)
	return cluster, donor, recipient, granted
}

func TestImageThatLacksATransferAllocatesNoDuplicateBesideIdleWitnesses(t *testing.T) {
	t.Parallel()
	for _, hostCount := range []int{6, 40} {
		for seed := range uint64(4) {
			cluster, donor, recipient, _ := restoreBesideASlowRecipient(t, seed, hostCount)
			require.NoError(t, findDuplicateUntilStale(cluster, donor, recipient), "%d hosts, seed %d", hostCount, seed)
		}
	}
}

// A recipient that no packet reaches equals a dead one, and a static request has no other address to take.
func TestImageThatLacksATransferRefusesAClaimOfItsAddress(t *testing.T) {
	t.Parallel()
	cluster, donor, _, granted := restoreBesideASlowRecipient(t, 0, 6)
	var violation error
	if cluster.RunUntil(verification.PeerTimeout, donor.IsServing) && donor.Claim(granted).Wait().Err == nil {
		violation = fmt.Errorf("%s has allocated offset %d, which its recipient holds", donor, granted)
	}
	knownbug.ExpectFailure(t, "K4", violation, "has allocated offset")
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

func TestDeferralLastsUntilTheLostGrantHasArrived(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := uint64(0); seed < 8 && violation == nil; seed++ {
		cluster, donor, recipient := restoreDuringLateWaves(t, seed, 0, true)
		if deliver := cluster.InterceptMessage; seed%2 == 1 {
			// The requested rounds would otherwise prove the image stale within 15 s.
			cluster.InterceptMessage = func(message *simulator.Message) {
				if message.Kind != messaging.KindNotice {
					deliver(message)
				}
			}
		}
		cluster.PollUntil(time.Minute, func() bool {
			if donor.IsServing() && donor.Node.Allocator.CopySpace().Ready.Intersects(&recipient.Node.Allocator.CopySpace().Held.Bitmap) {
				violation = fmt.Errorf("seed %d: an address that %s holds is ready on %s", seed, recipient, donor)
			}
			return violation != nil || donor.Successor != nil
		})
	}
	require.NoError(t, violation)
}

func TestDeferralAfterAFastBootEndsOnceTheVotersHaveAnswered(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18", HasFastBoot: true}, 30)
	cluster.RunFor(time.Minute)
	for index, host := range sites[0][24:28] {
		host.Reboot()
		require.True(t, cluster.RunUntil(2*time.Second, host.IsServing))
		require.Positive(t, host.Node.Allocator.Counts().Deferred)
		if index%2 == 1 {
			host.Crash()
			host.Start()
		}
		require.True(t, cluster.RunUntil(30*time.Second, func() bool { return host.Node.Allocator.Counts().Deferred == 0 }))
		cluster.RunFor(30 * time.Second)
	}
}

func TestPowerFailureOfASiteDefersNoAddressForALateRecord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/18", HasFastBoot: true}, 10, 3)
		cluster.RunFor(time.Minute)
		for _, host := range sites[0] {
			host.CutPower()
		}
		cluster.RunFor(time.Hour)
		for _, host := range sites[0] {
			host.Start()
		}
		cluster.RunFor(verification.PeerTimeout)
		// A host that is confirmed before it has heard from most voters defers too, but awaits no grant.
		for _, host := range sites[0] {
			require.True(t, host.IsServing())
			require.False(t, host.Node.Allocator.Counts().AwaitsGrants, "seed %d, %s", seed, host)
		}
	}
}
