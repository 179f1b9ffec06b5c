package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/daemon/daemontest"
)

func TestDrainedHostGivesItsSpaceAwayAndStillAllocates(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	require.Contains(t, runOnHost(t, hosts[0], 0, "drain"), "keeps no free space")
	require.Zero(t, hosts[0].GetOverview().OwnedCount)
	require.Contains(t, runOnHost(t, hosts[0], 0, "status"), "this host is drained")
	runOnHost(t, hosts[0], 0, "allocate", "web")

	require.Contains(t, runOnHost(t, hosts[1], 1, "drain"), "no peer of this site has taken the free addresses")
	runOnHost(t, hosts[0], 0, "drain", "--cancel")
	runOnHost(t, hosts[1], 0, "drain")
	require.False(t, hosts[0].GetOverview().IsDrained)
	require.Zero(t, hosts[1].GetOverview().OwnedCount)
}
