package daemon_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/storage"
	"ringlet/internal/runtime/savedstate"
)

func TestStartThatEndsAfterOpeningTheStoreSkipsNoVerification(t *testing.T) {
	t.Parallel()
	for name, changeState := range map[string]func(*testing.T, *storage.Options){
		"adoption": func(t *testing.T, options *storage.Options) {
			require.NoError(t, os.Rename(options.DataDirectory, options.DataDirectory+"2"))
			options.DataDirectory += "2"
			require.NoError(t, savedstate.Adopt(*options))
		},
		"lost mirror": func(t *testing.T, options *storage.Options) {
			require.NoError(t, os.Remove(filepath.Join(options.RuntimeDirectory, "mirror", "state.log")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
			host := hosts[0]
			host.Stop()
			hosts[1].Stop()
			require.NoError(t, os.Remove(filepath.Join(host.Config.Storage.DataDirectory, savedstate.LastAliveFileName)))
			changeState(t, &host.Config.Storage)
			store, _, err := storage.Open(host.Config.Storage)
			require.NoError(t, err)
			require.NoError(t, store.Close())
			_, err = host.Start().Allocate(t.Context(), "web", netip.Addr{})
			daemontest.RequireCode(t, api.NotReady, err)
		})
	}
}
