package containers

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

func TestMasqueradeCoversAReservedMachineBehindABridgeUplink(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		const reservedServer = "10.32.4.5"
		router := createUplink(t)
		router.Run("sh", "-ec", "ip address add "+reservedServer+" dev lan; ip route add default via "+uplinkAddress)
		serveSourceAddress(t, router)
		runCommand(t, "ip", "address", "flush", "dev", "uplink")
		addBridge(t, "external", uplinkAddress+"/24")
		runCommand(t, "sh", "-ec", "ip link set uplink master external; ip route replace default via "+routerAddress)
		waitForSuccess(t, formatPing(routerAddress)...)
		host := startSingleHost(t, fleetBlock, "--masquerade", "--scan", "off")
		host.runRinglet("reserve", "10.32.4.0/24")
		client, call := newVethContainer(t, "client")
		clientAddress := host.addContainer(call)
		waitForSuccess(t, "nft", "list set ip ringlet unrouted")
		require.Equal(t, uplinkAddress, getSourceAddress(client, routerAddress))
		require.Equal(t, uplinkAddress, getSourceAddress(client, reservedServer))

		t.Log("the router has a reserved address too")
		for _, reservedRouter := range []string{"10.32.4.4", "10.32.4.133"} {
			router.Run("ip", "address", "add", reservedRouter, "dev", "lan")
			runCommand(t, "ip", "route", "replace", reservedServer, "via", reservedRouter, "dev", "external", "onlink")
			require.Equal(t, uplinkAddress, getSourceAddress(client, reservedServer))
		}

		t.Log("the machine is on the bridge's own link")
		runCommand(t, "ip", "route", "replace", reservedServer, "dev", "external")
		var err error
		if source := getSourceAddress(client, reservedServer); source != uplinkAddress {
			require.Equal(t, clientAddress, source)
			err = fmt.Errorf("the source address is %s, expected %s", source, uplinkAddress)
		}
		knownbug.ExpectFailure(t, "N189", err, "the source address is "+clientAddress)
	})
}
