package containers

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The host has a seed that does not answer, so it waits for 5 s, which exceeds the timeout of an ADD.
func TestAddDuringTheWaitAfterARebootSucceeds(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		host.stopWithSignal(os.Kill)
		require.NoError(t, os.RemoveAll(host.runtimeDirectory))
		host.arguments = append(host.arguments, "--join", "127.0.0.1:1")
		host.startDaemon()
		require.Equal(t, "verifying", host.getState())
		address := host.addContainer(webContainer)
		require.Equal(t, []string{address}, host.listAddresses())
	})
}
