package daemon_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/protocol/node"
	"ringlet/internal/runtime/savedstate"
)

func TestUnknownDowntimeStaysLongUntilAConfirmation(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	host, peer := hosts[0], hosts[1]
	directory := host.Config.Storage.DataDirectory
	requireStateAfter := func(downtime time.Duration, expected node.State) {
		host.Stop()
		require.NoError(t, os.Chtimes(filepath.Join(directory, savedstate.LastAliveFileName), time.Time{}, time.Now().Add(-downtime)))
		rebootHost(t, host)
		overview := host.WaitUntil("the verification ends", func(overview api.Overview) bool { return overview.State != string(node.Verifying) })
		require.Equal(t, string(expected), overview.State)
	}
	address := host.MustAllocate("web")
	peer.Stop()
	requireStateAfter(-time.Hour, node.Unconfirmed)
	// The clock has passed last-alive.
	requireStateAfter(time.Second, node.Unconfirmed)
	_, err := client.Post[api.LookupResult](t.Context(), host.Client, api.LookupPath, api.LookupRequest{Address: address})
	daemontest.RequireCode(t, api.NotReady, err)
	_, err = client.Post[api.Empty](t.Context(), host.Client, api.ConfirmStatePath, nil)
	require.NoError(t, err)
	requireStateAfter(time.Second, node.Serving)
}
