package daemon_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/storage"
	"ringlet/internal/testing/knownbug"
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

func TestIsolatedHostServesAtOnceAfterARestoreFromItsMirror(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	for _, stopped := range hosts {
		stopped.Stop()
	}
	require.NoError(t, os.RemoveAll(hosts[1].Config.Storage.DataDirectory))
	var violation error
	if state := hosts[1].Start().GetOverview().State; state != "serving" {
		violation = fmt.Errorf("the state is %q, expected serving", state)
	}
	knownbug.ExpectFailure(t, "N248", violation, `the state is "verifying"`)
}
