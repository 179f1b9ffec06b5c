package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

// Waiting hosts keep replacing the links of their paths to the seeds.
// A seed's answer to the poll can therefore get lost, but the later proposal must not.
func TestInitOfALargeWaitingFleetRarelyNeedsASecondBallot(t *testing.T) {
	t.Parallel()
	const oneBallotDuration = 7 * time.Second
	repeatedCount := 0
	for seed := range uint64(16) {
		cluster := simulator.NewForTest(t, simulator.Options{Seed: seed + 1, SeedHostCount: 9, SiteDelay: 20 * time.Millisecond, CIDR: "10.32.0.0/16"})
		hosts := cluster.AddHosts("a", 600)
		cluster.RunFor(45 * time.Second)
		start := cluster.Now()
		require.NoError(t, hosts[0].Init().Wait().Err)
		if cluster.Now()-start > oneBallotDuration {
			repeatedCount++
		}
	}
	require.LessOrEqual(t, repeatedCount, 3)
}
