package daemon_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/storage"
)

func TestRestoredMirrorIsVerifiedAfterAKillWhileTheStoreOpens(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	for _, stopped := range hosts {
		stopped.Stop()
	}
	host := hosts[1]
	require.NoError(t, os.RemoveAll(host.Config.Storage.DataDirectory))
	store, recovery, err := storage.Open(host.Config.Storage)
	require.NoError(t, err)
	require.Equal(t, storage.RestoredFromMirror, recovery.Outcome)
	require.NoError(t, store.Close())
	require.Equal(t, "verifying", host.Start().GetOverview().State)
}
