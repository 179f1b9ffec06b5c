package containers

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/knownbug"
)

// countPackets adds a counter of the arriving IPv4 packets that match. The result lists it.
func countPackets(namespace netnstest.Namespace, match string) (listCounter func() string) {
	namespace.Run("nft", "add table ip counting { chain arrived { type filter hook prerouting priority raw; "+match+" counter; }; }")
	return func() string { return namespace.Run("nft", "list table ip counting") }
}

// sendInvalidPacket sends an echo reply without a request. Like a FIN without a conntrack entry, it has the state INVALID.
func sendInvalidPacket(t *testing.T, namespace netnstest.Namespace, destination string) {
	runInNamespace(t, namespace, func() error {
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW, unix.IPPROTO_ICMP)
		if err != nil {
			return err
		}
		echoReply := []byte{0, 0, 0xff, 0xff, 0, 0, 0, 0}
		return errors.Join(unix.Sendto(socket, echoReply, 0, &unix.SockaddrInet4{Addr: [4]byte(net.ParseIP(destination).To4())}), unix.Close(socket))
	})
}

func TestTunnelAcceptsMembersOnTheInterfaceOfTheAdvertisedAddress(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "vxlan")
		remote := hosts[2]
		remote.namespace.Run("sh", "-ec", `echo 0 >/proc/sys/net/ipv4/conf/all/rp_filter
			ip link add second up type veth peer name second netns 1; ip address add ${0}77/24 dev second`, ipv4Racks[0])
		runCommand(t, "ip", "link", "set", "second", "up", "master", "rack0")
		runCommand(t, "busybox", "sysctl", "-w", "net.ipv4.conf.all.rp_filter=0")
		remote.restartWithFlags()
		require.Contains(t, remote.describeRoute(hosts[0].address), "dev second")
		requireContainerTraffic(t, hosts)
	})
}

func TestRoutedReplyKeepsItsSourceAndTimeToLive(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto")
		requireContainerTraffic(t, hosts)
		gateway, remote, serverAddress := hosts[0], hosts[2], ipv4Racks[0]+"99"
		runCommand(t, "nft", "flush chain inet router routed")
		server := createMachine(t, "server", serverAddress)
		server.Run("ip", "route", "add", fleetBlock, "via", gateway.address)
		listCounter := countPackets(remote.container, "ip ttl < 10")
		require.Equal(t, remote.containerAddresses[0], waitForExchange(t, remote.container, server, serverAddress))
		assert.Contains(t, listCounter(), "packets 0 ")
		require.Equal(t, serverAddress, waitForExchange(t, server, remote.container, remote.containerAddresses[0]))

		t.Log("a reply keeps its source on each interface that gets a default route")
		for index, route := range []string{"via 198.18.0.1 metric 200", "metric 300 nexthop via 192.0.2.1 nexthop via 198.18.1.1", "via 198.18.2.1 table 100"} {
			name, network := fmt.Sprint("second", index), fmt.Sprintf("198.18.%d.", index)
			gateway.namespace.Run("sh", "-ec", `ip link add $0 up type veth peer name $0 netns $1; ip address add ${2}2/24 dev $0
				echo 2 >/proc/sys/net/ipv4/conf/$0/rp_filter`, name, server.Path, network)
			server.Run("sh", "-ec", `ip link set $0 up; ip address add ${1}1/24 dev $0; ip route replace $2 via ${1}2 src $3
				echo 2 >/proc/sys/net/ipv4/conf/all/rp_filter`, name, network, fleetBlock, serverAddress)
			startTime := time.Now()
			gateway.namespace.Run("sh", "-ec", "ip route add default "+route)
			// The gateway cannot tell this datagram from a reply.
			waitUntil(t, "a datagram through "+name+" keeps its source", func() bool {
				return exchangeDatagram(t, server, remote.container, remote.containerAddresses[0]) == serverAddress
			})
			assert.Less(t, time.Since(startTime), 20*time.Second)
		}

		t.Log("a datagram from another network of the host takes the advertised address")
		client := createMachine(t, "client", ipv4Racks[0]+"98")
		gateway.namespace.Run("sh", "-ec", `ip link add docker0 up type veth peer name inner netns $0
			ip address add 172.17.0.1/16 dev docker0`, client.Path)
		client.Run("sh", "-ec", `ip link set inner up; ip address add 172.17.0.2/16 dev inner
			ip route add $0 via 172.17.0.1`, fleetBlock)
		require.Equal(t, gateway.address, waitForExchange(t, client, remote.container, remote.containerAddresses[0]))
	})
}

func TestAutoModeTunnelsOverAnInterfaceWithoutALinkLayer(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto")
		local, remote := hosts[0], hosts[2]
		local.namespace.Run("sh", "-ec", "ip tuntap add vpn0 mode tun; ip link set vpn0 up; ip route add $0 dev vpn0", remote.address)
		local.restartWithFlags()
		require.Contains(t, local.describeRoute(remote.containerAddresses[0]), "dev ringlet0")
	})
}

func TestTunnelCoexistsWithOtherProgramsRules(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto", "--masquerade")
		requireContainerTraffic(t, hosts)
		local, remote := hosts[0], hosts[2]

		t.Log("a destination NAT to the VXLAN port admits no container's packet")
		remote.namespace.Run("iptables", "-t", "nat", "-A", "PREROUTING", "-p", "udp", "--dport", "53", "-j", "REDIRECT", "--to-ports", "6790")
		receiver := listenUDP(t, remote.container, remote.containerAddresses[0])
		packet := buildVXLANPacket(82, netip.MustParseAddr(hosts[1].containerAddresses[0]), getDestination(receiver, remote.containerAddresses[0]))
		_, err := listenUDP(t, local.container, remote.address).WriteToUDPAddrPort(packet, netip.MustParseAddrPort(remote.address+":53"))
		require.NoError(t, err)
		require.NoError(t, receiver.SetDeadline(time.Now().Add(time.Second)))
		_, err = receiver.Read(packet)
		assert.Error(t, err, "the packet was decapsulated")

		t.Log("an invalid packet does not leave with the container's address")
		otherAddress := ipv4Racks[0] + "99"
		other := createMachine(t, "other", otherAddress)
		listCounter := countPackets(other, "ip saddr "+fleetBlock)
		sendInvalidPacket(t, local.container, otherAddress)
		waitForExchange(t, local.container, other, otherAddress)
		assert.Contains(t, listCounter(), "packets 0 ")

		t.Log("an invalid packet reaches a member, on the shared link and through the tunnel")
		for _, member := range hosts[1:3] {
			listCounter := countPackets(member.namespace, "icmp type echo-reply ip saddr "+local.containerAddresses[0])
			sendInvalidPacket(t, local.container, member.address)
			waitUntil(t, "the packet arrives at "+member.address, func() bool { return !strings.Contains(listCounter(), "packets 0 ") })
		}

		t.Log("the tunnel's addresses return before the audit")
		for _, family := range []string{"-4", "-6", "-4", "-6"} {
			remote.namespace.Run("ip", family, "address", "flush", "dev", "ringlet0")
			startTime := time.Now()
			waitUntil(t, "the address returns", func() bool {
				return strings.Contains(remote.namespace.Run("ip", family, "address", "show", "ringlet0"), "inet")
			})
			assert.Less(t, time.Since(startTime), 20*time.Second)
		}

		t.Log("a VPN's routing rule does not hide the routes to other hosts")
		remote.namespace.Run("sh", "-ec", "ip route add $0 via ${1}1 table 52; ip rule add priority 5270 table 52", local.address, ipv4Racks[1])
		waitForExchange(t, local.namespace, remote.container, remote.containerAddresses[0])
	})
}

func TestConnectivityCheckCoversTrafficFromHosts(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto", "--masquerade")
		requireContainerTraffic(t, hosts)
		local, remote := hosts[0], hosts[2]
		remote.namespace.Run("nft", "add table ip strict { chain arrived { type filter hook prerouting priority mangle; fib saddr . mark . iif oif missing drop; }; }")
		output, code := local.runCheck("--connectivity")
		require.Zero(t, code, output)
		waitForExchange(t, local.namespace, remote.container, remote.containerAddresses[0])

		t.Log("a rule that ignores the packet mark drops the hosts' packets")
		remote.namespace.Run("nft", "add rule ip strict arrived fib saddr . iif oif missing drop")
		output, code = local.runCheck("--connectivity")
		require.Equal(t, 1, code, output)
		require.Regexp(t, `host11 \(site a\) to host13 \(site a\) +10\.\S+ +the host's own packets are lost`, output)
	})
}

// readFromClosedUntrackedConnection returns the error of a routed client's read, after the container's host has
// forgotten the connection and the container has closed it.
func readFromClosedUntrackedConnection(t *testing.T, timeout time.Duration, beforeClose func(*rackHost)) error {
	local := startRacks(t, ipv4Racks, "--install-routes", "auto", "--masquerade")[0]
	client, serverAddress := createMachine(t, "client", ipv4Racks[0]+"99"), local.containerAddresses[0]
	client.Run("ip", "route", "add", fleetBlock, "via", local.address)
	waitForExchange(t, client, local.container, serverAddress)
	var listener net.Listener
	var connection net.Conn
	runInNamespace(t, local.container, func() (err error) {
		listener, err = net.Listen("tcp", serverAddress+":0")
		return err
	})
	runInNamespace(t, client, func() (err error) {
		// A keepalive would create a new conntrack entry.
		connection, err = (&net.Dialer{KeepAlive: -1}).Dial("tcp", listener.Addr().String())
		return err
	})
	accepted, err := listener.Accept()
	require.NoError(t, err)
	beforeClose(local)
	runInNamespace(t, local.namespace, func() error { return netlink.ConntrackTableFlush(netlink.ConntrackTable) })
	require.NoError(t, errors.Join(accepted.Close(), listener.Close(), connection.SetDeadline(time.Now().Add(timeout))))
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, connection.Close())
	return err
}

func TestRoutedClientReceivesTheFINOfAnUntrackedConnection(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		require.ErrorIs(t, readFromClosedUntrackedConnection(t, waitTimeout, func(*rackHost) {}), io.EOF)
	})
}

func TestRoutedClientReceivesTheFINOfAnUntrackedConnectionAfterTheRulesAreReplaced(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		err := readFromClosedUntrackedConnection(t, 2*time.Second, func(local *rackHost) {
			local.namespace.Run("nft", "delete table ip ringlet")
			waitUntil(t, "the daemon has restored its table", func() bool {
				return local.namespace.Command("nft", "list chain ip ringlet drop_invalid").Run() == nil
			})
		})
		if errors.Is(err, io.EOF) {
			err = nil
		}
		knownbug.ExpectFailure(t, "N615", err, "i/o timeout")
	})
}
