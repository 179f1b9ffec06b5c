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
	if state := host.Start().GetOverview().State; state != "verifying" {
		err = fmt.Errorf("the host is %s without a verification of its mirror", state)
	}
	knownbug.ExpectFailure(t, "N239", err)
}
