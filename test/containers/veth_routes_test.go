package containers

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVethNeedsNoIPv6OnTheLoopbackInterface(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		runCommand(t, "busybox", "sysctl", "-w", "net.ipv6.conf.lo.disable_ipv6=1")
		client, clientCall := newVethContainer(t, "client")
		_, server := newVethContainer(t, "server")
		host.attachContainer(clientCall)
		_, addresses := host.attachContainer(server)
		client.Run(formatPing(addresses[1])...)
	})
}

func TestSecondInterfaceKeepsTheDefaultRouteAndCarriesItsOwnTraffic(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		for _, testCase := range []struct{ name, firstRoutes, defaultInterface string }{
			{"none", ``, "net1"},
			{"low", `{"dst": "0.0.0.0/0", "priority": 100}`, "eth0"},
			{"high", `{"dst": "0.0.0.0/0", "priority": 20000}`, "eth0"},
		} {
			namespace, call := newVethContainer(t, testCase.name)
			call.fields = `"routes": [` + testCase.firstRoutes + `],`
			host.attachContainer(call)
			call.fields, call.network, call.interfaceName = "", "storage", "net1"
			address := host.addContainer(call)
			require.Contains(t, namespace.Run("ip", "route", "get", routerAddress), "dev "+testCase.defaultInterface, testCase.name)
			require.Contains(t, namespace.Run("ip", "route", "get", "10.40.0.9", "from", address), "dev net1", testCase.name)
		}
	})
}

func TestCheckFailsForARouteThroughAnotherInterface(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		namespace, call := newVethContainer(t, "web")
		attached, _ := host.attachContainer(call)
		for _, route := range []string{"default dev lo", "blackhole default"} {
			namespace.Run("sh", "-c", "ip route replace "+route)
			require.Contains(t, host.runPluginCommand("CHECK", attached).Msg, "lacks the routes", route)
		}
	})
}
