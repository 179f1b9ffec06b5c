package containers

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringlet/internal/platform/netns/netnstest"
)

// echoConnection is an established TCP connection to an echo server.
type echoConnection struct{ client, server net.Conn }

// dialEchoServer connects client to a new echo server in server, through address.
func dialEchoServer(t *testing.T, client, server netnstest.Namespace, address string, timeout time.Duration) (connection echoConnection, err error) {
	var listener *net.TCPListener
	network := map[bool]string{true: "tcp4", false: "tcp6"}[netip.MustParseAddr(address).Is4()]
	runInNamespace(t, server, func() (err error) {
		listener, err = net.ListenTCP(network, nil)
		return err
	})
	defer listener.Close()
	require.NoError(t, listener.SetDeadline(time.Now().Add(timeout)))
	destination := netip.AddrPortFrom(netip.MustParseAddr(address), listener.Addr().(*net.TCPAddr).AddrPort().Port())
	runInNamespace(t, client, func() error {
		connection.client, err = net.DialTimeout(network, destination.String(), timeout)
		return nil
	})
	if err == nil {
		connection.server, err = listener.Accept()
	}
	if err != nil {
		return connection, err
	}
	t.Cleanup(connection.closeSockets)
	go func() { _, _ = io.Copy(connection.server, connection.server) }()
	return connection, connection.exchangeByte(timeout)
}

func openEchoConnection(t *testing.T, client, server netnstest.Namespace, address string) echoConnection {
	connection, err := dialEchoServer(t, client, server, address, time.Minute)
	require.NoError(t, err)
	return connection
}

// exchangeByte sends one byte and reads the reply.
func (c echoConnection) exchangeByte(timeout time.Duration) error {
	buffer, deadlineErr := []byte{1}, c.client.SetDeadline(time.Now().Add(timeout))
	if _, err := c.client.Write(buffer); err != nil {
		return err
	}
	_, err := c.client.Read(buffer)
	return errors.Join(deadlineErr, err)
}

func (c echoConnection) closeSockets() { _, _ = c.client.Close(), c.server.Close() }

func TestSwitchToTheTunnelKeepsAMasqueradedConnection(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto")
		local, neighbor, clientAddress := hosts[0], hosts[1], ipv4Racks[0]+"99"
		client := createMachine(t, "client", clientAddress)
		local.namespace.Run("sh", "-ec", `iptables -t nat -A PREROUTING -s $0 -j MARK --set-mark 0x4000; iptables -t nat -A PREROUTING -s $0 -j DNAT --to $1
			iptables -t nat -A POSTROUTING -m mark --mark 0x4000 -j MASQUERADE`, clientAddress, neighbor.containerAddresses[0])
		waitForExchange(t, client, neighbor.container, local.address)
		connection := openEchoConnection(t, client, neighbor.container, local.address)
		var busyConnections []echoConnection
		for range 4 {
			busyConnections = append(busyConnections, openEchoConnection(t, client, neighbor.container, local.address))
		}
		// The masquerading of the host's own connection changes neither its address nor its port.
		service := nodePortAddresses[1][0]
		local.namespace.Run("sh", "-ec", `iptables -t nat -A OUTPUT -d $0 -j MARK --set-mark 0x4000
			iptables -t nat -A OUTPUT -d $0 -j DNAT --to $1`, service, neighbor.containerAddresses[0])
		unchanged := openEchoConnection(t, local.namespace, neighbor.container, service)
		// For a NodePort, kube-proxy gives each new conntrack entry a random source port. This one always differs from the first.
		local.namespace.Run("sh", "-ec", "iptables -t nat -I POSTROUTING -p tcp -m mark --mark 0x4000 -j MASQUERADE --to-ports 2000")
		// The busy connections have packets in flight while the daemon replaces their flows.
		var isSwitched atomic.Bool
		var senders errgroup.Group
		for _, busy := range busyConnections {
			senders.Go(func() (err error) {
				for isLast := false; err == nil && !isLast; err = busy.exchangeByte(time.Minute) {
					isLast = isSwitched.Load()
				}
				return err
			})
		}
		local.restartWithFlags("--install-routes", "vxlan")
		isSwitched.Store(true)
		require.NoError(t, senders.Wait())
		require.Contains(t, local.describeRoute(neighbor.containerAddresses[0]), "dev ringlet0")
		waitForExchange(t, client, neighbor.container, local.address)
		require.NoError(t, connection.exchangeByte(time.Minute))
		require.NoError(t, unchanged.exchangeByte(time.Minute))
	})
}

func TestSwitchToTheTunnelKeepsAMasqueradedConnectionToAMember(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto")
		local, neighbor := hosts[0], hosts[1]
		const masquerade = "iptables -t nat -I POSTROUTING -p tcp -s $0 -d $1 -j MASQUERADE --to-ports $2"
		local.namespace.Run("sh", "-ec", masquerade, local.containerAddresses[0], neighbor.address, "2000")
		waitForExchange(t, local.container, neighbor.namespace, neighbor.address)
		connection := openEchoConnection(t, local.container, neighbor.namespace, neighbor.address)
		// A new conntrack entry gets another source port, as with --random-fully.
		local.namespace.Run("sh", "-ec", masquerade, local.containerAddresses[0], neighbor.address, "2001")
		for _, switched := range []*rackHost{local, neighbor} {
			switched.restartWithFlags("--install-routes", "vxlan")
			require.NoError(t, connection.exchangeByte(time.Minute))
		}
		require.Contains(t, local.namespace.Run("ip", "route", "show", "table", "83", neighbor.address), "dev ringlet0")
	})
}

func TestForeignMasqueradingLeavesAConnectionToAMemberInTheTunnelAlone(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "vxlan")
		local, neighbor := hosts[0], hosts[1]
		waitForExchange(t, local.container, neighbor.namespace, neighbor.address)
		local.namespace.Run("sh", "-ec", "iptables -t nat -A POSTROUTING -s $0 ! -d $0 -j MASQUERADE --random-fully", fleetBlock)
		connection := openEchoConnection(t, local.container, neighbor.namespace, neighbor.address)
		require.Equal(t, local.containerAddresses[0], connection.server.RemoteAddr().(*net.TCPAddr).IP.String())
		for _, switched := range []*rackHost{local, neighbor} {
			switched.restartWithFlags("--install-routes", "auto")
			require.NoError(t, connection.exchangeByte(time.Minute))
		}
	})
}

// The added route has the protocol and the metric of FRR's.
func TestStopOfBGPKeepsAMasqueradedConnectionThatFollowsTheSwitch(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "vxlan")
		local, neighbor, clientAddress := hosts[0], hosts[1], ipv4Racks[0]+"99"
		client, address := createMachine(t, "client", clientAddress), neighbor.containerAddresses[0]
		const masquerade = "iptables -t nat -I POSTROUTING -p tcp -m mark --mark 0x4000 -j MASQUERADE --to-ports "
		local.namespace.Run("sh", "-ec", `ip route add $1 via $2 proto bgp metric 20; iptables -t nat -A PREROUTING -s $0 -j MARK --set-mark 0x4000
			iptables -t nat -A PREROUTING -s $0 -j DNAT --to $1; `+masquerade+"2000", clientAddress, address, neighbor.address)
		local.restartWithFlags()
		waitForSuccess(t, local.namespace.Command("sh", "-c", "nft list chain ip ringlet_vxlan select_source | grep 'uplink.*meta mark'").Args...)
		waitForExchange(t, client, neighbor.container, local.address)
		connection := openEchoConnection(t, client, neighbor.container, local.address)
		local.namespace.Run("sh", "-ec", masquerade+"2001; ip route flush proto bgp")
		waitUntil(t, "the route has moved", func() bool { return strings.Contains(local.describeRoute(address), "dev ringlet0") })
		require.NoError(t, connection.exchangeByte(time.Minute))
	})
}

// A static route stands in for BGP. The neighbor's name resolves only after the first update of the routes.
func TestSwitchToTheTunnelKeepsAMasqueradedConnectionIfANameResolvesLate(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		require.NoError(t, errors.Join(os.RemoveAll("/etc/resolv.conf"), os.RemoveAll("/etc/hosts")))
		writeFile(t, "/etc/resolv.conf", "nameserver 127.0.0.1\n")
		localAddress, neighborAddress, clientAddress := ipv4Racks[0]+"11", ipv4Racks[0]+"12", ipv4Racks[0]+"99"
		hostsEntry := neighborAddress + " neighbor.test\n"
		writeFile(t, "/etc/hosts", hostsEntry)
		createRacks(t)
		flags := []string{"--install-routes", "own", "--accept-vxlan", "--join", localAddress + ":6790", "--join", neighborAddress + ":6790"}
		local, neighbor := newRackHost(t, localAddress, flags...), newRackHost(t, neighborAddress, append(flags, "--advertise", "neighbor.test:6790")...)
		local.startDaemon()
		neighbor.startDaemon()
		local.runRinglet("init")
		neighbor.waitUntilServing()
		neighbor.attachContainer(neighborAddress, pluginCall{mainPlugin: vethPlugin})
		address := neighbor.containerAddresses[0]
		client := createMachine(t, "client", clientAddress)
		const masquerade = "iptables -t nat -I POSTROUTING -p tcp -m mark --mark 0x4000 -j MASQUERADE --to-ports "
		local.namespace.Run("sh", "-ec", `ip route add $2 via $3; iptables -t nat -A PREROUTING -s $0 -j MARK --set-mark 0x4000
			iptables -t nat -A PREROUTING -s $0 -j DNAT --to $1; `+masquerade+"2000", clientAddress, address, fleetBlock, neighbor.address)
		waitForExchange(t, client, neighbor.container, local.address)
		connection := openEchoConnection(t, client, neighbor.container, local.address)
		local.namespace.Run("sh", "-ec", masquerade+"2001")
		writeFile(t, "/etc/hosts", "")
		local.restartWithFlags("--install-routes", "vxlan")
		local.waitForNotice("neighbor.test:6790 has not resolved")
		writeFile(t, "/etc/hosts", hostsEntry)
		waitUntil(t, "the route has moved", func() bool { return strings.Contains(local.describeRoute(address), "dev ringlet0") })
		require.NoError(t, connection.exchangeByte(time.Minute))
	})
}

// Docker gives a bridge such an address. It shares a longer prefix with the containers than the derived address does.
func TestHostWithAnUnrelatedIPv6AddressReachesANeighborsContainer(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto")
		local, neighbor := hosts[0], hosts[1]
		address := neighbor.containerAddresses[1]
		waitForExchange(t, local.namespace, neighbor.container, address)
		unrelated := netip.MustParseAddr(address).As16()
		unrelated[5] ^= 1
		local.namespace.Run("sh", "-ec", "ip link add docker0 up type bridge; ip address add $0/64 dev docker0 nodad", netip.AddrFrom16(unrelated).String())
		require.Contains(t, local.describeRoute(address), "src fd52:696e:676c:6574:")
		openEchoConnection(t, local.namespace, neighbor.container, address).closeSockets()

		t.Log("an address of the uplink is still preferred, and the labels end with the mode")
		local.namespace.Run("ip", "address", "add", ipv6Racks[0]+"11/64", "dev", "uplink", "nodad")
		require.Contains(t, local.describeRoute(address), "src "+ipv6Racks[0]+"11")
		local.restartWithFlags("--install-routes", "all")
		require.NotContains(t, local.namespace.Run("ip", "addrlabel", "list"), "label 82")
	})
}

// Static routes on the router stand in for BGP.
func TestRemovalOfTheTunnelKeepsAHostsIPv6Connection(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto")
		local, remote := hosts[0], hosts[2]
		address := remote.containerAddresses[1]
		runCommand(t, "nft", "flush chain inet router routed")
		for rack, routed := range []*rackHost{local, remote} {
			routed.namespace.Run("sh", "-ec", "ip address add ${0}11/64 dev uplink nodad; ip route add default via ${0}1", ipv6Racks[rack])
		}
		runCommand(t, "ip", "route", "add", address, "via", ipv6Racks[1]+"11")
		waitForExchange(t, local.namespace, remote.container, address)
		connection := openEchoConnection(t, local.namespace, remote.container, address)
		for _, flags := range [][]string{{"--install-routes", "own", "--accept-vxlan"}, {"--accept-vxlan=false"}} {
			local.restartWithFlags(flags...)
			remote.restartWithFlags(flags...)
		}
		require.Equal(t, ipv6Racks[0]+"11", waitForExchange(t, local.namespace, remote.container, address))
		require.NoError(t, connection.exchangeByte(time.Minute))

		t.Log("the retained tunnel is still guarded, and ends with the connection")
		remote.namespace.Run("nft", "flush ruleset")
		waitForSuccess(t, remote.namespace.Command("sh", "-c", "nft list set ip ringlet_vxlan members | grep "+local.address).Args...)
		require.NoError(t, connection.exchangeByte(time.Minute))
		connection.closeSockets()
		for _, routed := range []*rackHost{local, remote} {
			waitUntil(t, "the tunnel is gone", func() bool {
				// A change of a default route causes the reload that the next audit would.
				return !strings.Contains(routed.namespace.Run("sh", "-ec", "ip route add default dev lo table 100; ip route flush table 100; ip link"), "ringlet0")
			})
		}
	})
}
