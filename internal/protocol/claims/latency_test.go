package claims_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

func TestStaticClaimSyncsDuringItsDial(t *testing.T) {
	const roundTrip, syncLatency = 3 * time.Millisecond, 2 * time.Millisecond
	options := simulator.Options{CIDR: "10.32.0.0/16", SiteDelay: roundTrip / 2, SyncLatency: syncLatency}
	cluster, sites := simulator.NewBootstrapped(t, options, 60)
	cluster.RunFor(time.Minute)
	var latencies []time.Duration
	for index, host := range sites[0][:30] {
		owner := sites[0][30+index]
		if _, isLinked := host.Node.Overlay.FindLinkedPeer(owner.ID().Node); isLinked {
			continue
		}
		call := host.Claim(refilltest.FindLowestFree(owner) + 9).Wait()
		require.NoError(t, call.Err)
		latencies = append(latencies, call.Latency)
		cluster.RunFor(time.Second)
	}
	slices.Sort(latencies)
	t.Logf("latencies: %v", latencies)
	// The round trips are TCP, TLS and the request. The syncs are those of the grant and the allocation.
	require.Less(t, latencies[len(latencies)/2], 3*roundTrip+2*syncLatency+syncLatency/2)
}
