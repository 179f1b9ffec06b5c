package refill_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// startWithOneDonor returns a site in which only donor has unpinned free addresses, and only holder has a pinned one.
func startWithOneDonor(t *testing.T, seed uint64, hostCount int) (cluster *simulator.Cluster, donor, holder *simulator.Host) {
	cluster, _ = simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/23"}, hostCount)
	fillEvenly(t, cluster)
	donor, holder = cluster.Hosts[0], cluster.Hosts[1]
	releaseStaticAddresses(holder, 1)
	cluster.RunFor(refilltest.SettleTime)
	releaseContainers(donor, 20)
	return cluster, donor, holder
}

// N695: the last resort begins after 600 ms, while the donor is silent or debited.
func TestBurstLeavesAPinnedAddressWhileASlowDonorHasOthers(t *testing.T) {
	for name, delayDonor := range map[string]func(*simulator.Cluster, *simulator.Host){
		"slow disk": func(_ *simulator.Cluster, donor *simulator.Host) { donor.Disk.SyncLatency = 700 * time.Millisecond },
		"stall":     func(_ *simulator.Cluster, donor *simulator.Host) { donor.Stall(time.Second) },
	} {
		for _, hostCount := range []int{3, 6, 20} {
			t.Run(fmt.Sprint(name, ", ", hostCount, " hosts"), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(4) {
					cluster, donor, holder := startWithOneDonor(t, seed, hostCount)
					cluster.RunFor(5 * time.Millisecond)
					delayDonor(cluster, donor)
					require.Positive(t, cluster.Hosts[2].AllocateMany(5), "seed %d", seed)
					require.Equal(t, 1, holder.Node.Allocator.Counts().Pinned, "seed %d", seed)
				}
			})
		}
	}
}

// An answer counts as late only if another peer has been heard from, so the host concludes that it is cut off.
func TestBurstLeavesAPinnedAddressWhileTheOnlyPeerIsSlow(t *testing.T) {
	t.Parallel()
	var violation error
	for _, isDonorStalled := range []bool{false, true} {
		cluster, donor, holder := startWithOneDonor(t, 0, 2)
		cluster.RunFor(5 * time.Millisecond)
		if isDonorStalled {
			donor.Stall(time.Second)
		}
		require.Positive(t, holder.AllocateMany(5))
		if holder.Node.Allocator.Counts().Pinned == 0 {
			require.True(t, isDonorStalled)
			violation = fmt.Errorf("a start got the pinned address, although %s has free addresses", donor)
		}
	}
	knownbug.ExpectFailure(t, "N716", violation, "a start got the pinned address")
}

func TestPausedDonorProtectsAPinnedAddressOnlyForAFewSeconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		cluster, donor, _ := startWithOneDonor(t, seed, 6)
		cluster.RunFor(5 * time.Millisecond)
		donor.Pause()
		host := cluster.Hosts[2]
		require.Zero(t, host.AllocateMany(1)+host.AllocateMany(1), "seed %d", seed)
		cluster.RunFor(time.Second)
		require.Equal(t, 1, host.AllocateMany(1), "seed %d", seed)
	}
}

// Slow donors made a last resort fail, which a starved host took for proof that it has none.
func TestStarvedDrainedHostWaitsForSlowDonors(t *testing.T) {
	t.Parallel()
	for index := range 5 {
		cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/22", AllowsLateReplies: true}, 5)
		host := cluster.Hosts[index]
		require.True(t, cluster.DrainHosts(time.Minute, []*simulator.Host{host}, func(*simulator.Host) {}))
		cluster.RunFor(refilltest.SettleTime)
		for _, donor := range cluster.Hosts {
			if donor != host {
				donor.Disk.SyncLatency = 2 * time.Second
			}
		}
		start := host.AllocateNext()
		cluster.RunFor(100 * time.Millisecond)
		host.Stall(600 * time.Millisecond)
		require.NoError(t, start.Wait().Err, "%s", host)
	}
}
