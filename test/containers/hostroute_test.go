package containers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeerRoutesReturnWithTheHostRouteToTheirGateway(t *testing.T) {
	runIsolated(t, nil, func() {
		hosts := startRoutedCluster(t, "--install-routes", "all")
		local, peer := hosts[0], hosts[1]
		const address = "10.40.0.9"
		waitForSuccess(t, peer.formatCommand("allocate", "web", "--address", address)...)
		local.waitForRoute(address, peer.address)
		local.namespace.Run("sh", "-ec", "ip -4 address flush uplink; ip address add $0/32 dev uplink; ip route add $1 dev uplink", local.address, peer.address)
		local.waitForRoute(address, peer.address)
		// Audits are 30 s apart, so they can repair only one of these in time.
		startTime := time.Now()
		for range 4 {
			local.namespace.Run("sh", "-ec", "ip link set uplink down; ip link set uplink up; ip route add $0 dev uplink", peer.address)
			local.waitForRoute(address, peer.address)
		}
		require.Less(t, time.Since(startTime), 30*time.Second)
	})
}

func TestRoutesLeadToABridgeWhoseGatewayPrecedesItsBlock(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock, "--install-routes", "own", "--scan", "off")
		addBridge(t, "cni0", gateway+"/12")
		waitForSuccess(t, "sh", "-c", "ip route show proto 82 | grep cni0")
		// Audits are 30 s apart, so they can repair only one of these in time.
		startTime := time.Now()
		for _, network := range []string{"10.8.0.", "10.9.0.", "10.10.0."} {
			runCommand(t, "ip", "address", "add", network+"1/24", "dev", "cni0")
			host.runRinglet("block", "add", network+"0/24")
			waitForSuccess(t, "sh", "-c", "ip route show proto 82 dev cni0 | grep -F "+network+"0/24")
		}
		require.Less(t, time.Since(startTime), 30*time.Second)
	})
}
