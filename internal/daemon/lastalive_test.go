package daemon_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/protocol/node"
	"ringlet/internal/runtime/savedstate"
)

func TestUnknownDowntimeCountsAsLong(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	for _, host := range hosts {
		host.Stop()
	}
	rebooted := hosts[0]
	require.NoError(t, os.Remove(filepath.Join(rebooted.Config.Storage.DataDirectory, savedstate.LastAliveFileName)))
	rebootHost(t, rebooted)
	overview := rebooted.WaitUntil("the verification ends", func(overview api.Overview) bool { return overview.State != string(node.Verifying) })
	require.Equal(t, string(node.Unconfirmed), overview.State)
}
