package containers

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/prerequisite"
)

var tunnelPrograms = []string{"nft"}

func TestAutoModeConnectsContainersAndHostsAcrossARouter(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto", "--masquerade")
		local, neighbor, remote := hosts[0], hosts[1], hosts[2]
		requireContainerTraffic(t, hosts)
		for index := range local.containerAddresses {
			require.Contains(t, local.describeRoute(neighbor.containerAddresses[index]), "dev uplink")
			require.Contains(t, local.describeRoute(remote.containerAddresses[index]), "dev ringlet0")
		}

		t.Log("a packet of the containers' MTU is not fragmented")
		require.Contains(t, local.container.Run("ip", "link", "show", "eth0"), "mtu 1450")
		runCommand(t, "nft", "add table ip fragments { chain arrived { type filter hook prerouting priority -500; ip frag-off & 0x3fff != 0 drop; }; }")
		local.container.Run(formatPing("-s", "1422", remote.containerAddresses[0])...)
		local.container.Run(formatPing("-s", "1402", remote.containerAddresses[1])...)

		t.Log("a host's own traffic has a source to which the container can reply")
		require.Equal(t, local.address, waitForExchange(t, local.namespace, remote.container, remote.containerAddresses[0]))
		require.Equal(t, "fd52:696e:676c:6574::c000:20b", waitForExchange(t, local.namespace, remote.container, remote.containerAddresses[1]))
		require.Equal(t, local.address, waitForExchange(t, local.container, remote.namespace, remote.address))

		t.Log("so does a connection that another program masquerades, as kube-proxy does for a NodePort")
		client := createMachine(t, "client", ipv4Racks[0]+"99")
		local.namespace.Run("sh", "-ec", `iptables -t nat -A PREROUTING -s $0 -j MARK --set-mark 0x4000; iptables -t nat -A PREROUTING -s $0 -j DNAT --to $1
			iptables -t nat -A POSTROUTING -m mark --mark 0x4000 -j MASQUERADE`, ipv4Racks[0]+"99", remote.containerAddresses[0])
		require.Equal(t, local.address, waitForExchange(t, client, remote.container, local.address))

		t.Log("a bridge's container, whose MTU is too large, learns that of the tunnel")
		remote.attachContainer("bridged", pluginCall{mainPlugin: "bridge", fields: `"isGateway": true,`})
		remote.containerAddresses = remote.containerAddresses[:1]
		requireContainerTraffic(t, hosts)
		writeFile(t, "/run/www/large", strings.Repeat("x", 100_000))
		serveSourceAddress(t, remote.container)
		require.Len(t, local.container.Run("timeout", "20", "busybox", "wget", "-q", "-O", "-", "http://"+remote.containerAddresses[0]+"/large"), 100_000)
		for _, routed := range hosts {
			routed.waitForHealthyRouting()
		}
	})
}

func TestTunnelConnectsHostsThatHaveOnlyIPv6(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv6Racks, "--install-routes", "auto")
		local, remote := hosts[0], hosts[2]
		requireContainerTraffic(t, hosts)
		require.Contains(t, local.container.Run("ip", "link", "show", "eth0"), "mtu 1430")
		require.Equal(t, local.address, waitForExchange(t, local.namespace, remote.container, remote.containerAddresses[1]))
		require.Equal(t, local.containerAddresses[1], waitForExchange(t, local.container, remote.namespace, remote.address))
	})
}

func TestTunnelLosesNoPacketInRestartsASplitAndGrants(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto", "--masquerade")
		requireContainerTraffic(t, hosts)
		requireNoLoss := startStreams(t, hosts)
		// Each of these splits the CIDR that holds a container's address.
		for index, local := range hosts {
			owner := hosts[(index+1)%len(hosts)]
			static := netip.MustParseAddr(owner.containerAddresses[0]).Next().Next().String()
			local.runRinglet("allocate", "static", "--address", static)
			waitUntil(t, "the previous owner routes the address", func() bool { return strings.Contains(owner.describeRoute(static), " via ") })
		}
		for _, local := range hosts {
			local.stopWithSignal(os.Interrupt)
			local.restartWithFlags()
		}
		runCommand(t, "nft", "add rule inet router routed meta l4proto tcp drop")
		for _, local := range hosts {
			local.restartWithFlags()
		}
		requireNoLoss()
	})
}

func TestModesSwitchHostByHostWithoutLosingAPacket(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "all")[:2]
		requireContainerTraffic(t, hosts)
		requireNoLoss := startStreams(t, hosts)
		for _, flags := range [][]string{
			{"--accept-vxlan"}, {"--install-routes", "vxlan"}, {"--install-routes", "auto"}, {"--install-routes", "vxlan"},
			{"--install-routes", "all"}, {"--accept-vxlan=false"},
		} {
			for index, local := range hosts {
				local.restartWithFlags(flags...)
				peer := hosts[1-index]
				require.Equal(t, slices.Contains(flags, "vxlan"), strings.Contains(local.describeRoute(peer.containerAddresses[0]), "ringlet0"), flags)
				// The hosts disagree after the first restart.
				require.Equal(t, local.address, waitForExchange(t, local.namespace, peer.container, peer.containerAddresses[0]))
				require.Equal(t, peer.address, waitForExchange(t, peer.namespace, local.container, local.containerAddresses[0]))
			}
		}
		requireNoLoss()
		leftovers := hosts[0].namespace.Run("sh", "-ec", "ip link; ip rule; ip -6 rule; ip nexthop; nft list ruleset")
		require.NotRegexp(t, "ringlet0|vxlan|lookup 83|encap", leftovers)
		require.Equal(t, "1\n", hosts[0].namespace.Run("cat", "/proc/sys/net/ipv4/conf/uplink/rp_filter"))
	})
}

func TestUpgradeFromTheLatestReleaseLosesNoPacket(t *testing.T) {
	releasedPath := prerequisite.BuildReleasedExecutable(t, binaryDirectory)
	runIsolated(t, tunnelPrograms, func() {
		createRacks(t)
		currentPath := filepath.Join(binaryDirectory, "ringlet")
		var hosts []*rackHost
		for _, suffix := range []string{"11", "12"} {
			added := newRackHost(t, ipv4Racks[0]+suffix, "--install-routes", "all", "--masquerade", "--join", routedSeeds)
			added.arguments[slices.Index(added.arguments, currentPath)] = releasedPath
			added.startDaemon()
			hosts = append(hosts, added)
		}
		runCommand(t, append([]string{releasedPath}, hosts[0].formatCommand("init")[1:]...)...)
		for _, local := range hosts {
			local.waitUntilServing()
			local.attachContainer(local.address, pluginCall{mainPlugin: vethPlugin})
		}
		requireContainerTraffic(t, hosts)
		requireNoLoss := startStreams(t, hosts)
		for _, local := range hosts {
			local.arguments[slices.Index(local.arguments, releasedPath)] = currentPath
			local.restartWithFlags()
		}
		for _, local := range hosts {
			local.restartWithFlags("--install-routes", "auto")
		}
		requireNoLoss()

		t.Log("after a rollback, the release can remove the tunnel")
		local := hosts[0]
		local.restartWithFlags("--install-routes", "vxlan")
		waitUntil(t, "the tunnel has a routing rule", func() bool { return strings.Contains(local.namespace.Run("ip", "rule"), "lookup 83") })
		local.arguments[slices.Index(local.arguments, currentPath)] = releasedPath
		local.restartWithFlags("--install-routes", "all")
		waitUntil(t, "the tunnel's rules are gone", func() bool { return !strings.Contains(local.namespace.Run("nft", "list tables"), "ringlet_vxlan") })
	})
}

// Static routes on the router stand in for BGP.
func TestRoutedRacksSwitchToTheTunnelAndBackWithoutLosingAPacket(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "own")
		runCommand(t, "nft", "flush chain inet router routed")
		changeAnnouncements := func(action string) {
			for _, local := range hosts {
				local.containerAddresses = local.containerAddresses[:1]
				runCommand(t, "ip", "route", action, local.containerAddresses[0], "via", local.address)
			}
		}
		restartEach := func(flags ...string) {
			for index, local := range hosts {
				local.restartWithFlags(flags...)
				peer := hosts[(index+2)%len(hosts)]
				require.Equal(t, local.address, waitForExchange(t, local.namespace, peer.container, peer.containerAddresses[0]))
				require.Equal(t, peer.address, waitForExchange(t, peer.namespace, local.container, local.containerAddresses[0]))
			}
		}
		changeAnnouncements("add")
		requireContainerTraffic(t, hosts)
		requireNoLoss := startStreams(t, hosts)
		restartEach("--accept-vxlan")
		restartEach("--install-routes", "auto")
		changeAnnouncements("delete")
		restartEach()
		changeAnnouncements("add")
		restartEach("--install-routes", "own")
		restartEach("--accept-vxlan=false")
		requireNoLoss()
	})
}

func TestPreviousOwnerRelaysPackets(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto", "--masquerade")
		requireContainerTraffic(t, hosts)
		// The relay is direct in the first case, and encapsulated in the others.
		for index, order := range [][3]int{{2, 0, 1}, {0, 1, 2}, {1, 2, 0}} {
			sender, previousOwner, owner := hosts[order[0]], hosts[order[1]], hosts[order[2]]
			sender.stopWithSignal(os.Kill)
			static := previousOwner.findOwnedAddress()
			owner.attachContainer(fmt.Sprint("moved", index), pluginCall{mainPlugin: vethPlugin, arguments: "IP=" + static})
			require.Contains(t, sender.describeRoute(static), " "+previousOwner.address+" ")
			requireContainerTraffic(t, []*rackHost{sender, owner})
			require.Equal(t, sender.address, waitForExchange(t, sender.namespace, owner.container, static))
			sender.restartWithFlags()
		}
	})
}

// buildVXLANPacket returns the payload of a UDP datagram that carries one from source to destination.
func buildVXLANPacket(networkIdentifier uint32, source netip.Addr, destination netip.AddrPort) []byte {
	header := slices.Concat([]byte{0x45, 0, 0, 29, 0, 0, 0, 0, 64, 17, 0, 0}, source.AsSlice(), destination.Addr().AsSlice())
	var sum uint32
	for word := range slices.Chunk(header, 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	binary.BigEndian.PutUint16(header[10:], ^uint16(sum+sum>>16))
	return slices.Concat(binary.BigEndian.AppendUint32([]byte{8, 0, 0, 0}, networkIdentifier<<8), []byte{2, 0x52, 0, 0, 0, 1, 2, 0, 0, 0, 0, 9, 8, 0},
		header, binary.BigEndian.AppendUint16([]byte{0, 9}, destination.Port()), []byte{0, 9, 0, 0, 1})
}

func TestOnlyMembersMaySendEncapsulatedPackets(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto", "--masquerade")
		requireContainerTraffic(t, hosts)
		member, target := hosts[0], hosts[2]
		isDelivered := func(sender netnstest.Namespace, source, endpoint string, networkIdentifier uint32) bool {
			receiver := listenUDP(t, target.container, target.containerAddresses[0])
			packet := buildVXLANPacket(networkIdentifier, netip.MustParseAddr(member.containerAddresses[0]), getDestination(receiver, target.containerAddresses[0]))
			runInNamespace(t, sender, func() error {
				socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(source)})
				if err == nil {
					defer socket.Close()
					_, err = socket.WriteToUDPAddrPort(packet, netip.MustParseAddrPort(endpoint))
				}
				return err
			})
			require.NoError(t, receiver.SetDeadline(time.Now().Add(time.Second)))
			_, err := receiver.Read(packet)
			return err == nil
		}
		endpoint := target.address + ":6790"
		waitUntil(t, "a member's packet arrives", func() bool { return isDelivered(member.namespace, "", endpoint, 82) })
		require.False(t, isDelivered(member.namespace, "", endpoint, 83), "another VNI")

		joiner := newRackHost(t, ipv4Racks[0]+"14", "--join", member.address+":6790")
		require.False(t, isDelivered(joiner.namespace, "", endpoint, 82), "another machine")
		require.False(t, isDelivered(target.container, "", endpoint, 82), "a container of the same host")
		require.False(t, isDelivered(member.container, "", endpoint, 82), "a container that a member masquerades")
		member.namespace.Run("iptables", "-t", "nat", "-A", "PREROUTING", "-p", "udp", "--dport", "53", "-j", "DNAT", "--to", endpoint)
		require.False(t, isDelivered(member.container, "", "203.0.113.1:53", 82), "a container whose destination is translated")
		for _, local := range []*rackHost{member, target} {
			local.namespace.Run("sh", "-ec", "for path in /proc/sys/net/ipv4/conf/veth*/rp_filter /proc/sys/net/ipv4/conf/all/rp_filter; do echo 0 >$path; done")
			local.container.Run("ip", "address", "add", hosts[1].address, "dev", "eth0")
			require.False(t, isDelivered(local.container, hosts[1].address, endpoint, 82), "a container with a member's address")
		}

		joiner.startDaemon()
		waitUntil(t, "a new member's packet arrives", func() bool { return isDelivered(joiner.namespace, "", endpoint, 82) })
		waitForSuccess(t, joiner.formatCommand("leave")...)
		waitUntil(t, "a former member's packet is dropped", func() bool { return !isDelivered(joiner.namespace, "", endpoint, 82) })
	})
}

func TestReversePathFilterStaysStrictForOtherMachines(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		local := startRacks(t, ipv4Racks, "--install-routes", "auto")[0]
		other := createMachine(t, "other", ipv4Racks[0]+"99")
		other.Run("sh", "-ec", "ip address add 203.0.113.9 dev uplink; ip route add $0 dev uplink src 203.0.113.9", local.address)
		receiver, sender := listenUDP(t, local.namespace, local.address), listenUDP(t, other, local.address)
		isDelivered := func() bool {
			_, err := sender.WriteToUDPAddrPort([]byte{1}, getDestination(receiver, local.address))
			require.NoError(t, err)
			require.NoError(t, receiver.SetDeadline(time.Now().Add(2*time.Second)))
			_, err = receiver.Read(make([]byte, 1))
			return err == nil
		}
		waitUntil(t, "a packet with a reverse path arrives", isDelivered)
		local.namespace.Run("sh", "-ec", "ip link add inside up type bridge; ip route add 203.0.113.9 dev inside")
		require.False(t, isDelivered())
	})
}

func TestTunnelIsRepairedAtOnce(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "vxlan")
		local, remote := hosts[0], hosts[2]
		for _, damage := range []string{
			"true", "ip link delete ringlet-vxlan", "ip link set ringlet0 down", "ip link set ringlet-vxlan down", "ip nexthop flush protocol 82",
			"ip rule delete table 83", "ip route delete table 83 " + remote.address, "nft flush ruleset", "echo 1 >/proc/sys/net/ipv4/conf/ringlet0/rp_filter",
		} {
			t.Log(damage)
			startTime := time.Now()
			local.namespace.Run("sh", "-ec", damage)
			requireContainerTraffic(t, []*rackHost{local, remote})
			waitForExchange(t, remote.namespace, local.container, local.containerAddresses[0])
			waitForExchange(t, local.namespace, remote.container, remote.containerAddresses[0])
			require.Less(t, time.Since(startTime), 20*time.Second, "only the audit has repaired the damage")
		}
	})
}

func TestTunnelFollowsAHostsNewAddress(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto")
		local, moved := hosts[0], hosts[2]
		moved.restartWithFlags("--listen", "0.0.0.0:6790")
		requireContainerTraffic(t, hosts)
		// The host gets another address in its rack, and then moves to the other rack.
		for _, rack := range []int{1, 0} {
			previous := moved.address
			moved.address = ipv4Racks[rack] + "23"
			runCommand(t, "ip", "link", "set", "host13", "master", fmt.Sprint("rack", rack))
			moved.namespace.Run("sh", "-ec", "ip address delete $0/24 dev uplink; ip address add $1/24 dev uplink; ip route add default via ${2}1", previous, moved.address, ipv4Racks[rack])
			requireContainerTraffic(t, hosts)
			require.Equal(t, moved.address, waitForExchange(t, moved.namespace, local.container, local.containerAddresses[0]))
			require.NotContains(t, local.namespace.Run("sh", "-ec", "nft list set ip ringlet_vxlan members; ip route show table all"), previous)
		}
	})
}

func TestOccupiedPortIsReportedAndLeavesTheDirectRoutes(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto")
		local := hosts[0]
		local.namespace.Run("ip", "link", "add", "other", "up", "type", "vxlan", "id", "1", "dstport", "4789")
		local.restartWithFlags("--vxlan-port", "4789")
		local.waitForNotice("UDP port 4789: address already in use")
		local.waitForNotice(`1 of the hosts, such as "host13"`)
		requireContainerTraffic(t, hosts[:2])
		local.namespace.Run("ip", "link", "delete", "other")
		local.waitForHealthyRouting()
	})
}

func TestTunnelHasItsMTUBeforeTheHostServes(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		createRacks(t)
		local := newRackHost(t, ipv4Racks[0]+"11", "--install-routes", "auto")
		local.startDaemon()
		waitForSuccess(t, local.namespace.Command("sh", "-c", "ip link show ringlet0 | grep 'mtu 1450'").Args...)
	})
}

// Every host has the IPv6 gateway's address, so no reply to that would leave the container's host.
func TestHostWithoutIPv6AddressReachesContainersOnItsLink(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		const expectedSource = "fd52:696e:676c:6574::c000:20b"
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto")
		local, neighbor := hosts[0], hosts[1]
		address := neighbor.containerAddresses[1]
		require.Equal(t, expectedSource, waitForExchange(t, local.namespace, neighbor.container, address))

		// The neighbor must tell the host that its container has a smaller MTU than the link.
		waitForSuccess(t, local.namespace.Command("busybox", "ping", "-c", "1", "-W", "1", "-s", "1440", address).Args...)

		local.namespace.Run("ip6tables", "-t", "nat", "-A", "POSTROUTING", "-s", local.containerAddresses[1], "-j", "MASQUERADE")
		require.Equal(t, expectedSource, waitForExchange(t, local.container, neighbor.container, address), "as kube-proxy masquerades")

		local.namespace.Run("sh", "-ec", "ip link add cni0 up type bridge; ip address add fd00:32::1/128 dev cni0 nodad")
		require.Equal(t, expectedSource, waitForExchange(t, local.namespace, neighbor.container, address), "a bridge has the gateway")
	})
}

func TestMemberWithoutATunnelUsesPublishedPortsAndServesContainers(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		local := startRacks(t, ipv4Racks, "--install-routes", "auto", "--masquerade")[0]
		voter := newRackHost(t, ipv4Racks[1]+"14", "--join", local.address+":6790")
		voter.startDaemon()
		waitUntil(t, "the member has a host route", func() bool {
			return strings.Contains(local.namespace.Run("ip", "route", "show", "table", "83"), voter.address)
		})
		require.Equal(t, local.address, waitForExchange(t, local.container, voter.namespace, voter.address))
		local.namespace.Run("iptables", "-t", "nat", "-A", "PREROUTING", "-p", "udp", "-s", voter.address, "-j", "DNAT", "--to", local.containerAddresses[0])
		require.Equal(t, voter.address, waitForExchange(t, voter.namespace, local.container, local.address))
	})
}

// sendHiddenPacket reports whether the second datagram of a segmented send from sender to address reaches the container of target.
func sendHiddenPacket(t *testing.T, member, target *rackHost, sender netnstest.Namespace, address string) bool {
	receiver := listenUDP(t, target.container, target.containerAddresses[0])
	source, destination := netip.MustParseAddr(member.containerAddresses[0]), getDestination(receiver, target.containerAddresses[0])
	decoy := buildVXLANPacket(1, source, destination)
	control, err := binary.Append(nil, binary.NativeEndian, struct {
		unix.Cmsghdr
		SegmentBytes uint16
	}{unix.Cmsghdr{Len: unix.SizeofCmsghdr + 2, Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}, uint16(len(decoy))})
	require.NoError(t, err)
	_, _, err = listenUDP(t, sender, address).WriteMsgUDPAddrPort(
		append(decoy, buildVXLANPacket(82, source, destination)...), control, netip.MustParseAddrPort(address+":6790"))
	require.NoError(t, err)
	require.NoError(t, receiver.SetDeadline(time.Now().Add(time.Second)))
	_, err = receiver.Read(decoy)
	return err == nil
}

func TestContainerCannotHideAnEncapsulatedPacketForAHostBehindANATGateway(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		const publicAddress = "203.0.113.13"
		createRacks(t)
		flags := []string{"--install-routes", "vxlan", "--masquerade", "--join", ipv4Racks[0] + "11:6790"}
		member := newRackHost(t, ipv4Racks[0]+"11", flags...)
		target := newRackHost(t, ipv4Racks[1]+"13", append(flags, "--advertise", publicAddress+":6790")...)
		// The gateway translates without state, and also routes the host's local address.
		runCommand(t, "nft", `add table ip gateway {
			chain inbound { type filter hook prerouting priority raw; ip daddr `+publicAddress+` ip daddr set `+target.address+`; };
			chain outbound { type filter hook postrouting priority 0; ip saddr `+target.address+` ip saddr set `+publicAddress+`; }; }`)
		hosts := []*rackHost{member, target}
		for _, local := range hosts {
			local.startDaemon()
		}
		member.runRinglet("init")
		for _, local := range hosts {
			local.waitUntilServing()
			local.attachContainer(local.address, pluginCall{mainPlugin: vethPlugin})
		}
		member.namespace.Run("ip", "link", "set", "uplink", "gso_max_segs", "1")
		waitUntil(t, "a member's second datagram arrives", func() bool { return sendHiddenPacket(t, member, target, member.namespace, publicAddress) })
		requireContainerTraffic(t, hosts)
		require.False(t, sendHiddenPacket(t, member, target, member.container, publicAddress))
		require.False(t, sendHiddenPacket(t, member, target, member.container, target.address))
	})
}

// The host's rules see one packet with the header of the first datagram.
func TestContainerCannotHideAnEncapsulatedPacketInASegmentedSend(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto", "--masquerade")
		requireContainerTraffic(t, hosts)
		member, target, secondAddress := hosts[0], hosts[2], ipv4Racks[1]+"77"
		target.namespace.Run("ip", "address", "add", secondAddress+"/24", "dev", "uplink")
		// A wire carries separate datagrams.
		member.namespace.Run("ip", "link", "set", "uplink", "gso_max_segs", "1")
		isDelivered := func(sender netnstest.Namespace, address string) bool {
			return sendHiddenPacket(t, member, target, sender, address)
		}
		waitUntil(t, "a member's second datagram arrives", func() bool { return isDelivered(member.namespace, target.address) })
		assert.False(t, isDelivered(member.container, target.address), "the advertised address")
		assert.False(t, isDelivered(member.container, secondAddress), "another address of the member")

		t.Log("containers still use the port among themselves, and on other machines")
		for server, address := range map[netnstest.Namespace]string{
			target.container: target.containerAddresses[0], createMachine(t, "other", ipv4Racks[1]+"99"): ipv4Racks[1] + "99",
		} {
			var receiver *net.UDPConn
			runInNamespace(t, server, func() (err error) {
				receiver, err = net.ListenUDP("udp4", &net.UDPAddr{Port: 6790})
				return err
			})
			waitUntil(t, address+" receives a datagram", func() bool {
				_, _ = listenUDP(t, member.container, address).WriteToUDPAddrPort(make([]byte, 20), getDestination(receiver, address))
				require.NoError(t, receiver.SetDeadline(time.Now().Add(time.Second)))
				_, err := receiver.Read(make([]byte, 20))
				return err == nil
			})
		}
	})
}
