package bootstrap_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

// Long names make the first state of 300 hosts a third as large as that of 16,000, so three times the seeds stand for 24.
// The answers take so long that the proposals need new links.
func TestLargeFirstStateReachesManySeedsInOneAttempt(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{SeedHostCount: 72})
	hosts := cluster.AddHosts("a", 300)
	for _, host := range hosts {
		host.Config.Name += strings.Repeat("n", 900)
		host.Config.MachineID += strings.Repeat("m", 900)
	}
	cluster.RunFor(5 * time.Second)
	for index, host := range hosts[250:] {
		host.Disk.SyncLatency = time.Duration(index) * 120 * time.Millisecond
	}
	call := hosts[0].Init().Wait()
	require.NoError(t, call.Err)
	require.Greater(t, call.Result.MemberCount, 250)
	require.Zero(t, cluster.SumCounters()["overlay.queue_overflows"])
}
