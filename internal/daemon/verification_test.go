package daemon_test

import (
	"context"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/daemon"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/node"
	"ringlet/internal/runtime/savedstate"
)

func TestSecondRebootDoesNotShortenALongDowntime(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	host := hosts[0]
	host.Stop()
	hosts[1].Stop()
	lastAlivePath := filepath.Join(host.Config.Storage.DataDirectory, savedstate.LastAliveFileName)
	require.NoError(t, os.Chtimes(lastAlivePath, time.Time{}, time.Now().Add(-time.Hour)))
	for rebootIndex := range 2 {
		rebootHost(t, host)
		overview := host.WaitUntil("the end of the verification", func(overview api.Overview) bool { return overview.State != string(node.Verifying) })
		require.Equal(t, string(node.Unconfirmed), overview.State, "reboot %d", rebootIndex)
	}
}

// Without the mirror, a disk that was rolled back in this boot passes every local check.
func TestStateWithoutAMirrorIsVerifiedAgain(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	host := hosts[0]
	host.Stop()
	hosts[1].Stop()
	require.NoError(t, os.Remove(filepath.Join(host.Config.Storage.DataDirectory, savedstate.LastAliveFileName)))
	require.NoError(t, os.Remove(filepath.Join(host.Config.Storage.RuntimeDirectory, "mirror", "state.log")))
	_, err := host.Start().Allocate(t.Context(), "web", netip.Addr{})
	daemontest.RequireCode(t, api.NotReady, err)
}

// The proof of staleness is only in memory, and the next start may reach no peer.
func TestStaleStateIsArchivedDuringShutdown(t *testing.T) {
	t.Parallel()
	host, _, _ := restoreStaleImage(t)
	running, err := daemon.Start(host.Config, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	assert.Eventually(t, running.IsStale, time.Minute, 10*time.Millisecond)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, running.Wait(cancelled))

	store, _, err := storage.Open(host.Config.Storage)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Replay(func(_ uint8, payload []byte) error {
		require.NotContains(t, string(payload), "unmoved", "the log still holds an allocation of the stale state")
		return nil
	}))
}
