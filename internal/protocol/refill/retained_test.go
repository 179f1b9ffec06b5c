package refill_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// retainAddress marks one free address of host as the destination of a port mapping.
func retainAddress(host *simulator.Host) block.Offset {
	var retained block.Set
	offset := host.Node.Allocator.CopySpace().Ready.Minimum()
	retained.Add(offset)
	host.Node.Allocator.SetCleanupHolds(&retained)
	return offset
}

func TestLeaveNamesThePublishedPortsThatPreventIt(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 4)
	host := cluster.Hosts[3]
	retainAddress(host)
	require.ErrorContains(t, host.Leave().Wait().Err, "published ports")
	host.Node.Allocator.SetCleanupHolds(new(block.Set))
	cluster.RunFor(refilltest.SettleTime)
	require.NoError(t, host.Leave().Wait().Err)
}

func TestRefusedClaimNamesThePublishedPortsOfItsAddress(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 4)
	err := cluster.Hosts[0].Claim(retainAddress(cluster.Hosts[3])).Wait().Err
	require.ErrorContains(t, err, "published port")
}
