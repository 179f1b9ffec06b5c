package gate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

// A paused virtual machine keeps the addresses of ScanTicket.Unseen gated.
func TestCrashKeepsTheRecordThatAReleaseHasPassedTheGate(t *testing.T) {
	for _, isSynced := range []bool{true, false} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 1)
		host := sites[0][0]
		allocation := host.Allocate("passed").Wait()
		require.NoError(t, allocation.Err)
		// The release's own sync must precede the pass.
		host.Kernel.ScanDuration = time.Second
		require.NoError(t, host.Release("passed").Wait().Err)
		require.Equal(t, 1, host.Node.Allocator.Counts().Gated)
		require.True(t, cluster.RunUntil(time.Minute, func() bool { return host.Node.Allocator.Counts().Gated == 0 }))
		if isSynced {
			require.NoError(t, host.AllocateNext().Wait().Err)
		} else {
			cluster.RunFor(3 * host.Disk.SyncLatency)
		}
		host.CrashKeeping(0)
		host.Start()
		require.False(t, host.Node.Allocator.Quarantine.BeginScan().Unseen.Contains(allocation.Result), "a paused guest would keep the free address gated")
	}
}
