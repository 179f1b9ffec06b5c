package containers

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns"
	"ringlet/internal/platform/netns/netnstest"
)

// startProcessIn returns once the process has entered namespace.
func startProcessIn(t *testing.T, namespace netnstest.Namespace) process {
	started := startProcess(t, namespace.Command("sleep", "1000").Args...)
	expected, err := netns.Resolve(namespace.Path)
	require.NoError(t, err)
	waitUntil(t, "the process is in the namespace", func() bool {
		current, _ := netns.Resolve("/proc/" + strconv.Itoa(started.Pid) + "/ns/net")
		return current.Inode == expected.Inode
	})
	return started
}

// Podman 4.3 restarts a container with a user namespace in this way.
func TestRepeatedAddTakesItsAddressFromANamespaceWithoutProcesses(t *testing.T) {
	for _, mainPlugin := range []string{vethPlugin, "ptp"} {
		t.Run(mainPlugin, func(t *testing.T) {
			runIsolated(t, nil, func() {
				host := startSingleHost(t, fleetBlock)
				createUplink(t)
				leaked, call := newVethContainer(t, "leaked")
				current, _ := newVethContainer(t, "current")
				call.mainPlugin = mainPlugin
				address := host.addContainer(call)
				task := startProcessIn(t, leaked)
				call.namespacePath = current.Path
				require.Contains(t, host.runPluginCommand("ADD", call).Msg, "still on an interface")
				host.deleteContainer(call)
				leaked.Run(formatPing(uplinkAddress)...)

				task.stopWithSignal(os.Kill)
				require.Equal(t, address, host.addContainer(call))
				require.NotContains(t, leaked.Run("ip", "address"), address)
				current.Run(formatPing(uplinkAddress)...)
				host.runRinglet("check")
				host.deleteContainer(call)
				requireNoAttachment(t, host)
			})
		})
	}
}
