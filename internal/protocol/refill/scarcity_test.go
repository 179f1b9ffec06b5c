package refill_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// startScarceSite returns a site of 64 hosts with under one free address each, all released by busy[0].
// The idle hosts have two containers each, and the busy ones all others.
func startScarceSite(t *testing.T) (cluster *simulator.Cluster, matchmakers, busy, idle []*simulator.Host) {
	cluster, matchmakers, others := startWithMatchmakers(t, "10.32.0.0/22", 64)
	busy, idle = others[:12], others[12:]
	for _, host := range idle {
		require.Equal(t, 2, host.AllocateMany(2))
	}
	for index := 0; cluster.CountUnusedAddresses() > 0; index++ {
		count := min(8, cluster.CountUnusedAddresses())
		require.Equal(t, count, busy[index%len(busy)].AllocateMany(count))
	}
	cluster.RunFor(time.Minute)
	releaseContainers(busy[0], 48)
	cluster.RunFor(time.Minute)
	return cluster, matchmakers, busy, idle
}

func TestScarceAddressesGoToBusyHostsAndMatchmakers(t *testing.T) {
	cluster, matchmakers, busy, idle := startScarceSite(t)
	for _, host := range slices.Concat(busy, matchmakers) {
		require.Positive(t, refilltest.CountFree(host), host)
	}
	for _, host := range idle {
		require.Zero(t, refilltest.CountFree(host), host)
	}
	refilltest.RequireQuiescence(t, cluster)
}

func TestWaitingStartNeedsOneRoundTripToEitherMatchmaker(t *testing.T) {
	cluster, _, _, idle := startScarceSite(t)
	host := idle[0]
	var paused *simulator.Host
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindOrder && message.From == host && paused == nil {
			paused = message.To
			paused.Pause()
		}
		// Only a matchmaker's own addresses can serve the start.
		if message.Kind != messaging.KindOrder || message.From == host || message.From == message.To {
			message.Deliver()
		}
	}
	call := host.AllocateNext().Wait()
	require.NoError(t, call.Err)
	require.NotNil(t, paused)
	require.Less(t, call.Latency, 3*time.Millisecond)
}
