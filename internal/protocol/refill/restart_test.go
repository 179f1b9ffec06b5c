package refill_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// measureBurstOnSaturatedHost starts 100 containers more than one of 70 saturated hosts has addresses for.
// It requires that all are served, and returns the time to the last reply.
func measureBurstOnSaturatedHost(t *testing.T, shouldRestart bool) time.Duration {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/18", AllowsLateReplies: shouldRestart}, 70)
	cluster.RunFor(refilltest.SettleTime)
	cluster.Network.CPUShare = saturatedShare
	host := cluster.Hosts[30]
	if shouldRestart {
		host.Crash()
		host.Start()
	}
	startCount, startedAt := refilltest.CountFree(host)+100, cluster.Now()
	require.Equal(t, startCount, host.AllocateMany(startCount))
	return cluster.Now() - startedAt
}

// The restarted host's order waits behind the handshakes of all its links.
func TestBurstAfterARestartOnSaturatedHostsIsServed(t *testing.T) {
	measureBurstOnSaturatedHost(t, false)
	measureBurstOnSaturatedHost(t, true)
}

func TestBurstAfterARestartOnSaturatedHostsIsServedInTime(t *testing.T) {
	var violation error
	if duration := measureBurstOnSaturatedHost(t, true); duration > simulator.ReplyTimeout {
		violation = fmt.Errorf("the last start took %v", duration)
	}
	knownbug.ExpectFailure(t, "N658", violation, "the last start took")
}
