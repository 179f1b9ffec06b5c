package refill_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// countRefusalsOnSaturatedHost starts 100 containers more than one of 70 hosts has addresses for, while each has cpuShare of a core.
func countRefusalsOnSaturatedHost(t *testing.T, cpuShare float64, shouldRestart bool) (refusalCount int) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/18", AllowsLateReplies: true}, 70)
	cluster.RunFor(refilltest.SettleTime)
	cluster.Network.CPUShare = cpuShare
	host := cluster.Hosts[30]
	if shouldRestart {
		host.Crash()
		host.Start()
	}
	startCount := refilltest.CountFree(host) + 100
	return startCount - host.AllocateMany(startCount)
}

// The restarted host's order waits behind the handshakes of all its links.
func TestBurstAfterARestartOnSaturatedHostsIsServed(t *testing.T) {
	const cpuShare = 0.005
	require.Zero(t, countRefusalsOnSaturatedHost(t, cpuShare, false))
	require.Zero(t, countRefusalsOnSaturatedHost(t, cpuShare, true))
}
