package daemon_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon"
	"ringlet/internal/daemon/daemontest"
)

func TestDrainOutlastsAChangeOfTheHostsAddress(t *testing.T) {
	t.Parallel()
	host := daemontest.NewHost(t, "a-1", "10.32.0.0/24")
	running, err := daemon.Start(host.Config, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer func() {
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, running.Wait(ended))
	}()
	host.InitCluster()
	_, err = client.Post[api.DrainResult](t.Context(), host.Client, api.DrainPath, api.DrainRequest{})
	require.NoError(t, err)
	require.True(t, host.GetOverview().IsDrained)

	require.NoError(t, running.RestartInstance())
	require.True(t, host.WaitUntilServing().IsDrained)
}
