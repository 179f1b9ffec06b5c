package routes

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/firewall"
	"ringlet/internal/platform/netwatch"
	"ringlet/internal/testing/knownbug"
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

func TestForwardingReturnsOnTheSummaryRouteToOtherHosts(t *testing.T) {
	var err error
	if !isForwardingRestored(t, Config{Mode: Own}, "10.0.0.0/8") {
		err = errors.New("forwarding is still disabled")
	}
	knownbug.ExpectFailure(t, "K23", err)
}

func TestRecreatedUplinkKeepsRouterAdvertisements(t *testing.T) {
	const createUplink, readSetting = "ip link add br0 up type bridge; ip route add default dev br0", "cat /proc/sys/net/ipv6/conf/br0/accept_ra"
	f := newFixture(t)
	f.runScript("cd /proc/sys/net/ipv6/conf; echo 0 >all/forwarding; echo 1 >default/accept_ra; " + createUplink)
	forwarding, blocks := forwarder{config: Config{Mode: Own}, table: f.table}, append(parsePrefixes("10.32.0.0/12"), parsePrefixes("fd00:32::/64")...)
	forwarding.updateForwarding(netwatch.Changes{}, blocks, nil)
	require.Equal(t, "2\n", f.runScript(readSetting))
	f.runScript("ip link delete br0; " + createUplink)
	forwarding.schedule = schedule{}
	forwarding.updateForwarding(netwatch.Changes{HasForwardingChanged: true}, blocks, nil)
	var violation error
	if f.runScript(readSetting) != "2\n" {
		violation = errors.New("the uplink ignores router advertisements")
	}
	knownbug.ExpectFailure(t, "N403", violation)
}

func TestForwardingReturnsOnAnEstablishedUplinkAndIsReportedOnAnother(t *testing.T) {
	for age, isRestored := range map[time.Duration]bool{0: false, establishedUplinkAge: true} {
		t.Run(age.String(), func(t *testing.T) {
			f := newFixture(t)
			f.runScript("echo 1 >/proc/sys/net/ipv4/ip_forward; ip route add 10.0.0.0/8 via 192.0.2.100")
			forwarding, blocks := forwarder{config: Config{Mode: Own}, table: f.table}, parsePrefixes("10.64.0.0/12")
			forwarding.updateForwarding(netwatch.Changes{}, blocks, nil)
			require.Empty(t, forwarding.problems)
			for uplink, since := range forwarding.forwardingSince {
				forwarding.forwardingSince[uplink] = since.Add(-age)
			}
			f.runScript("echo 0 >/proc/sys/net/ipv4/conf/uplink/forwarding")
			forwarding.schedule = schedule{}
			forwarding.updateForwarding(netwatch.Changes{HasForwardingChanged: true}, blocks, nil)
			require.NoError(t, forwarding.err)
			require.Equal(t, isRestored, f.runScript("cat /proc/sys/net/ipv4/conf/uplink/forwarding") == "1\n")
			require.Equal(t, !isRestored, strings.Contains(fmt.Sprint(forwarding.problems), "forwarding is disabled on uplink"))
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
