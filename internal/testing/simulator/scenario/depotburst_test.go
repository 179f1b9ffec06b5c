package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// runDepotBursts makes one depot allocate every free address at once, on up to seedCount seeds. It returns the first refusal.
func runDepotBursts(t *testing.T, roundTrip time.Duration, seedCount uint64) error {
	const usableCount = 2045
	for seed := range seedCount {
		cluster := simulator.NewForTest(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/21", IsLarge: true, InterSiteDelay: roundTrip / 2})
		for _, site := range []string{"a", "b", "c"} {
			cluster.AddHosts(site, 3)
		}
		var depots []*simulator.Host
		for index := range 4 {
			site := fmt.Sprintf("depot%03d", index)
			cluster.Network.AddDepot(site, depotKilobitsPerSecond)
			depots = append(depots, cluster.AddHost(site))
		}
		cluster.Bootstrap()
		require.True(t, cluster.WaitForQuiescence(time.Minute))
		require.NoError(t, depots[0].Claim(depots[1].Node.Allocator.CopySpace().Ready.Minimum()).Wait().Err)
		if refusedCount := usableCount - 1 - depots[0].AllocateManyFrom(block.DefaultPool, usableCount-1); refusedCount > 0 {
			require.NoError(t, depots[0].AllocateNext().Wait().Err, "a retry must succeed")
			return fmt.Errorf("seed %d: %d starts were refused beside free addresses", seed, refusedCount)
		}
	}
	return nil
}

// N465. Without exhaustive orders, one of these seeds has a refusal.
func TestBurstOnADepotGetsEveryFreeAddress(t *testing.T) {
	t.Parallel()
	require.NoError(t, runDepotBursts(t, 80*time.Millisecond, 32))
}

// About one seed in three shows the bug, so the search survives a change of timing.
func TestBurstOnADistantDepotGetsEveryFreeAddress(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "N465", runDepotBursts(t, 120*time.Millisecond, 1000), "refused beside free addresses")
}
