package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator"
)

// N465. The round trip between sites is 80 ms.
func TestBurstOnADepotGetsEveryFreeAddress(t *testing.T) {
	t.Parallel()
	const usableCount = 2045
	for seed := range uint64(32) {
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
		require.Equal(t, usableCount-1, depots[0].AllocateManyFrom(block.DefaultPool, usableCount-1), "seed %d", seed)
	}
}
