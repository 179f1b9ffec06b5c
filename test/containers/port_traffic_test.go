package containers

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/hostport"
	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/platform/veth"
)

const uplinkIPv6Address, routerIPv6Address = "2001:db8::2", "2001:db8::1"

// formatPortMappings returns the field of a configuration whose mappings have members.
func formatPortMappings(members ...string) string {
	return `"runtimeConfig": {"portMappings": [{` + strings.Join(members, "}, {") + `}]},`
}

// listOwnMappings returns the rules of Ringlet's tables that translate a destination.
func listOwnMappings(t *testing.T) string {
	return runCommand(t, "sh", "-c", "for family in ip ip6; do nft list table $family ringlet_hostports; done 2>&1 | grep 'dnat to' || true")
}

func canConnect(client netnstest.Namespace, address, port string) bool {
	return client.Command("timeout", "2", "bash", "-c", ": </dev/tcp/"+address+"/"+port).Run() == nil
}

func TestPublishedPortAnswersEveryKindOfClientInBothFamilies(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		router.Run("ip", "address", "add", routerIPv6Address+"/64", "dev", "lan", "nodad")
		runCommand(t, "ip", "address", "add", uplinkIPv6Address+"/64", "dev", "uplink", "nodad")
		require.NoError(t, os.Remove(pluginDirectory+"/portmap"))
		host := startSingleHost(t, fleetBlock, "--masquerade")
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		server, call := newVethContainer(t, "server")
		neighbor, neighborCall := newVethContainer(t, "neighbor")
		call.fields = portMappings
		attached, _ := host.attachContainer(call)
		_, neighborAddresses := host.attachContainer(neighborCall)
		serveSourceAddress(t, server)
		for index, hostAddress := range []string{uplinkAddress, uplinkIPv6Address} {
			endpoint := net.JoinHostPort(hostAddress, "8080")
			source := net.ParseIP(getSourceAddress(router, endpoint))
			require.Equal(t, []string{routerAddress, routerIPv6Address}[index], source.String())
			require.Equal(t, neighborAddresses[index], net.ParseIP(getSourceAddress(neighbor, endpoint)).String())
			getSourceAddress(server, endpoint)
			runCommand(t, formatSourceRequest(endpoint)...)
		}
		runCommand(t, formatSourceRequest("127.0.0.1:8080")...)
		_, err := net.DialTimeout("tcp", "[::1]:8080", waitTimeout)
		require.ErrorIs(t, err, unix.ECONNREFUSED, "a client of localhost must go on to 127.0.0.1")
		require.False(t, canConnect(neighbor, routerAddress, "8080"), "only the host's addresses are mapped")
		require.Zero(t, host.runPluginCommand("CHECK", attached))

		host.deleteContainer(call)
		require.NotContains(t, runCommand(t, "nft", "list", "ruleset"), `comment "veth`)
	})
}

func TestHostIPLimitsAPublishedPort(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		runCommand(t, "ip", "address", "add", "192.0.2.3/24", "dev", "uplink")
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		server, call := newVethContainer(t, "server")
		call.fields = formatPortMappings(`"hostPort": 81, "containerPort": 80, "protocol": "TCP", "hostIP": "192.0.2.3"`,
			`"hostPort": 82, "containerPort": 80, "hostIP": "0.0.0.0"`, `"hostPort": 83, "containerPort": 80, "hostIP": "::"`,
			`"hostPort": 84, "containerPort": 80, "hostIP": "127.0.0.1"`)
		host.attachContainer(call)
		serveSourceAddress(t, server)
		require.Len(t, strings.Split(listOwnMappings(t), "\n"), 4)
		require.True(t, canConnect(router, "192.0.2.3", "81"))
		require.False(t, canConnect(router, uplinkAddress, "81"))
		require.True(t, canConnect(router, uplinkAddress, "82"))
		require.False(t, canConnect(router, uplinkAddress, "83"))
		require.False(t, canConnect(router, uplinkAddress, "84"))
		runCommand(t, formatSourceRequest("127.0.0.1:84")...)

		t.Log("a route to the host's loopback network reaches neither that port nor a service of the host")
		listener, err := net.Listen("tcp", "127.0.0.1:85")
		require.NoError(t, err)
		defer listener.Close()
		for client, gateway := range map[netnstest.Namespace]string{router: uplinkAddress + " dev lan", server: "169.254.1.1 dev eth0"} {
			client.Run("sh", "-ec", "ip address flush lo; busybox sysctl -w net.ipv4.conf.all.route_localnet=1; ip route add 127.0.0.1 via "+gateway)
			require.False(t, canConnect(client, "127.0.0.1", "84"))
			require.False(t, canConnect(client, "127.0.0.1", "85"))
		}
	})
}

// Few kernels have SCTP sockets, so the test sends an INIT chunk through a raw one.
func TestPublishedSCTPPortTranslatesAnAssociation(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		server, call := newVethContainer(t, "server")
		call.fields = formatPortMappings(`"hostPort": 8080, "containerPort": 80, "protocol": "sctp"`)
		host.attachContainer(call)
		server.Run("nft", "add table ip test { chain prerouting { type filter hook prerouting priority 0; sctp dport 80 counter; }; }")
		connection, err := net.Dial("ip4:132", uplinkAddress)
		require.NoError(t, err)
		header := []byte{0x13, 0x88, 0x1f, 0x90, 0, 0, 0, 0, 0, 0, 0, 0}
		_, err = connection.Write(append(header, 1, 0, 0, 20, 0, 0, 0, 1, 0, 1, 0, 0, 0, 1, 0, 1, 0, 0, 0, 1))
		require.NoError(t, err)
		waitUntil(t, "the container has received the packet", func() bool { return strings.Contains(server.Run("nft", "list ruleset"), "packets 1") })
	})
}

// A client with a fixed source port keeps one flow, as a sender of metrics does.
func TestUDPFlowFollowsEachChangeOfAPublishedPort(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		host := startSingleHost(t, fleetBlock)
		router.Run("nft", "add table ip test { chain output { type filter hook output priority 0; udp dport 8080 udp sport set 5000; }; }")
		runCommand(t, "nft", `add table ip test {
			chain input { type filter hook input priority 0; udp sport 5000 counter; }
			chain forward { type filter hook forward priority 0; udp sport 5000 counter; }
		}`)
		_, other := newVethContainer(t, "other")
		other.fields = portMappings
		host.attachContainer(other)
		sendDatagram := func(expectedChain string, expectedCount int) {
			router.Run("bash", "-c", "echo >/dev/udp/"+uplinkAddress+"/8080")
			waitUntil(t, "the datagram reaches the chain "+expectedChain, func() bool {
				return strings.Contains(runCommand(t, "nft", "list chain ip test "+expectedChain), fmt.Sprint("packets ", expectedCount))
			})
		}
		sendDatagram("input", 1)
		runCommand(t, "bash", "-c", "echo >/dev/udp/"+routerAddress+"/8080")
		_, call := newVethContainer(t, "agent")
		call.fields = strings.Replace(portMappings, "tcp", "udp", 1)
		host.attachContainer(call)
		sendDatagram("forward", 1)
		host.stopWithSignal(os.Kill)
		host.deleteContainer(call)
		sendDatagram("input", 2)
		host.startDaemon()
		host.attachContainer(call)
		sendDatagram("forward", 2)
		// This is the state after a DEL that was killed between its commit and the deletion of the flows.
		host.stopWithSignal(os.Kill)
		for _, owner := range hostport.ListOwners(host.runtimeDirectory) {
			_, err := owner.SetMappings(nil)
			require.NoError(t, err)
		}
		host.deleteContainer(call)
		sendDatagram("input", 3)
		require.Regexp(t, "udp .* src="+uplinkAddress+" dst="+routerAddress+` sport=\d+ dport=8080`, runCommand(t, "cat", "/proc/net/nf_conntrack"),
			"the flow to that port of another machine stays")
	})
}

func TestPublishedPortReturnsAfterAFirewallReload(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		host := startSingleHost(t, fleetBlock)
		server, call := newVethContainer(t, "server")
		call.fields = portMappings
		attached, _ := host.attachContainer(call)
		serveSourceAddress(t, server)
		_, released := newVethContainer(t, "released")
		released.fields = strings.Replace(portMappings, "8080", "9090", 1)
		host.attachContainer(released)
		host.runRinglet("release", "cni/pods/released/eth0")
		for _, damage := range []string{
			"flush ruleset", "flush table ip ringlet_hostports", "flush chain ip ringlet_hostports prerouting",
			"flush chain ip ringlet_hostports masquerading", "add table ip ringlet_hostports { flags dormant; }",
		} {
			require.NoError(t, host.Signal(unix.SIGSTOP))
			runCommand(t, "nft", damage)
			result := host.runPluginCommand("CHECK", attached)
			require.Equal(t, 101, result.Code, damage)
			require.Contains(t, result.Msg, "ringlet_hostports", damage)
			require.NoError(t, host.Signal(unix.SIGCONT))
			waitUntil(t, "CHECK succeeds after "+damage, func() bool { return host.runPluginCommand("CHECK", attached).Code == 0 })
			require.Equal(t, routerAddress, getSourceAddress(router, uplinkAddress+":8080"))
			require.NotContains(t, listOwnMappings(t), "9090", "an address without an allocation gets no mapping")
		}
	})
}

func TestLaterContainerHasASharedHostPortUntilItsDelete(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		host := startSingleHost(t, fleetBlock)
		earlier, earlierCall := newVethContainer(t, "earlier")
		_, laterCall := newVethContainer(t, "later")
		earlierCall.fields, laterCall.fields = portMappings, portMappings
		host.attachContainer(earlierCall)
		serveSourceAddress(t, earlier)
		host.attachContainer(laterCall)
		require.False(t, canConnect(router, uplinkAddress, "8080"))

		t.Log("a repair keeps the order, whichever interface's name sorts first")
		for _, call := range []pluginCall{earlierCall, laterCall} {
			host.attachContainer(call)
			expected := listOwnMappings(t)
			for _, damage := range []string{
				"nft flush ruleset",
				`nft delete rule ip ringlet_hostports mappings handle $(nft --handle list ruleset | awk '/dnat to/ {last = $NF} END {print last}')`,
			} {
				runCommand(t, "sh", "-c", damage)
				waitUntil(t, "the rules have returned", func() bool { return len(listOwnMappings(t)) == len(expected) })
				require.Equal(t, expected, listOwnMappings(t), damage)
			}
		}
		host.deleteContainer(laterCall)
		require.True(t, canConnect(router, uplinkAddress, "8080"))
	})
}

func TestPublishedPortsReturnInOrderAfterTheLossOfTheRuntimeDirectory(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		host := startSingleHost(t, fleetBlock)
		// This order is neither that of the interfaces' names nor its reverse.
		names := []string{"first", "second", "third", "fourth", "fifth"}
		for _, name := range names {
			container, call := newVethContainer(t, name)
			call.fields = portMappings
			host.attachContainer(call)
			if name == "fifth" {
				serveSourceAddress(t, container)
			}
		}
		expected, recordDirectory := listOwnMappings(t), host.runtimeDirectory+"/port-mappings/"
		for _, path := range []string{recordDirectory + veth.FormatHostName("cni/pods/third/eth0"), host.runtimeDirectory} {
			require.NoError(t, host.Signal(unix.SIGSTOP))
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, host.Signal(unix.SIGCONT))
			waitUntil(t, "the records have returned", func() bool {
				records, _ := os.ReadDir(recordDirectory)
				return len(records) == len(names)
			})
			// The daemon compares the new records with the rules once more.
			time.Sleep(time.Second)
			runCommand(t, "nft", "flush ruleset")
			waitUntil(t, "the rules have returned", func() bool { return len(listOwnMappings(t)) == len(expected) })
			require.Equal(t, expected, listOwnMappings(t), path)
			require.Equal(t, routerAddress, getSourceAddress(router, uplinkAddress+":8080"))
		}
	})
}

func TestRepeatedAddReplacesThePublishedPorts(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "web")
		// Podman passes a range as one mapping for each port.
		var portRange []string
		for port := range 3000 {
			portRange = append(portRange, fmt.Sprintf(`"hostPort": %d, "containerPort": 80`, 10000+port))
		}
		for _, members := range [][]string{portRange, portRange[:1], portRange[1:3], nil} {
			call.fields = ""
			if members != nil {
				call.fields = formatPortMappings(members...)
			}
			attached, _ := host.attachContainer(call)
			// A mapping is a rule, or an element of a rule's map.
			installed := listOwnMappings(t)
			require.Equal(t, len(members), strings.Count(installed, "dnat to")-strings.Count(installed, "dport map")+strings.Count(installed, " : 80"))
			require.Zero(t, host.runPluginCommand("CHECK", attached))
		}
	})
}

func TestConcurrentCommandsKeepEachOthersPublishedPorts(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		const containerCount = 20
		host := startSingleHost(t, fleetBlock)
		var group errgroup.Group
		for index := range containerCount {
			_, call := newVethContainer(t, fmt.Sprint("web", index))
			call.fields = strings.Replace(portMappings, "8080", fmt.Sprint(8000+index), 1)
			group.Go(func() error {
				for _, call.command = range []string{"ADD", "DEL", "ADD", "ADD"} {
					if output, err := host.newPluginCommand(call).Output(); err != nil {
						return fmt.Errorf("%s: %w: %s", call.command, err, output)
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
		rules := listOwnMappings(t)
		require.Equal(t, containerCount, strings.Count(rules, "dnat to"))
		for index := range containerCount {
			address := host.listAllocations()[fmt.Sprintf("cni/pods/web%d/eth0", index)]
			require.Contains(t, rules, fmt.Sprintf("tcp dport %d dnat to %s:80", 8000+index, address))
		}
	})
}

func TestPublishedPortNeedsNoXtablesLock(t *testing.T) {
	runIsolated(t, []string{"nft", "iptables-legacy", "flock"}, func() {
		selectLegacyIPTables(t)
		host := startSingleHost(t, fleetBlock)
		publishThroughChain(t, host, "ptp", "9090")
		holdXtablesLock(t)
		_, call := newVethContainer(t, "web")
		call.fields = portMappings
		startTime := time.Now()
		host.attachContainer(call)
		require.Less(t, time.Since(startTime), 4*time.Second)
		host.deleteContainer(call)
		require.Empty(t, listOwnMappings(t))
	})
}
