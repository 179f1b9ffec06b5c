package refill_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

// N663: each of the stalled domain's hosts and matchmakers cost the joiner one timeout.
func TestFirstJoinerOfASiteWithoutAQuorumIsServedByAnotherSite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		options := simulator.Options{CIDR: "10.32.0.0/19", Seed: seed + 1, IsLarge: true, InterSiteDelay: 5 * time.Millisecond}
		cluster, sites := simulator.NewBootstrapped(t, options, 60, 12, 3)
		cluster.RunFor(5 * time.Second)
		voters, stoppedCount := sites[0][0].Node.Replica.Epoch(sites[0][0].ID().Domain).Voters, 0
		for _, voter := range voters {
			// The first three hosts are the seeds.
			if host := cluster.FindHost(voter.Node); stoppedCount <= len(voters)/2 && !slices.Contains(sites[0][:3], host) {
				host.CutPower()
				stoppedCount++
			}
		}
		cluster.RunFor(20 * time.Second)
		joiner := cluster.AddHost("a")
		require.True(t, cluster.RunUntil(time.Minute, joiner.IsServing))
		call := joiner.AllocateNext().Wait()
		require.NoError(t, call.Err)
		require.Less(t, call.Latency, 500*time.Millisecond, "seed %d", options.Seed)
	}
}
