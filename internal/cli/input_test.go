package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/daemon/daemontest"
)

func TestAllocateRefusesANetwork(t *testing.T) {
	t.Parallel()
	host := daemontest.StartCluster(t, testCIDR, "a-1")[0]
	require.Contains(t, runOnHost(t, host, 1, "allocate", "router", "--address", "10.32.4.0/24"), "ringlet reserve 10.32.4.0/24")
	require.Empty(t, host.ListAddresses())
	require.Contains(t, runOnHost(t, host, 0, "allocate", "router", "--address", "10.32.4.0/20"), "10.32.4.0")
}

func TestEndlessInputIsRefused(t *testing.T) {
	require.Contains(t, runCommand(t, 1, "daemon", "--config", "/dev/zero"), "larger than the limit")
	require.Contains(t, runCommand(t, 1, "import", "--dry-run", "/dev/zero", "--config", "/dev/null"), "longer than the limit")
}
