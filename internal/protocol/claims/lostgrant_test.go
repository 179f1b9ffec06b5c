package claims_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// A paused relay delays gossip beyond the claim's timeout, so only the owner's reply has the record.
func TestRepeatedClaimReplacesALostGrant(t *testing.T) {
	t.Parallel()
	cluster := refilltest.StartCluster(t, "10.32.0.0/20", 24)
	owner, requester := cluster.Hosts[0], cluster.Hosts[1]
	droppedCount := 0
	cluster.InterceptMessage = func(message *simulator.Message) {
		if strings.EqualFold(message.Type, "grant") {
			droppedCount++
			return
		}
		message.Deliver()
	}
	relays := cluster.Hosts[2:]
	for _, relay := range relays {
		relay.Pause()
		require.NoError(t, requester.Claim(refilltest.FindLowestFree(owner)).Wait().Err, "paused relay %s", relay)
		relay.Resume()
		cluster.RunFor(refilltest.SettleTime)
	}
	require.GreaterOrEqual(t, droppedCount, len(relays))
}
