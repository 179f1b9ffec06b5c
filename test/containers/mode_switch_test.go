package containers

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/knownbug"
)

// openEchoConnection connects client to an echo server in server, through address. The result sends one byte and reads the reply.
func openEchoConnection(t *testing.T, client, server netnstest.Namespace, address string) (exchangeByte func(timeout time.Duration) error) {
	var listener *net.TCPListener
	var connection net.Conn
	network := map[bool]string{true: "tcp4", false: "tcp6"}[netip.MustParseAddr(address).Is4()]
	runInNamespace(t, server, func() (err error) {
		listener, err = net.ListenTCP(network, nil)
		return err
	})
	defer listener.Close()
	destination := netip.AddrPortFrom(netip.MustParseAddr(address), listener.Addr().(*net.TCPAddr).AddrPort().Port())
	runInNamespace(t, client, func() (err error) {
		connection, err = net.DialTimeout(network, destination.String(), time.Minute)
		return err
	})
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = connection.Close(), accepted.Close() })
	go func() { _, _ = io.Copy(accepted, accepted) }()
	exchangeByte = func(timeout time.Duration) error {
		require.NoError(t, connection.SetDeadline(time.Now().Add(timeout)))
		buffer := []byte{1}
		if _, err := connection.Write(buffer); err != nil {
			return err
		}
		_, err := connection.Read(buffer)
		return err
	}
	require.NoError(t, exchangeByte(time.Minute))
	return exchangeByte
}

func TestSwitchToTheTunnelKeepsAMasqueradedConnection(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto")
		local, neighbor, clientAddress := hosts[0], hosts[1], ipv4Racks[0]+"99"
		client := createMachine(t, "client", clientAddress)
		local.namespace.Run("sh", "-ec", `iptables -t nat -A PREROUTING -s $0 -j MARK --set-mark 0x4000; iptables -t nat -A PREROUTING -s $0 -j DNAT --to $1
			iptables -t nat -A POSTROUTING -m mark --mark 0x4000 -j MASQUERADE`, clientAddress, neighbor.containerAddresses[0])
		waitForExchange(t, client, neighbor.container, local.address)
		exchangeByte := openEchoConnection(t, client, neighbor.container, local.address)
		// For a NodePort, kube-proxy gives each new conntrack entry a random source port. This one always differs from the first.
		local.namespace.Run("sh", "-ec", "iptables -t nat -I POSTROUTING -p tcp -m mark --mark 0x4000 -j MASQUERADE --to-ports 2000")
		local.restartWithFlags("--install-routes", "vxlan")
		require.Contains(t, local.describeRoute(neighbor.containerAddresses[0]), "dev ringlet0")
		waitForExchange(t, client, neighbor.container, local.address)
		knownbug.ExpectFailure(t, "N555", exchangeByte(time.Minute), "connection reset by peer")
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
		exchangeByte := openEchoConnection(t, local.namespace, remote.container, address)
		for _, flags := range [][]string{{"--install-routes", "own", "--accept-vxlan"}, {"--accept-vxlan=false"}} {
			local.restartWithFlags(flags...)
			remote.restartWithFlags(flags...)
		}
		require.Equal(t, ipv6Racks[0]+"11", waitForExchange(t, local.namespace, remote.container, address))
		knownbug.ExpectFailure(t, "N556", exchangeByte(2*time.Second), "i/o timeout")
	})
}
