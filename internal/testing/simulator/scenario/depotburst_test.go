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

// The round trip between sites is 80 ms. The test searches for one and survives a change of timing.
func TestBurstOnADepotGetsEveryFreeAddress(t *testing.T) {
	t.Parallel()
	const usableCount, maxSeedCount = 2045, 1000
	var violation error
	for seed := uint64(0); seed < maxSeedCount && violation == nil; seed++ {
		cluster := simulator.NewForTest(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/21", IsLarge: true, InterSiteDelay: 40 * time.Millisecond})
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
			violation = fmt.Errorf("seed %d: %d starts were refused beside free addresses", seed, refusedCount)
		}
	}
	knownbug.ExpectFailure(t, "N465", violation, "refused beside free addresses")
}
