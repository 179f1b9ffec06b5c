package routes

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netwatch"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/prerequisite"
)

// newTunnelFixture returns a fixture in the mode Auto, whose peer is behind a router.
func newTunnelFixture(t testing.TB) *fixture {
	prerequisite.RequirePrograms(t, "nft")
	f := newFixture(t)
	f.runScript("ip route add default via 192.0.2.254")
	f.config = Config{Mode: Auto, VXLANPort: DefaultVXLANPort, Endpoint: "192.0.2.1:6790"}
	f.peer.Endpoint = "198.51.100.2:6790"
	f.ownership.Members, f.ownership.HasAllMembers = []Member{{"local", f.config.Endpoint}, {"peer", f.peer.Endpoint}}, true
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
	f.requireRoutes(localRoute, "10.32.2.0/24 nhid .* src 192.0.2.1 dst 198.51.100.2")
	return f
}

// restart forgets all that the installer holds in memory.
func (f *fixture) restart() {
	f.installer = installer{config: f.config, table: f.table, names: f.names, getOwnership: f.getOwnership}
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
}

const listTunnelState = "ip link; ip address show ringlet0; ip nexthop; ip rule; ip route show table all proto 82; nft --handle list ruleset"

func TestRestartChangesNothingEvenIfNamesDoNotResolve(t *testing.T) {
	f := newTunnelFixture(t)
	// The kernel handles the interfaces' carrier in the background, or for a query.
	f.runScript("ip link show uplink; ip link show switch; ip link show ringlet0")
	expected := f.runScript(listTunnelState)
	f.restart()
	require.Equal(t, expected, f.runScript(listTunnelState))

	f.config.Endpoint, f.peer.Endpoint = "local.test:6790", "peer.test:6790"
	f.ownership.Members = []Member{{"local", f.config.Endpoint}, {"peer", f.peer.Endpoint}}
	f.restart()
	require.Equal(t, expected, f.runScript(listTunnelState))
}

func TestAddressStaysAMemberUntilItsLastIdentityHasGone(t *testing.T) {
	f := newTunnelFixture(t)
	f.ownership.HasAllMembers, f.ownership.Scope, f.ownership.Hosts = false, nil, nil
	for _, step := range []struct {
		changed    []Member
		isAdmitted bool
	}{
		{[]Member{{"first", "203.0.113.5:6790"}}, true},
		{[]Member{{"second", "203.0.113.5:6790"}, {"first", ""}}, true},
		{[]Member{{"second", ""}, {"third", "203.0.113.5:6790"}}, true},
		{[]Member{{"third", "203.0.113.6:6790"}}, false},
	} {
		f.ownership.Members = step.changed
		f.applyChanges(netwatch.Changes{})
		for _, script := range []string{"nft list set ip ringlet_vxlan members", "ip route show table 83"} {
			matches := f.runScript(script + " | grep -c 203.0.113.5 || true")
			require.Equal(t, step.isAdmitted, matches != "0\n", "%s after %v", script, step.changed)
		}
	}
}

func TestTunnelHasTheMTUOfTheSmallestUplink(t *testing.T) {
	f := newTunnelFixture(t)
	for _, step := range [][2]string{
		{"ip link set uplink mtu 9000", "mtu 8950"},
		{"ip link add narrow up mtu 1420 type bridge", "mtu 8950"},
		{"ip route add 198.51.100.0/24 via 192.0.2.9 dev narrow onlink", "mtu 1370"},
		{"ip link set narrow mtu 1280", "mtu 1280"},
	} {
		f.runScript(step[0])
		f.applyChanges(netwatch.Changes{IsIncomplete: true})
		require.Contains(t, f.runScript("ip link show ringlet0"), step[1], step[0])
	}
}

func TestEndpointInsideABlockDoesNotEnterTheTunnelAgain(t *testing.T) {
	f := newTunnelFixture(t)
	f.ownership.Blocks = append(f.ownership.Blocks, netip.MustParsePrefix("192.0.2.0/24"))
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
	require.Contains(t, f.runScript("ip route get 198.51.100.2 from 192.0.2.1"), "dev uplink")
}

func TestPeerWithoutAnyRouteIsReported(t *testing.T) {
	f := newTunnelFixture(t)
	require.Empty(t, f.listProblems())
	f.runScript("ip route delete default")
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
	require.Contains(t, f.listProblems()[0], "has no route on this host")
	require.Less(t, time.Until(f.reload.dueTime), auditInterval-time.Second, "the notice must end soon after the route has returned")
	f.requireRoutes(localRoute, "10.32.2.0/24 nhid")
}

func TestPreparedTunnelHasItsMTUAndAcceptsNothingUntilTheFirstUpdate(t *testing.T) {
	f := newTunnelFixture(t)
	f.runScript("ip link set uplink mtu 9000")
	PrepareTunnel(f.config)
	require.Contains(t, f.runScript("ip link show ringlet0"), "mtu 1450", "an existing tunnel stays")
	f.runScript("ip link delete ringlet-vxlan")
	PrepareTunnel(f.config)
	require.Contains(t, f.runScript("ip link show ringlet0"), "mtu 8950")
	require.NotContains(t, f.runScript("ss -uan"), ":6790")
	f.restart()
	require.Contains(t, f.runScript("ss -uan"), ":6790")
	f.requireRoutes(localRoute, "10.32.2.0/24 nhid")
}

func TestTunnelCarriesIPv6OverAnUplinkWithoutIt(t *testing.T) {
	f := newTunnelFixture(t)
	f.runScript("echo 1 >/proc/sys/net/ipv6/conf/uplink/disable_ipv6")
	f.config.Mode, f.ownership.Blocks = VXLAN, append(f.ownership.Blocks, netip.MustParsePrefix("fd00::/64"))
	f.ownership.Hosts[0].CIDRs, f.peer.CIDRs = parsePrefixes("fd00::100/120"), parsePrefixes("fd00::200/120")
	f.restart()
	require.Contains(t, f.runScript("ip -6 route get fd00::201"), "dev ringlet0")
}

func TestRoutingRuleExistsOnlyWithAPeerBehindTheTunnel(t *testing.T) {
	f := newTunnelFixture(t)
	f.peer.Endpoint = "192.0.2.2:6790"
	f.ownership.Members[1].Endpoint = f.peer.Endpoint
	f.restart()
	require.NotContains(t, f.runScript("ip rule"), "lookup 83")

	f.ownership.HasAllMembers, f.ownership.Scope, f.ownership.Hosts = false, nil, nil
	f.ownership.Members = []Member{{"joiner", "203.0.113.5:6790"}}
	f.applyChanges(netwatch.Changes{})
	require.Contains(t, f.runScript("ip rule"), "lookup 83")
}

// N466: a container that starts between that update and the next reload keeps the tunnel's MTU.
func TestFirstOwnershipBetweenReloadsKeepsTheMTUOfAnIPv6Tunnel(t *testing.T) {
	f := newTunnelFixture(t)
	f.runScript("ip address add 2001:db8::1/64 dev uplink nodad")
	f.config.Endpoint, f.peer.Endpoint = "[2001:db8::1]:6790", "[2001:db8::2]:6790"
	f.ownership.Members, f.ownership.IsKnown = []Member{{"local", f.config.Endpoint}, {"peer", f.peer.Endpoint}}, false
	f.restart()
	f.ownership.IsKnown, f.reload.dueTime = true, time.Now().Add(time.Hour)
	f.updateRoutes(netwatch.Changes{})
	require.Contains(t, f.runScript("ip link show ringlet0"), "mtu 1430")
}

// N697
func TestRestartWithoutDNSKeepsASecondaryAddressAsTheSource(t *testing.T) {
	f := newTunnelFixture(t)
	f.runScript("ip address add 192.0.2.101/24 dev uplink")
	for _, endpoint := range []string{"192.0.2.101:6790", "local.test:6790"} {
		f.config.Endpoint, f.ownership.Members[0].Endpoint = endpoint, endpoint
		f.restart()
		f.requireRoutes(localRoute, "10.32.2.0/24 nhid .* src 192.0.2.101 dst 198.51.100.2")
	}
}

// newFixtureWithPeerName returns a fixture whose peer advertises a name with the addresses 198.51.100.102 and 198.51.100.2.
func newFixtureWithPeerName(t *testing.T) *fixture {
	f := newTunnelFixture(t)
	f.peer.Endpoint = "peer.test:6790"
	f.ownership.Members = []Member{{"local", f.config.Endpoint}, {"peer", f.peer.Endpoint}}
	entry := &resolvedName{isUsed: true}
	f.names.entries[f.peer.Endpoint] = entry
	f.names.recordAddresses(f.peer.Endpoint, entry, []netip.Addr{netip.MustParseAddr("198.51.100.102"), netip.MustParseAddr("198.51.100.2")})
	f.restart()
	f.requireRoutes(localRoute, "10.32.2.0/24 nhid .* src 192.0.2.1 dst 198.51.100.102")
	return f
}

// The peer may have received its own addresses in the other order, and send from the second.
func TestTunnelAdmitsEveryAddressOfAName(t *testing.T) {
	var violation error
	if members := newFixtureWithPeerName(t).runScript("nft list set ip ringlet_vxlan members"); !strings.Contains(members, "198.51.100.2,") {
		violation = fmt.Errorf("the second address is not admitted: %s", members)
	}
	knownbug.ExpectFailure(t, "N697", violation, "is not admitted")
}

// N717
func TestSecondAddressOfANameGetsNoTunnelRoute(t *testing.T) {
	routes := newFixtureWithPeerName(t).runScript("ip route show table all")
	require.Regexp(t, `(?m)^198.51.100.102 `, routes)
	require.NotRegexp(t, `(?m)^198.51.100.2 `, routes)
}

// N698
func TestAdvertisedAddressIsAwaitedUntilItIsLocal(t *testing.T) {
	f := newTunnelFixture(t)
	f.config.Endpoint = "192.0.2.101:6790"
	f.restart()
	require.Equal(t, netip.MustParseAddr("192.0.2.101"), f.tunnel.getMissingAddress())
	f.runScript("ip address add 192.0.2.101/24 dev uplink")
	f.applyChanges(netwatch.Changes{HasTunnelChanged: true})
	f.requireRoutes(localRoute, "10.32.2.0/24 nhid .* src 192.0.2.101 dst 198.51.100.2")
	require.Zero(t, f.tunnel.getMissingAddress())
}
