package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
)

// delayOrders delays each order that host sends.
func delayOrders(cluster *simulator.Cluster, host *simulator.Host, delay time.Duration) {
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindOrder && message.From == host {
			cluster.AfterFunc(delay, message.Deliver)
		} else {
			message.Deliver()
		}
	}
}

// A donor has under 50 addresses, so one order at a time supplies fewer than 500 a second.
func TestBurstIsSuppliedBySmallDonorsThroughSlowOrders(t *testing.T) {
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/21", 40)
	delayOrders(cluster, others[0], 60*time.Millisecond)
	require.Less(t, startBurst(t, cluster, others[0]), 10*time.Millisecond)
}
