package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator"
)

// No observer finds equal digests on all hosts of a large fleet while the ring keeps changing.
func TestRingIsConstantSoonAfterTheLoadEnds(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/16", IsLarge: true})
	for _, host := range cluster.AddHosts("a", 150) {
		host.Config.ScaledHostCount = 1800
	}
	cluster.Bootstrap()
	for offset := block.Offset(5); offset < 65530; offset += 8 {
		cluster.Hosts[cluster.Random.IntN(len(cluster.Hosts))].Import(offset)
	}
	cluster.RunFor(2 * time.Second)
	for second := range block.Offset(30) {
		// These transfers leave the ring no quiet period.
		cluster.Hosts[second].Import(40_000 + 8*second)
		for _, host := range cluster.Hosts {
			host.Release(host.ListContainers()[0])
		}
		cluster.RunFor(time.Second)
	}
	require.Greater(t, cluster.SumCounters()["refill.fragments_returned"], uint64(100), "the hosts defragment under load")

	state, loadEnd := cluster.Hosts[0].Node.Replica.Ring(), cluster.Now()
	changedAt, digest := loadEnd, state.Digest()
	for cluster.RunUntil(2*time.Second, func() bool { return state.Digest() != digest }) && changedAt < loadEnd+time.Minute {
		changedAt, digest = cluster.Now(), state.Digest()
	}
	require.Less(t, changedAt-loadEnd, 10*time.Second)
}
