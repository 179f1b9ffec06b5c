package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

// Waiting hosts recheck their paths to the seeds, over which the answers and the proposal return.
func TestInitOfALargeWaitingFleetNeedsOneBallot(t *testing.T) {
	t.Parallel()
	const oneBallotDuration = 7 * time.Second
	for seed := range uint64(16) {
		cluster := simulator.NewForTest(t, simulator.Options{Seed: seed + 1, SeedHostCount: 9, SiteDelay: 20 * time.Millisecond, CIDR: "10.32.0.0/16"})
		hosts := cluster.AddHosts("a", 600)
		cluster.RunFor(45 * time.Second)
		start := cluster.Now()
		require.NoError(t, hosts[0].Init().Wait().Err)
		require.LessOrEqual(t, cluster.Now()-start, oneBallotDuration, "seed %d", seed+1)
	}
}
