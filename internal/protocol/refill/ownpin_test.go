package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// The fleet's only free address is pinned on the host that needs one. A round trip to the hub takes 400 ms,
// so the hub's refusal of a last resort after lastResortDelay would arrive before the deadline.
func TestStartTakesTheLastAddressFromItsOwnHostsPin(t *testing.T) {
	t.Parallel()
	options := simulator.Options{CIDR: "10.32.0.0/26", InterSiteDelay: 200 * time.Millisecond}
	cluster, sites := simulator.NewBootstrapped(t, options, 6, 1, 2)
	cluster.RunFor(refilltest.SettleTime)
	host := sites[2][0]
	require.NoError(t, host.Claim(refilltest.FindLowestFree(host)).Wait().Err)
	for range 5 {
		sites[0][0].AllocateMany(cluster.CountUnusedAddresses())
		cluster.RunFor(5 * time.Second)
	}
	host.ReleaseAll()
	cluster.RunFor(time.Minute)
	require.Equal(t, 1, cluster.CountUnusedAddresses())
	require.Equal(t, 1, host.Node.Allocator.Counts().Pinned)
	require.NoError(t, host.AllocateNext().Wait().Err)
}
