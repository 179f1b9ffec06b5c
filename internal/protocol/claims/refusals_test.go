package claims_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill/refilltest"
)

// The owner's check leaves every host with a reverse path to it, some through the paused host.
func TestDelayedCopyOfARefusedClaimTakesNoAddress(t *testing.T) {
	t.Parallel()
	cluster := refilltest.StartCluster(t, "10.32.0.0/20", 24)
	owner := cluster.Hosts[0]
	offset := refilltest.FindLowestFree(owner)
	for _, relay := range cluster.Hosts[1:] {
		for _, requester := range cluster.Hosts[1:8] {
			if requester == relay {
				continue
			}
			require.NoError(t, owner.Claim(offset).Wait().Err)
			require.NoError(t, owner.CheckFleet().Wait().Err)
			relay.Pause()
			require.ErrorIs(t, requester.Claim(offset).Wait().Err, allocator.ErrAddressInUse)
			owner.ReleaseAll()
			cluster.RunFor(100 * time.Millisecond)
			relay.Resume()
			cluster.RunFor(20 * time.Second)
			require.Equal(t, 1, owner.Node.Allocator.CountOwned(block.NewSpan(offset, offset+1)))
		}
	}
	require.NoError(t, cluster.Hosts[1].Claim(offset).Wait().Err, "a new claim is not refused")
}
