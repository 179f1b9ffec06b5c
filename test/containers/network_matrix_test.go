package containers

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/knownbug"
)

// nodePortAddresses stand in for a Service. The first host translates each to the container of another host.
var nodePortAddresses = [][]string{1: {"203.0.113.1", "2001:db8:f::1"}, 2: {"203.0.113.2", "2001:db8:f::2"}}

// matrixFleet has three hosts with both families, and an outside machine in the first rack.
type matrixFleet struct {
	t       *testing.T
	hosts   []*rackHost
	outside netnstest.Namespace
	// hasRoutedPool means that the containers are not masqueraded, and that the outside machine routes them to the first host.
	hasRoutedPool bool
}

// matrixNetwork is one kind of network between the hosts.
type matrixNetwork struct {
	name                      string
	hasOneLink, hasRoutedPool bool
	configure                 func(*matrixFleet)
	// needsEqualModes means that packets are lost while one host of a pair uses the tunnel and the other does not.
	needsEqualModes bool
	// isCutBySwitch selects the sources of hosts whose connections have N660.
	isCutBySwitch func(source netip.Addr) bool
}

// matrixPath is one kind of connection. Its addresses are those of IPv4 and IPv6.
type matrixPath struct {
	name           string
	client, server netnstest.Namespace
	addresses      []string
	// hasHostSource means that a container sees an address of another host.
	hasHostSource bool
}

const looseFilterScript = "echo 2 >/proc/sys/net/ipv4/conf/all/rp_filter"

// Every machine has a strict rp_filter, unless its network is asymmetric without Ringlet.
var matrixNetworks = []matrixNetwork{
	{name: "OneLink", hasOneLink: true},
	{name: "RoutedRacks"},
	{name: "RoutedPool", hasRoutedPool: true},
	{name: "TwoUplinks", isCutBySwitch: netip.MustParsePrefix("198.18.0.0/24").Contains, configure: func(f *matrixFleet) {
		f.addSecondUplink(f.hosts[2], "ip route replace default via 198.18.0.1 dev second; ip -6 route replace default via 2001:db8:c::1 dev second")
	}},
	{name: "AsymmetricRoutes", configure: func(f *matrixFleet) {
		f.addSecondUplink(f.hosts[0], fmt.Sprintf("ip route add %s0/24 via 198.18.0.1; ip -6 route add %s/64 via 2001:db8:c::1", ipv4Racks[1], ipv6Racks[1]))
	}},
	{name: "PolicyRouting", configure: func(f *matrixFleet) {
		// The rules of a VPN precede the main table, and so do those that keep an address on its own interface.
		f.addSecondUplink(f.hosts[2], fmt.Sprintf(`ip route add %[1]s0/24 via 198.18.0.1 table 52; ip rule add priority 5270 table 52
			ip -6 route add %[2]s/64 via 2001:db8:c::1 table 52; ip -6 rule add priority 5270 table 52
			ip route add default via 198.18.0.1 table 100; ip rule add priority 100 from 198.18.0.2 table 100`, ipv4Racks[0], ipv6Racks[0]))
	}},
	{name: "StrictFirewall", needsEqualModes: true, isCutBySwitch: netip.Addr.Is6, configure: (*matrixFleet).addStrictFirewalls},
	{name: "Layer3VPN", configure: (*matrixFleet).moveIntoVPN},
}

// TestNetworkMatrix takes each network through the documented steps between the modes. Every earlier
// connection must continue after each host's restart, and every path must accept a new one after each step.
func TestNetworkMatrix(t *testing.T) {
	t.Parallel()
	for _, network := range matrixNetworks {
		t.Run(network.name, func(t *testing.T) {
			runIsolated(t, append([]string{"ip6tables"}, tunnelPrograms...), func() { runMatrixRow(t, network) })
		})
	}
}

func runMatrixRow(t *testing.T, network matrixNetwork) {
	f := startMatrixFleet(t, network)
	steps := []string{"own", "accept", "auto", "vxlan", "auto", "own", "vxlan", "own"}
	if network.hasOneLink {
		steps = append(steps, "all", "vxlan", "all")
	}
	// The connections of cutConnections are those that the known bug can cut.
	connections, cutConnections := map[string]echoConnection{}, map[string]echoConnection{}
	for stepIndex, step := range append(steps, "remove") {
		flag := cmp.Or(map[string]string{"accept": "--accept-vxlan", "remove": "--accept-vxlan=false"}[step], "--install-routes="+step)
		usesTunnel := step == "auto" || step == "vxlan"
		runCommand(t, "nft", "flush chain inet router routed")
		for _, local := range f.hosts {
			local.restartWithFlags(flag)
			if !network.needsEqualModes {
				require.NoError(t, exchangeBytes(connections, waitTimeout), "%s has made step %d (%s)", local.address, stepIndex, step)
			}
		}
		// The router then drops the packets that bypass the tunnel. A host's own IPv6 address has no route through it.
		dropsBypass := usesTunnel && !network.hasRoutedPool
		if dropsBypass {
			runCommand(t, "nft", "add rule inet router routed ip saddr "+fleetBlock+" drop")
		}
		require.NoError(t, exchangeBytes(connections, waitTimeout), "after step %d (%s)", stepIndex, step)
		if step == "auto" && stepIndex == 2 && network.isCutBySwitch != nil {
			knownbug.ExpectFailure(t, "N660", exchangeBytes(cutConnections, 2*time.Second), "i/o timeout")
		}
		if dropsBypass {
			runCommand(t, "nft", "add rule inet router routed ip6 saddr "+ipv6Prefix+" drop")
		}
		for _, path := range f.listPaths() {
			for _, address := range path.addresses {
				name := fmt.Sprintf("%s at %s, opened after step %d (%s)", path.name, address, stepIndex, step)
				connection, err := dialEchoServer(t, path.client, path.server, address, waitTimeout)
				require.NoError(t, err, name)
				if source := connection.server.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(); path.hasHostSource && network.isCutBySwitch != nil && network.isCutBySwitch(source) {
					cutConnections[name] = connection
				} else {
					connections[name] = connection
				}
			}
		}
		if usesTunnel {
			f.requireClosedTunnel()
		}
	}
}

func TestRelayedReplyToARoutedPoolPassesAStrictFirewall(t *testing.T) {
	runIsolated(t, append([]string{"ip6tables"}, tunnelPrograms...), func() {
		f := startMatrixFleet(t, matrixNetwork{hasRoutedPool: true})
		runCommand(t, "nft", "flush chain inet router routed")
		for _, flag := range []string{"--accept-vxlan", "--install-routes=vxlan"} {
			for _, local := range f.hosts {
				local.restartWithFlags(flag)
			}
		}
		dialOutside := func(client *rackHost, timeout time.Duration) error {
			_, err := dialEchoServer(t, client.container, f.outside, ipv4Racks[0]+"99", timeout)
			return err
		}
		require.NoError(t, dialOutside(f.hosts[2], waitTimeout))
		f.addStrictFirewalls()
		require.NoError(t, dialOutside(f.hosts[0], waitTimeout), "the first host's replies are not relayed")
		knownbug.ExpectFailure(t, "N552", dialOutside(f.hosts[2], 2*time.Second), "i/o timeout")
	})
}

// exchangeBytes names each of connections that has failed.
func exchangeBytes(connections map[string]echoConnection, timeout time.Duration) (err error) {
	results := make(chan error)
	for name, connection := range connections {
		go func() {
			err := connection.exchangeByte(timeout)
			if err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
			results <- err
		}()
	}
	for range connections {
		err = errors.Join(err, <-results)
	}
	return err
}

func getIPv6Address(ipv4Address string) string {
	return strings.NewReplacer(ipv4Racks[0], ipv6Racks[0], ipv4Racks[1], ipv6Racks[1]).Replace(ipv4Address)
}

func addIPv6Address(machine netnstest.Namespace, ipv4Address string) {
	address := getIPv6Address(ipv4Address)
	machine.Run("sh", "-ec", "ip address add $0/64 dev uplink nodad; ip route add default via ${1}1", address, address[:len(ipv6Racks[0])])
}

// startMatrixFleet starts in the mode own. Static routes on the router stand in for BGP.
func startMatrixFleet(t *testing.T, network matrixNetwork) *matrixFleet {
	racks := ipv4Racks
	if network.hasOneLink {
		racks = []string{ipv4Racks[0], ipv4Racks[0]}
	}
	f := &matrixFleet{t: t, hasRoutedPool: network.hasRoutedPool}
	f.hosts = startRacks(t, racks, "--install-routes=own", fmt.Sprint("--masquerade=", !network.hasRoutedPool))
	entry, outsideAddress := f.hosts[0], ipv4Racks[0]+"99"
	f.outside = createMachine(t, "outside", outsideAddress)
	addIPv6Address(f.outside, outsideAddress)
	// Like a router, it keeps its routes to the first host. After an ICMP redirect, its connections would bypass that host's NAT.
	f.outside.Run("sh", "-ec", "for path in /proc/sys/net/ipv[46]/conf/*/accept_redirects; do echo 0 >$path; done")
	for _, local := range f.hosts {
		addIPv6Address(local.namespace, local.address)
	}
	for index, local := range f.hosts {
		for family, program := range []string{"iptables", "ip6tables"} {
			container := local.containerAddresses[family]
			runCommand(t, "ip", "route", "add", container, "via", local.listAddresses()[family])
			if index > 0 {
				service := nodePortAddresses[index][family]
				f.outside.Run("ip", "route", "add", service, "via", entry.listAddresses()[family])
				entry.namespace.Run("sh", "-ec", `for chain in PREROUTING OUTPUT; do
					$0 -t nat -A $chain -d $1 -j MARK --or-mark 0x4000; $0 -t nat -A $chain -d $1 -j DNAT --to $2; done
					$0 -t nat -A POSTROUTING -m mark --mark 0x4000/0x4000 -j MASQUERADE --random-fully`, program, service, container)
			}
			if network.hasRoutedPool {
				f.outside.Run("ip", "route", "add", container, "via", entry.listAddresses()[family])
			}
		}
	}
	if network.configure != nil {
		network.configure(f)
	}
	return f
}

func (h *rackHost) listAddresses() []string { return []string{h.address, getIPv6Address(h.address)} }

func (f *matrixFleet) listPaths() (paths []matrixPath) {
	entry, outsideAddresses := f.hosts[0], []string{ipv4Racks[0] + "99", ipv6Racks[0] + "99"}
	for index, peer := range f.hosts {
		name := fmt.Sprint("host", 11+index)
		paths = append(paths, matrixPath{name + "'s container to the outside", peer.container, f.outside, outsideAddresses, false})
		if f.hasRoutedPool {
			paths = append(paths, matrixPath{"the outside to " + name + "'s container", f.outside, peer.container, peer.containerAddresses, false})
		}
		if peer == entry {
			continue
		}
		paths = append(paths,
			matrixPath{"the outside through a NodePort to " + name, f.outside, peer.container, nodePortAddresses[index], true},
			matrixPath{"host11 through a NodePort to " + name, entry.namespace, peer.container, nodePortAddresses[index], true})
		for direction, pair := range map[string][2]*rackHost{"host11 to " + name: {entry, peer}, name + " to host11": {peer, entry}} {
			client, server := pair[0], pair[1]
			paths = append(paths,
				matrixPath{direction + ", container to container", client.container, server.container, server.containerAddresses, false},
				matrixPath{direction + ", host to container", client.namespace, server.container, server.containerAddresses, true},
				matrixPath{direction + ", container to host", client.container, server.namespace, server.listAddresses(), false})
		}
	}
	return paths
}

// requireClosedTunnel sends a VXLAN packet from each foreign sender, and then one from a member. Only the last may arrive.
func (f *matrixFleet) requireClosedTunnel() {
	member, target := f.hosts[0], f.hosts[2]
	receiver := listenUDP(f.t, target.container, target.containerAddresses[0])
	packet := buildVXLANPacket(82, netip.MustParseAddr(member.containerAddresses[0]), getDestination(receiver, target.containerAddresses[0]))
	for index, sender := range []netnstest.Namespace{f.outside, member.container, target.container, member.namespace} {
		packet[len(packet)-1] = byte(index)
		socket := bindUDP(f.t, sender, map[bool]string{true: member.address}[sender.Path == member.namespace.Path])
		_, err := socket.WriteToUDPAddrPort(packet, netip.MustParseAddrPort(target.address+":6790"))
		require.NoError(f.t, err)
	}
	require.NoError(f.t, receiver.SetDeadline(time.Now().Add(waitTimeout)))
	_, err := receiver.Read(packet)
	require.NoError(f.t, err)
	require.EqualValues(f.t, 3, packet[0], "the index of the first sender whose packet was decapsulated")
}

// bindUDP opens an IPv4 socket with the source address, or with any if that is "".
func bindUDP(t *testing.T, namespace netnstest.Namespace, address string) (socket *net.UDPConn) {
	runInNamespace(t, namespace, func() (err error) {
		socket, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(address)})
		return err
	})
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func (f *matrixFleet) addStrictFirewalls() {
	for _, local := range f.hosts {
		local.namespace.Run("nft", `add table inet strict { chain arrived { type filter hook prerouting priority mangle + 10;
			icmpv6 type { nd-neighbor-solicit, nd-neighbor-advert } accept; fib saddr . mark . iif oif missing drop; }; }`)
	}
}

// addSecondUplink links local to the router once more, and then runs routeScript on it. The router keeps using the first link.
func (f *matrixFleet) addSecondUplink(local *rackHost, routeScript string) {
	runCommand(f.t, "sh", "-ec", looseFilterScript+`; ip link add second up type veth peer name second netns $0
		ip address add 198.18.0.1/24 dev second; ip address add 2001:db8:c::1/64 dev second nodad`, local.namespace.Path)
	local.namespace.Run("sh", "-ec", looseFilterScript+`; ip link set second up
		ip address add 198.18.0.2/24 dev second; ip address add 2001:db8:c::2/64 dev second nodad; `+routeScript)
}

// moveIntoVPN replaces the last host's uplink by a pair of TUN interfaces, which like WireGuard's have no link layer and a smaller MTU.
func (f *matrixFleet) moveIntoVPN() {
	remote := f.hosts[2]
	var ends [2]*os.File
	for index, namespace := range []netnstest.Namespace{{Path: "/proc/1/ns/net"}, remote.namespace} {
		runInNamespace(f.t, namespace, func() error {
			descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
			if err != nil {
				return err
			}
			request, _ := unix.NewIfreq("vpn0") // The name is short enough.
			request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
			ends[index] = os.NewFile(uintptr(descriptor), "vpn0")
			return unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
		})
	}
	for index, end := range ends {
		go func() {
			for packet := make([]byte, 1<<16); ; {
				length, err := end.Read(packet)
				if err != nil {
					return
				}
				_, _ = ends[1-index].Write(packet[:length]) // The other end may still be down.
			}
		}()
	}
	runCommand(f.t, "sh", "-ec", `ip link set vpn0 up mtu 1420; for address; do ip route replace $address dev vpn0; done`,
		"sh", remote.address, getIPv6Address(remote.address), remote.containerAddresses[0], remote.containerAddresses[1])
	remote.namespace.Run("sh", "-ec", `ip link set vpn0 up mtu 1420; ip address add $0 dev vpn0; ip address add $1 dev vpn0 nodad
		ip link delete uplink; ip route add default dev vpn0; ip -6 route add default dev vpn0`, remote.listAddresses()[0], remote.listAddresses()[1])
}
