package containers

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMasqueradeTreatsExcludedAndReservedAddressesAsOtherMachines(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		const excludedServer, reservedServer, excludedSource, reservedSource = "10.32.3.5", "10.32.4.5", "10.32.3.9", "10.32.4.9"
		router := createUplink(t)
		router.Run("sh", "-ec", "ip address add "+excludedServer+" dev lan; ip address add "+reservedServer+" dev lan; ip route add default via "+uplinkAddress)
		serveSourceAddress(t, router)
		host := startSingleHost(t, fleetBlock, "--masquerade", "--scan", "off", "--exclude", "10.32.3.0/24")
		client, call := newVethContainer(t, "client")
		address := host.addContainer(call)
		host.runRinglet("reserve", address+"/32")
		host.runRinglet("reserve", "10.32.4.0/24")
		waitForSuccess(t, "sh", "-c", "nft list table ip ringlet | grep 10.32.4.255")
		for _, server := range []string{routerAddress, excludedServer, reservedServer} {
			require.Equal(t, uplinkAddress, getSourceAddress(client, server), server)
		}
		local := client
		local.Path = "/proc/1/ns/net"
		for _, source := range []string{excludedSource, reservedSource} {
			runCommand(t, "sh", "-ec", "ip address add "+source+" dev uplink; ip route replace "+routerAddress+" dev uplink src "+source)
			require.Equal(t, source, getSourceAddress(local, routerAddress))
		}
	})
}

func TestBridgedContainerWithAReservedAddressSeesItsClientsAddress(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock, "--masquerade", "--install-routes", "own")
		client, clientCall := newVethContainer(t, "client")
		server, serverCall := newVethContainer(t, "server")
		// The client is routed, so that its packets traverse netfilter without br_netfilter.
		serverCall.mainPlugin, serverCall.fields = "bridge", `"isGateway": true,`
		clientAddress, serverAddress := host.addContainer(clientCall), host.addContainer(serverCall)
		server.Run("ip", "route", "add", clientAddress, "via", "10.32.0.1")
		serveSourceAddress(t, server)
		host.runRinglet("reserve", serverAddress+"/32")
		waitForSuccess(t, "nft", "list set ip ringlet unrouted")
		require.Equal(t, clientAddress, getSourceAddress(client, serverAddress))
	})
}

func TestContainerOfAnotherPluginWithAReservedAddressSeesItsClientsAddress(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock, "--masquerade")
		host.runRinglet("reserve", "10.40.0.0/24")
		addressByInterface := map[string]string{"cali0123": "10.40.0.1", "lxc0123": "10.40.0.2"}
		for name, address := range addressByInterface {
			server, _ := newVethContainer(t, name)
			server.Run("sh", "-ec", "ip link add eth0 up type veth peer name $0 netns 1; ip address add $1 dev eth0; ip route add default via 169.254.9.9 dev eth0 onlink", name, address)
			runCommand(t, "sh", "-ec", "ip link set $0 up; ip address add 169.254.9.9 dev $0; ip route add $1 dev $0", name, address)
			serveSourceAddress(t, server)
		}
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		client, call := newVethContainer(t, "client")
		_, clientAddresses := host.attachContainer(call)
		waitForSuccess(t, "nft", "get element ip ringlet unrouted { 10.40.0.1 }")
		for name, address := range addressByInterface {
			assert.Equal(t, clientAddresses[0], getSourceAddress(client, address), name)
			assert.Equal(t, "1", runCommand(t, "cat", "/proc/sys/net/ipv6/conf/"+name+"/accept_ra"), "no container may become the host's router")
		}
	})
}

func TestUplinkWithTheNameOfAnLXCBridgeIsNoContainer(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		const reservedServer = "10.40.0.1"
		router := createUplink(t)
		runCommand(t, "sh", "-ec", "ip link set uplink down; ip link set uplink name lxcbr0 up; ip route replace default via "+routerAddress)
		router.Run("ip", "address", "add", reservedServer, "dev", "lan")
		serveSourceAddress(t, router)
		host := startSingleHost(t, fleetBlock, "--masquerade", "--scan", "off")
		host.runRinglet("reserve", "10.40.0.0/24")
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		client, call := newVethContainer(t, "client")
		host.attachContainer(call)
		waitForSuccess(t, "nft", "get element ip ringlet unrouted { "+reservedServer+" }")
		assert.Equal(t, "2", runCommand(t, "cat", "/proc/sys/net/ipv6/conf/lxcbr0/accept_ra"))
		assert.Equal(t, uplinkAddress, getSourceAddress(client, reservedServer))
	})
}

func TestRoutesFollowANewAddressWithoutAQuorum(t *testing.T) {
	runIsolated(t, nil, func() {
		hosts := startRoutedCluster(t, "--install-routes", "all")
		moved, address := hosts[0], hosts[0].findOwnedAddress()
		moved.runRinglet("allocate", "web", "--address", address)
		remote := startRoutedHost(t, 3, "--install-routes", "all", "--cidr", fleetBlock, "--join", routedSeeds, "--site", "b")
		remote.waitUntilServing()
		remote.waitForRoute(address, moved.address)
		// The remote host is no voter of a site that has three of its own.
		third := startRoutedHost(t, 4, "--cidr", fleetBlock, "--join", routedSeeds)
		waitUntil(t, "all hosts vote", func() bool { return strings.Count(moved.readSocket("/v1/members"), `"voter":true`) == 4 })
		for _, stopped := range []*routedHost{hosts[1], third} {
			stopped.stopWithSignal(os.Kill)
		}
		arguments := moved.arguments
		moved.namespace.Run("ip", "address", "add", "192.0.2.29/24", "dev", "uplink")
		for _, endpoint := range []string{"192.0.2.29", moved.address} {
			moved.arguments = slices.Concat(arguments, []string{"--listen", endpoint + ":6790", "--join", remote.address + ":6790"})
			moved.restartDaemon()
			remote.waitForRoute(address, endpoint)
			require.NotContains(t, remote.runRinglet("members"), "192.0.2.29", "the site has no quorum")
		}
	})
}

func TestBridgeLearnsThatARecentlyReleasedAddressHasMoved(t *testing.T) {
	requireAnnouncement(t, func(host *host, _ pluginCall) { host.runRinglet("reserve", "10.32.1.0/24") })
}

func TestBridgeLearnsThatAnAddressHasMovedToARoutedContainer(t *testing.T) {
	requireAnnouncement(t, func(host *host, call pluginCall) {
		call.mainPlugin, call.fields = vethPlugin, ""
		host.addContainer(call)
	})
}

// requireAnnouncement deletes a bridged container, and passes its call to moveAddress. The host
// has no neighbor entry for the address, because the containers have talked only to each other.
func requireAnnouncement(t *testing.T, moveAddress func(*host, pluginCall)) {
	runIsolated(t, nil, func() {
		const address = "10.32.1.9"
		host := startSingleHost(t, fleetBlock, "--install-routes", "own")
		client, clientCall := newVethContainer(t, "client")
		_, serverCall := newVethContainer(t, "server")
		clientCall.mainPlugin, serverCall.mainPlugin, serverCall.arguments = "bridge", "bridge", "IgnoreUnknown=1;IP="+address
		clientCall.fields, serverCall.fields = `"isGateway": true,`, `"isGateway": true,`
		host.addContainer(clientCall)
		host.addContainer(serverCall)
		client.Run(formatPing(address)...)
		waitForSuccess(t, "sh", "-c", "ip route show proto 82 | grep cni0")
		host.deleteContainer(serverCall)
		waitForSuccess(t, host.formatCommand("check")...)
		runCommand(t, "ip", "neighbor", "flush", "dev", "cni0")
		moveAddress(host, serverCall)
		bridgeAddress := strings.Fields(runCommand(t, "ip", "-brief", "link", "show", "cni0"))[2]
		waitUntil(t, "the client sends to the host", func() bool { return strings.Contains(client.Run("ip", "neighbor", "show", address), bridgeAddress) })
	})
}

func TestHostWithAnOverlappingNetworkDoesNotJoinAfterAnImport(t *testing.T) {
	runIsolated(t, nil, func() {
		flags := []string{"--cidr", "10.32.0.0/24", "--join", "127.0.0.1:6790,127.0.0.1:6792"}
		seed := startHost(t, nil, append(flags, "--name", "a-001", "--listen", "127.0.0.1:6790", "--scan", "off")...)
		// Two founders keep the quorum when the joiner is reset.
		startHost(t, nil, append(flags, "--name", "a-003", "--listen", "127.0.0.1:6792", "--scan", "off")...)
		waitForSuccess(t, seed.formatCommand("init", "--import")...)
		waitForSuccess(t, seed.formatCommand("import", "--finish", "--force")...)
		addBridge(t, "inside", "10.32.0.129/27")
		joiner := startHost(t, nil, append(flags, "--name", "a-002", "--listen", "127.0.0.1:6791")...)
		waitUntil(t, "the joiner names the bridge", func() bool { return strings.Contains(joiner.runRinglet("status"), `on the interface "inside`) })
		runCommand(t, "ip", "link", "delete", "inside")
		joiner.waitUntilServing()

		// A member may have that bridge for its imported containers.
		addBridge(t, "inside", "10.32.0.129/27")
		joiner.stopWithSignal(os.Interrupt)
		joiner.runRinglet("reset", "--data-dir", joiner.dataDirectory)
		joiner.startDaemon()
		joiner.waitUntilServing()
	})
}

func TestHostJoinsOnANetworkThatTheOperatorHasAccepted(t *testing.T) {
	runIsolated(t, nil, func() {
		flags := []string{"--cidr", "10.32.0.0/24", "--join", "127.0.0.1:6790"}
		addBridge(t, "around", "10.32.1.5/23")
		startHost(t, nil, append(flags, "--name", "a-001", "--listen", "127.0.0.1:6790")...).runRinglet("init", "--allow-routed")
		startHost(t, nil, append(flags, "--name", "a-002", "--listen", "127.0.0.1:6791")...).waitUntilServing()
	})
}

func TestHostDoesNotJoinOnAnUnacceptedNetworkAroundTheBlock(t *testing.T) {
	runIsolated(t, nil, func() {
		flags := []string{"--cidr", "10.32.0.0/24", "--join", "127.0.0.1:6790"}
		startHost(t, nil, append(flags, "--name", "a-001", "--listen", "127.0.0.1:6790", "--scan", "off")...).runRinglet("init")
		addBridge(t, "around", "10.32.1.5/23")
		joiner := startHost(t, nil, append(flags, "--name", "a-002", "--listen", "127.0.0.1:6791")...)
		waitUntil(t, "the joiner names the network", func() bool {
			require.NotEqual(t, "serving", joiner.getState())
			return strings.Contains(joiner.runRinglet("status"), "the route to 10.32.0.0/23")
		})
		require.Contains(t, joiner.runRinglet("status"), "ringlet init --allow-routed")
		joiner.runRinglet("init", "--allow-routed")
		joiner.waitUntilServing()
		joiner.restartDaemon()
		joiner.waitUntilServing()
	})
}

func TestImportRoutesOnlyTheAddressesOfContainers(t *testing.T) {
	runIsolated(t, nil, func() {
		flags := []string{"--cidr", "10.32.0.0/24", "--join", "127.0.0.1:6790,127.0.0.1:6791"}
		leaver := startHost(t, nil, append(flags, "--name", "a-001", "--listen", "127.0.0.1:6790", "--scan", "off")...)
		host := startHost(t, nil, append(flags, "--name", "a-002", "--listen", "127.0.0.1:6791")...)
		host.runRinglet("init", "--import")
		waitUntil(t, "both hosts import", func() bool { return leaver.getState() == "importing" && host.getState() == "importing" })
		leaver.runRinglet("leave")
		require.Empty(t, host.runRinglet("routes", "--all"))
		unlisted, _ := newVethContainer(t, "unlisted")
		unlisted.AddInterface("10.32.0.9")
		unlisted.Run("ip", "address", "add", "10.32.0.200", "dev", "eth0")
		host.runRinglet("import", "--empty")
		require.Equal(t, []string{"10.32.0.9/32", "10.32.0.200/32"}, strings.Fields(host.runRinglet("routes")))
	})
}
