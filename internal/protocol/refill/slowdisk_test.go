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
		knownbug.ExpectFailure(t, "K29", violation)
	})
}

// The sync of the burst's first allocations already shows that the disk works.
func TestBurstOnSlowDisksWaitsOnlyForTheRunningSync(t *testing.T) {
	runOnSeeds(t, 32, "10.32.0.0/23", []int{4}, func(t *testing.T, cluster *simulator.Cluster) {
		fillEvenly(t, cluster)
		require.Zero(t, startBurstOnSlowDisks(cluster, 350*time.Millisecond))
	})
}
