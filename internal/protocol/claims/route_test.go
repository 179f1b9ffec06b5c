package claims_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
)

// The owner's check leaves every host with a reverse path to it, some through the paused host.
func TestClaimReachesItsOwnerAlthoughARelayIsPaused(t *testing.T) {
	t.Parallel()
	cluster := refilltest.StartCluster(t, "10.32.0.0/20", 24)
	owner := cluster.Hosts[0]
	for _, relay := range cluster.Hosts[1:] {
		for _, requester := range cluster.Hosts[1:8] {
			if requester == relay {
				continue
			}
			cluster.RunFor(10 * time.Second)
			require.NoError(t, owner.CheckFleet().Wait().Err)
			relay.Pause()
			require.NoError(t, requester.Claim(refilltest.FindLowestFree(owner)).Wait().Err)
			relay.Resume()
		}
	}
}
