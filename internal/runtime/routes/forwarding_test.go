package routes

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/firewall"
	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/platform/netwatch"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/testing/prerequisite"
)

// isForwardingRestored reports whether the daemon enables forwarding on an interface that has route.
func isForwardingRestored(t *testing.T, config Config, route string) bool {
	f := newFixture(t)
	f.runScript(`echo 1 >/proc/sys/net/ipv4/ip_forward; ip route add default via 192.0.2.100 metric 100
		ip link add second up type bridge; ip route add ` + route + ` dev second; echo 0 >/proc/sys/net/ipv4/conf/second/forwarding`)
	forwarding := forwarder{config: config, table: f.table}
	forwarding.updateForwarding(netwatch.Changes{}, parsePrefixes("10.32.0.0/12"), &firewall.Foreign{Unrouted: parsePrefixes("10.33.0.0/16")})
	require.NoError(t, forwarding.err)
	return f.runScript("cat /proc/sys/net/ipv4/conf/second/forwarding") == "1\n"
}

func TestForwardingStaysDisabledOnAManagementInterface(t *testing.T) {
	for route, expected := range map[string]bool{"10.0.0.0/8": false, "default metric 900": false, "10.33.1.0/24": false, "10.34.1.0/24": true, "default metric 50": true} {
		t.Run(route, func(t *testing.T) {
			require.Equal(t, expected, isForwardingRestored(t, Config{Mode: All, Masquerades: true}, route))
		})
	}
}

func TestSummaryRouteForwardsOnlyToContainersAndOnlyWhileItLeadsToThem(t *testing.T) {
	const readSetting = "cat /proc/sys/net/ipv4/conf/second/forwarding"
	prerequisite.RequirePrograms(t, "nft", "busybox")
	f := newFixture(t)
	directory := t.TempDir()
	router, inside := netnstest.Create(t, directory, "router"), netnstest.Create(t, directory, "inside")
	f.runScript(`echo 1 >/proc/sys/net/ipv4/ip_forward
		ip link add second up type veth peer name eth0 netns ` + router.Path + `; ip address add 198.51.100.1/24 dev second
		ip link add inside up type veth peer name eth0 netns ` + inside.Path + `; ip address add 203.0.113.1/24 dev inside
		ip route add 10.0.0.0/8 via 198.51.100.2; ip route add 10.64.0.9 dev inside
		echo 0 >/proc/sys/net/ipv4/conf/second/forwarding`)
	router.Run("sh", "-ec", "ip link set eth0 up; ip address add 198.51.100.2/24 dev eth0; ip route add default via 198.51.100.1")
	inside.Run("sh", "-ec", `ip link set eth0 up; ip address add 203.0.113.2/24 dev eth0; ip address add 10.64.0.9 dev eth0
		ip route add default via 203.0.113.1`)
	canReach := func(address string) bool {
		return router.Command("busybox", "ping", "-c1", "-W2", address).Run() == nil
	}
	// Each update has a new forwarder, as after a restart.
	update := func() {
		forwarding := forwarder{config: Config{Mode: Own}, table: f.table}
		forwarding.updateForwarding(netwatch.Changes{}, parsePrefixes("10.64.0.0/12"), nil)
		require.NoError(t, forwarding.err)
	}

	update()
	require.True(t, canReach("10.64.0.9"))
	require.False(t, canReach("203.0.113.2"), "the host must not become a router for other addresses")

	f.runScript("ip route add 10.64.0.0/12 via 192.0.2.100")
	update()
	require.Equal(t, "0\n", f.runScript(readSetting+"; nft list ruleset"), "a routing daemon has converged")

	f.runScript("ip route delete 10.64.0.0/12")
	update()
	f.runScript("echo 1 >/proc/sys/net/ipv4/conf/second/forwarding")
	update()
	require.True(t, canReach("203.0.113.2"), "the operator has enabled forwarding")
}

func TestRecreatedUplinkKeepsRouterAdvertisements(t *testing.T) {
	const createLinks = "ip link add br0 up type bridge; ip link add cali1 up type bridge"
	const readSettings = "cd /proc/sys/net/ipv6/conf; cat br0/accept_ra cali1/accept_ra"
	for initialForwarding, expected := range map[string]string{"0": "2\n1\n", "1": "1\n1\n"} {
		t.Run("forwarding="+initialForwarding, func(t *testing.T) {
			f := newFixture(t)
			f.runScript("cd /proc/sys/net/ipv6/conf; echo " + initialForwarding + " >all/forwarding; " + createLinks)
			forwarding, blocks := forwarder{config: Config{Mode: Own}, table: f.table}, parsePrefixes("fd00:32::/64")
			forwarding.updateForwarding(netwatch.Changes{}, blocks, nil)
			require.Equal(t, expected, f.runScript(readSettings))

			f.runScript("ip link delete br0; ip link delete cali1")
			notifications := make(chan struct{}, 100)
			watcher, err := netwatch.Start(routetable.Protocol, func() { notifications <- struct{}{} })
			require.NoError(t, err)
			defer watcher.Close()
			f.runScript(createLinks + "; ip link set switch master br0")
			var changes netwatch.Changes
			for !changes.HasNewIPv6Link {
				<-notifications
				changes = watcher.TakeChanges()
			}
			forwarding.updateForwarding(netwatch.Changes{HasNewIPv6Link: true}, blocks, nil)
			require.Equal(t, expected, f.runScript(readSettings))
		})
	}
}

// listProblemsOfBridgePolicy runs script on a host whose policy accepts only the traffic of its bridge.
func listProblemsOfBridgePolicy(t *testing.T, script string) []string {
	prerequisite.RequirePrograms(t, "nft")
	f := newFixture(t)
	f.runScript(`ip link add cni0 up type bridge; ip address add 10.32.0.1/16 dev cni0; ip link set switch master cni0
		nft 'add table inet site { chain routed { type filter hook forward priority 0; policy drop; iifname cni0 accept; oifname cni0 accept; }; }'`)
	f.runScript(script)
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
	forwarding := forwarder{config: Config{Mode: All}, table: f.table, blocks: f.ownership.Blocks}
	// The kernel handles the bridge's carrier in the background.
	for deadline := time.Now().Add(time.Minute); len(forwarding.describeTopology().BridgeByBlock) == 0; time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting for the bridge")
	}
	return policyQuery{forwarding.blocks, forwarding.describeTopology()}.explainPolicies()
}

func TestPolicyThatAcceptsTheContainersBridgeCausesNoProblem(t *testing.T) {
	require.Empty(t, listProblemsOfBridgePolicy(t, "true"))
}

func TestPolicyThatDropsRoutedContainersBesideABridgeCausesAProblem(t *testing.T) {
	require.Len(t, listProblemsOfBridgePolicy(t, "ip link add veth1 up type veth peer name eth1; ip link set eth1 up; ip route add 10.32.0.9/32 dev veth1"), 1)
}

func TestLargeRulesetDoesNotPostponeTheNextRepair(t *testing.T) {
	prerequisite.RequirePrograms(t, "nft")
	f := newFixture(t)
	f.runScript(`(echo 'table ip site { chain routed { type filter hook forward priority 0; policy drop;'; seq -f 'meta mark %g counter drop' 20000; echo '}; }') | nft -f -`)
	forwarding := forwarder{config: Config{Masquerades: true}, table: f.table}
	forwarding.updateForwarding(netwatch.Changes{}, f.blocks, nil)
	require.NoError(t, forwarding.err)
	forwarding.schedule.requestUpdate()
	require.LessOrEqual(t, time.Until(forwarding.schedule.dueTime), time.Second)
}

func TestUnansweredFlowIsMasqueradedOnceTheRulesExist(t *testing.T) {
	const containerAddress, hostAddress = "10.32.1.5", "192.0.2.1"
	prerequisite.RequirePrograms(t, "nft")
	f := newFixture(t)
	f.runScript("ip address add " + containerAddress + ` dev uplink
		nft 'add table ip other { chain egress { type nat hook postrouting priority 100; ip saddr 172.17.0.0/16 masquerade; }; }'`)
	openSocket := func(address string) net.PacketConn {
		socket, err := net.ListenPacket("udp4", address+":0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		return socket
	}
	sendDatagram := func(sender, receiver net.PacketConn) (seenSource string) {
		_, err := sender.WriteTo([]byte{1}, receiver.LocalAddr())
		require.NoError(t, err)
		_, source, err := receiver.ReadFrom(make([]byte, 1))
		require.NoError(t, err)
		return source.(*net.UDPAddr).IP.String()
	}
	server, answered, unanswered := openSocket(hostAddress), openSocket(containerAddress), openSocket(containerAddress)
	require.Equal(t, containerAddress, sendDatagram(unanswered, server))
	sendDatagram(answered, server)
	sendDatagram(server, answered)

	forwarding := forwarder{config: Config{Masquerades: true}, table: f.table}
	forwarding.updateForwarding(netwatch.Changes{}, f.blocks, nil)
	require.NoError(t, forwarding.err)
	require.Equal(t, hostAddress, sendDatagram(unanswered, server))
	require.Equal(t, containerAddress, sendDatagram(answered, server))
}
