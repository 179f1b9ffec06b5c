package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

func TestBurstFindsADonorWhileEveryLinkedHostIsPaused(t *testing.T) {
	burstCount := 0
	runOnSeeds(t, 4, "10.32.0.0/19", []int{12}, func(t *testing.T, cluster *simulator.Cluster) {
		for _, host := range cluster.Hosts {
			linked := cluster.FilterHosts(func(other *simulator.Host) bool {
				_, isLinked := host.Node.Overlay.FindLinkedPeer(other.ID().Node)
				return isLinked
			})
			// One round of 8 probes then includes a running host.
			if len(linked) >= 8 {
				continue
			}
			fillSlowly(t, cluster, host, 99)
			for _, other := range linked {
				other.Pause()
			}
			require.Less(t, startBurst(t, cluster, host), 10*time.Millisecond)
			burstCount++
			return
		}
	})
	require.Positive(t, burstCount)
}
