package containers

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVethReplacesTheRouteOfThePreviousHolder(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		// The host's end of a pair outlives the deletion of its namespace for some time.
		runCommand(t, "sh", "-ec", "ip link add previous up type veth peer name deleted; ip route add 10.32.0.9 dev previous")
		_, call := newVethContainer(t, "web")
		call.arguments = "IP=10.32.0.9"
		host.attachContainer(call)
		runCommand(t, formatPing("10.32.0.9")...)
	})
}

func TestVethRemovesTheMappingsOfAFailedPortmap(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "web")
		call.fields = portMappings
		portmapPath := pluginDirectory + "/portmap"
		require.NoError(t, os.Remove(portmapPath))
		writeFile(t, portmapPath, "#!/bin/sh\necho $CNI_COMMAND >>/run/portmap.log\ntest -e /run/portmap.succeeds\n")
		require.NoError(t, os.Chmod(portmapPath, 0o755))
		require.Contains(t, host.runPluginCommand("ADD", call).Msg, "exit status 1")
		require.Equal(t, "ADD\nDEL", runCommand(t, "cat", "/run/portmap.log"))
		requireNoAttachment(t, host)
		host.deleteContainer(call)

		t.Log("an address stays allocated while its mappings remain")
		writeFile(t, "/run/portmap.succeeds", "")
		host.attachContainer(call)
		require.NoError(t, os.Remove("/run/portmap.succeeds"))
		require.Contains(t, host.runPluginCommand("DEL", call).Msg, "exit status 1")
		require.Len(t, host.listAllocations(), 1)
	})
}

func TestVethDeleteInAnEarlierNamespaceKeepsTheAttachment(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		current, call := newVethContainer(t, "web")
		host.attachContainer(call)
		earlier, staleCall := newVethContainer(t, "earlier")
		earlier.AddInterface("192.168.0.2")
		staleCall.containerID = call.containerID
		host.deleteContainer(staleCall)
		require.Len(t, host.listAllocations(), 1)
		current.Run(formatPing(uplinkAddress)...)
	})
}
