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

// The order waits for the sync of the host's last allocations, and the grant for that of its donor.
func TestRefillOutlastsTwoSlowSyncs(t *testing.T) {
	runOnSeeds(t, 3, "10.32.0.0/24", []int{8}, func(t *testing.T, cluster *simulator.Cluster) {
		for _, host := range cluster.Hosts {
			host.Disk.SyncLatency = 800 * time.Millisecond
		}
		var violation error
		startCount := refilltest.CountFree(cluster.Hosts[0]) + 1
		if count := startCount - cluster.Hosts[0].AllocateMany(startCount); count > 0 {
			violation = fmt.Errorf("%d of %d starts were refused beside free addresses", count, startCount)
		}
		knownbug.ExpectFailure(t, "K29", violation, "starts were refused beside free addresses")
	})
}

// The sync of the burst's first allocations already shows that the disk works.
func TestBurstOnSlowDisksWaitsOnlyForTheRunningSync(t *testing.T) {
	runOnSeeds(t, 32, "10.32.0.0/23", []int{4}, func(t *testing.T, cluster *simulator.Cluster) {
		fillEvenly(t, cluster)
		require.Zero(t, startBurstOnSlowDisks(cluster, 350*time.Millisecond))
	})
}

func TestDiskThatHangsJustAfterAnOrderLeavesThePeersTheirSpace(t *testing.T) {
	runOnFullClusters(t, "10.32.0.0/22", []int{5}, func(t *testing.T, cluster *simulator.Cluster, _ [][]*simulator.Host) {
		for _, host := range cluster.Hosts {
			releaseContainers(host, 40)
		}
		cluster.RunFor(time.Minute)
		hung := cluster.Hosts[4]
		for range 200 {
			hung.AllocateNext()
		}
		require.True(t, cluster.RunUntil(time.Second, func() bool { return computeMeanFree(cluster.Hosts[:4]) < 20 }))
		hung.HangDisk()
		cluster.RunFor(refilltest.SettleTime)
		var violation error
		if count := 100 - cluster.Hosts[0].AllocateMany(100); count > 0 {
			violation = fmt.Errorf("%d of 100 starts were refused beside the addresses that %s cannot use", count, hung)
		}
		knownbug.ExpectFailure(t, "N89", violation, "starts were refused beside the addresses that")
	})
}

// On these seeds, the matchmakers on the way back are donors too.
func TestGrantForAWaitingRequestWaitsForNoSyncOfAMatchmaker(t *testing.T) {
	for _, seed := range []uint64{106, 171} {
		cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/23"}, 4)
		fillEvenly(t, cluster)
		require.Zero(t, startBurstOnSlowDisks(cluster, 350*time.Millisecond), "seed %d", seed)
	}
}

// The matchmakers answer until their first write, so the spoke neither finds them silent nor searches.
func TestSpokeGetsAddressesWhileAllMatchmakersOfItsHubHaveHungDisks(t *testing.T) {
	cluster, matchmakers, _ := startWithMatchmakers(t, "10.32.0.0/22", 9, 3, 3)
	for _, hung := range matchmakers {
		hung.HangDisk()
	}
	spoke := cluster.Hosts[9:12]
	var violation error
	if startCount := int(3*computeMeanFree(spoke)) + 32; spoke[0].AllocateMany(startCount) < startCount {
		violation = fmt.Errorf("starts were refused beside %.0f free addresses per host of site c", computeMeanFree(cluster.Hosts[12:]))
	}
	knownbug.ExpectFailure(t, "N662", violation, "starts were refused beside")
}
