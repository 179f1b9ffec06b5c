package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/protocol/node"
	"ringlet/internal/testing/simulator"
)

func TestWaitingHostRefusesInTimeAndNamesUnreachableSeed(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{SeedHostCount: 1})
	hosts := cluster.AddHosts("a", 2)
	cluster.Isolate(hosts[1])
	cluster.RunFor(3 * time.Second)
	call := hosts[1].AllocateNext().Wait()
	require.ErrorIs(t, call.Err, allocator.ErrNotReady)
	require.ErrorContains(t, call.Err, hosts[0].Config.Endpoint)
	require.Less(t, call.Latency, 2*time.Second)
}

func TestImportingClusterAcceptsOnlyClaims(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	hosts := cluster.AddHosts("a", 2)
	cluster.RunFor(time.Second)
	hosts[0].Node.Founder.Init(bootstrap.InitOptions{NeedsImport: true}, func(_ bootstrap.InitResult, err error) { require.NoError(t, err) })
	cluster.RunFor(bootstrap.DefaultListenDuration + 2*time.Second)
	require.Equal(t, node.Importing, hosts[1].Node.State())
	require.ErrorIs(t, hosts[1].AllocateNext().Wait().Err, allocator.ErrNotReady)
	require.NoError(t, hosts[1].Claim(10).Wait().Err)

	require.NoError(t, hosts[0].FinishImport().Wait().Err)
	cluster.RequireConvergence(5 * time.Second)
	require.NoError(t, hosts[1].AllocateNext().Wait().Err)
}

func TestLeaveIsRefusedWhileAllocationsRemain(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	host := cluster.AddHosts("a", 3)[2]
	cluster.Bootstrap()
	require.NoError(t, host.AllocateNext().Wait().Err)
	require.ErrorIs(t, host.Leave().Wait().Err, node.ErrHasAllocations)
	require.NoError(t, host.AllocateNext().Wait().Err)
}
