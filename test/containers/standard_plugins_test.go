package containers

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

func TestBridgePlugin(t *testing.T) {
	runIsolated(t, nil, func() { checkMainPlugin(t, "bridge", `"isGateway": true, "ipMasq": true,`) })
}

func TestPTPPlugin(t *testing.T) {
	runIsolated(t, nil, func() { checkMainPlugin(t, "ptp", `"ipMasq": true,`) })
}

func TestMacvlanPlugin(t *testing.T) {
	runIsolated(t, nil, func() {
		runCommand(t, "ip", "link", "add", "uplink", "up", "type", "veth", "peer", "name", "switch")
		runCommand(t, "ip", "link", "set", "switch", "up")
		checkMainPlugin(t, "macvlan", `"master": "uplink",`)
	})
}

// checkMainPlugin connects two containers in each specification version, one with a static address.
func checkMainPlugin(t *testing.T, mainPlugin, fields string) {
	host := startSingleHost(t, fleetBlock)
	first, second := netnstest.Create(t, "/run", "first"), netnstest.Create(t, "/run", "second")
	versions := host.callPlugin(pluginCall{mainPlugin: mainPlugin, command: "VERSION"}).SupportedVersions
	for _, version := range versions[slices.Index(versions, "0.3.1"):] {
		dynamic := pluginCall{mainPlugin: mainPlugin, fields: fields, version: version, containerID: "first", namespacePath: first.Path}
		static := dynamic
		static.containerID, static.namespacePath, static.arguments = "second", second.Path, "IP=10.40.0.9;IgnoreUnknown=1"
		address := host.addContainer(dynamic)
		addAndCheckContainer(t, host, static)
		require.Contains(t, first.Run("ip", "-4", "address"), address+"/12")
		require.Contains(t, first.Run("ip", "route"), "default via "+gateway)
		first.Run("busybox", "ping", "-c", "1", "10.40.0.9")

		host.deleteContainer(dynamic)
		host.deleteContainer(static)
	}
	host.waitForAllocationCount(0)
	require.NotContains(t, runCommand(t, "iptables", "-t", "nat", "-S"), "CNI-")
}

// addAndCheckContainer runs ADD, then CHECK and STATUS if the call's version has them.
func addAndCheckContainer(t *testing.T, host *host, call pluginCall) {
	call.command = "ADD"
	result, err := host.newPluginCommand(call).Output()
	require.NoError(t, err, "%s", result)
	call.fields += `"prevResult": ` + string(result) + ","
	for command, minVersion := range map[string]string{"CHECK": "0.4.0", "STATUS": "1.1.0"} {
		if call.command = command; call.version >= minVersion {
			require.Zero(t, host.callPlugin(call), command)
		}
	}
}

// DEL arrives before the interface is removed, and no other address is free.
func TestConfiguredAddressIsNotReused(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, smallBlock)
		host.fillBlock(smallBlockCapacity - 1)
		namespace := netnstest.Create(t, "/run", "web")
		web := pluginCall{containerID: "web", namespacePath: namespace.Path}
		address := host.addContainer(web)
		for _, isDaemonDown := range []bool{false, true} {
			namespace.AddInterface(address)
			if isDaemonDown {
				host.stopWithSignal(os.Kill)
			}
			host.deleteContainer(web)
			host.deleteContainer(webContainer)
			host.restartDaemon()
			require.Contains(t, host.callPlugin(pluginCall{command: "ADD", containerID: "next"}).Msg, "no_space")
			require.Equal(t, 100, host.callPlugin(pluginCall{command: "ADD", containerID: "next", arguments: "IP=" + address}).Code)

			namespace.DeleteInterface()
			host.waitForAllocationCount(smallBlockCapacity - 1)
			require.Equal(t, address, host.addContainer(web))
		}
	})
}

// The daemon lacks the capability to enter the namespace.
func TestPluginRemovesAnAddressThatTheDaemonCannotObserve(t *testing.T) {
	runIsolated(t, []string{"setpriv"}, func() {
		host := startSingleHost(t, fleetBlock)
		host.arguments = append([]string{"setpriv", "--bounding-set=-all", "--inh-caps=-all"}, host.arguments...)
		host.restartDaemon()
		namespace := netnstest.Create(t, "/run", "web")
		web := pluginCall{containerID: "web", namespacePath: namespace.Path}
		address := host.addContainer(web)
		namespace.AddInterface(address)
		host.deleteContainer(web)
		require.NotContains(t, namespace.Run("ip", "-4", "address"), address)
		require.Empty(t, host.listAllocations())
	})
}
