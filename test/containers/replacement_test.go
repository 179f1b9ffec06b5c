package containers

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startHostPair starts two daemons, of which only the first scans, and gets flags.
func startHostPair(t *testing.T, flags ...string) (local, peer *host) {
	common := []string{"--cidr", fleetBlock, "--join", "127.0.0.1:6790,127.0.0.2:6790"}
	peer = startHost(t, nil, append(common, "--name", "peer", "--listen", "127.0.0.1:6790", "--scan", "off")...)
	local = startHost(t, nil, append(append(common, "--name", "local", "--listen", "127.0.0.2:6790"), flags...)...)
	local.runRinglet("init")
	peer.waitUntilServing()
	local.waitUntilServing()
	return local, peer
}

func TestStaticAddressOfAGoneContainerMovesToAnotherHost(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.40.0.9"
		local, peer := startHostPair(t)
		namespace, call := newVethContainer(t, "web")
		call.arguments = "IP=" + address
		waitUntil(t, "the first container starts", func() bool { return local.runPluginCommand("ADD", call).Code == 0 })
		replacement := pluginCall{command: "ADD", containerID: "replacement", arguments: call.arguments}
		waitUntil(t, "the owner refuses the address", func() bool { return peer.callPlugin(replacement).Code == 100 })
		namespace.Unmount()
		waitUntil(t, "the replacement starts", func() bool { return peer.callPlugin(replacement).Code == 0 })
		require.Empty(t, local.listAllocations())
	})
}

// Docker never repeats a start that the driver has refused.
func TestDockerStartWaitsForTheVerificationAfterAReboot(t *testing.T) {
	runIsolated(t, nil, func() {
		local, peer := startHostPair(t, "--docker")
		local.requestDockerAddress(fleetBlock, "")
		waitUntil(t, "the host has recorded that it is alive", func() bool {
			info, err := os.Stat(local.dataDirectory + "/last-alive")
			return err == nil && time.Since(info.ModTime()) < time.Minute
		})
		peer.stopWithSignal(os.Kill)
		local.stopWithSignal(os.Kill)
		require.NoError(t, os.RemoveAll(local.runtimeDirectory))
		local.startDaemon()
		local.callDockerDriver("RequestAddress", fleetBlock, "")
		require.Len(t, local.listAllocations(), 2)
	})
}
