package firewall

import (
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
	"testing"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/prerequisite"
)

var uplinkTopology = Topology{Uplinks: []Interface{{Name: "uplink"}}}

func countPolicyNotices(t *testing.T, rules Firewall, rule string) int {
	return len(listPolicyNotices(t, rules, rule))
}

func listPolicyNotices(t *testing.T, rules Firewall, rule string) []string {
	runNft(t, "flush ruleset; add table inet site { chain routed { type filter hook forward priority 0; policy drop; ct state established accept; "+rule+"; }; }")
	return rules.ExplainDroppingPolicies(testBlocks, uplinkTopology)
}

func TestDroppingPolicyIsEvaluatedInBothDirectionsOfTheUplink(t *testing.T) {
	rules := openIsolated(t)
	for rule, expectedCount := range map[string]int{
		"iifname != uplink accept": 1, "oifname != uplink accept": 1, `iifname "veth*" accept`: 1, "iifname uplink accept": 1, "meta l4proto tcp accept": 1,
		"iifname != wg0 accept": 0, "iifname uplink accept; oifname uplink accept": 0,
		`iifname "veth*" ip saddr 10.32.0.0/12 accept; oifname "veth*" ip daddr 10.32.0.0/12 accept`: 0,
	} {
		require.Equal(t, expectedCount, countPolicyNotices(t, rules, rule), rule)
	}
}

func TestExpressionThatRestrictsNoContainerCausesNoNotice(t *testing.T) {
	rules := openIsolated(t)
	for expression, expectedCount := range map[string]int{
		"meta mark set 1": 0, "ct mark set 1": 0, "fib saddr . iif oif exists": 0, "meta l4proto { tcp, udp, icmp }": 0,
		"meta mark 1": 1, "ct mark 1": 1, "fib saddr . iif oif missing": 1, "fib daddr type local": 1, "meta l4proto icmp": 1,
	} {
		require.Equal(t, expectedCount, countPolicyNotices(t, rules, "ip saddr 10.32.0.0/12 "+expression+" accept"), expression)
	}
}

func TestDroppingPolicyIsEvaluatedForMarksMapsAndTheWholeBlock(t *testing.T) {
	rules := openIsolated(t)
	for rule, expectedCount := range map[string]int{
		"ip saddr 10.32.0.0/12 meta mark set 1; meta mark 1 accept":                               0,
		"ip saddr . ip daddr { 10.32.0.0/12 . 10.32.0.0/12, 10.32.0.0/12 . 192.0.2.0/24 } accept": 0,
		"ct state vmap { new : accept, invalid : drop }":                                          0,
		"ip saddr { 10.32.0.0/16, 10.47.0.0/16 } accept":                                          1,
		"ip saddr 10.32.0.0/13 meta mark set 1; meta mark 1 accept":                               1, "meta mark 1 accept; meta mark set 1": 1,
		"ip saddr 10.32.0.0/12 ct mark set 5; meta mark set ct mark; meta mark & 4 != 0 accept":   0,
		"meta mark set ip saddr map { 10.32.0.0/12 : 1, 10.99.0.0/16 : 2 }; meta mark 1 accept":   0,
		"meta mark set ip saddr map { 10.32.0.0/12 : 1, 10.99.0.0/16 : 2 }; meta mark 2 accept":   1,
		"ip saddr . ip daddr { 10.32.0.0/12 . 192.0.2.0/24, 10.32.0.0/13 . 10.32.0.0/12 } accept": 1,
		"ct state vmap { established : accept, invalid : drop }":                                  1, "ip protocol { tcp, udp } accept": 0,
		"ip saddr 10.32.0.0-10.47.255.255 accept": 0, "ip saddr != 10.40.0.5-10.40.0.9 accept": 1, "ip saddr != 10.40.0.0/21 accept": 1,
		"ip saddr 10.32.0.0/16 accept; ip saddr 10.47.0.0/16 accept": 1, "ip saddr 10.32.0.0/13 accept; ip saddr 10.40.0.0/13 accept": 0,
		"ip saddr 10.32.0.0/14 accept; ip saddr 10.40.0.0/13 accept": 1,
	} {
		require.Equal(t, expectedCount, countPolicyNotices(t, rules, rule), rule)
	}
}

func TestDroppingPolicyIsEvaluatedForBridgesIndexesAndUnroutedAddresses(t *testing.T) {
	rules := openIsolated(t)
	topology := Topology{
		Uplinks: []Interface{{"lo", 1}}, BridgeByBlock: map[netip.Prefix]Interface{testBlocks[0]: {"cni0", 9}},
		Unrouted: []netip.Prefix{netip.MustParsePrefix("10.40.0.0/24")},
	}
	for rule, expectedCount := range map[string]int{
		"iifname cni0 accept; oifname cni0 accept": 0, "iifname cni0 accept": 1, `iifname "veth*" accept; oifname "veth*" accept`: 1,
		"iifname . oifname { cni0 . lo, lo . cni0 } accept": 0, "iif lo accept; oif lo accept": 0, "iif != lo accept": 1,
		"ip saddr != 10.40.0.0/24 accept": 0, "ip saddr != 10.40.0.0/23 accept": 1,
	} {
		countPolicyNotices(t, rules, rule)
		require.Len(t, rules.ExplainDroppingPolicies(testBlocks, topology), expectedCount, rule)
	}
}

func TestDroppingPolicyIsEvaluatedForTheMarksOfIptables(t *testing.T) {
	prerequisite.RequirePrograms(t, "iptables-nft")
	rules := openIsolated(t)
	for source, expectedCount := range map[string]int{"10.32.0.0/12": 0, "10.32.0.0/13": 1} {
		runNft(t, "flush ruleset")
		output, err := exec.Command("sh", "-ec", `iptables-nft -P FORWARD DROP; iptables-nft -A FORWARD -m mark --mark 8/8 -j ACCEPT
			iptables-nft -t mangle -A PREROUTING -s $0 -j MARK --set-xmark 9/15`, source).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Len(t, rules.ExplainDroppingPolicies(testBlocks, Topology{}), expectedCount, source)
	}
}

func TestConditionThatEveryPacketMeetsCausesNoNotice(t *testing.T) {
	require.Zero(t, countPolicyNotices(t, openIsolated(t), "ip saddr 10.32.0.0/12 ip ttl > 0 accept"))
}

// addLargeSet adds the set large, with 10,000 addresses outside testBlocks, to the table site.
func addLargeSet(t *testing.T) {
	runNft(t, "add table inet site; add set inet site large { type ipv4_addr; flags interval; }")
	for high := range 100 {
		var addresses []string
		for low := range 100 {
			addresses = append(addresses, fmt.Sprintf("11.%d.%d.1", high, low))
		}
		runNft(t, "add element inet site large { "+strings.Join(addresses, ",")+" }")
	}
}

// The time of a dump grows with the square of the element count, and delays every repair of the routes.
func TestEvaluationReadsNoSetOfADroppingRuleAndNoLargeSet(t *testing.T) {
	openIsolated(t)
	addLargeSet(t)
	runNft(t, `add table inet site { set small { type ipv4_addr; elements = { 192.0.2.1 }; }
		chain early { ip saddr @small counter drop; ip saddr @small reject; ip saddr != @large accept; }; }`)
	socket, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	require.NoError(t, err)
	defer socket.Close()
	table := newForeignTable(socket, nftables.Table{Family: nftables.TableFamilyINet, Name: "site"})
	packet := samplePacket{family: families[0], address: testBlocks[0].Addr(), recordBoundary: func(_, _ []byte) {}}
	require.Equal(t, expr.VerdictAccept, packet.evaluateChain(table, "early"))
	require.Zero(t, len(table.sets["large"].elements))
	require.NotContains(t, table.sets, "small")
}

func TestLargeSetThatAcceptsTheBlockCausesNoNotice(t *testing.T) {
	rules := openIsolated(t)
	addLargeSet(t)
	runNft(t, `add element inet site large { 10.32.0.0/12 }
		add table inet site { chain routed { type filter hook forward priority 0; policy drop; ip saddr @large accept; }; }`)
	require.Empty(t, rules.ExplainDroppingPolicies(testBlocks, Topology{}))
}

// Some versions of Docker end the chain DOCKER-USER with such a rule, and an appended rule follows it.
func TestAcceptAfterAnUnconditionalReturnCausesANotice(t *testing.T) {
	rules := openIsolated(t)
	for chain, expectedCount := range map[string]int{"counter return; accept": 1, "return; accept": 1, "accept; return": 0, "tcp dport 22 return; accept": 0} {
		require.Equal(t, expectedCount, countPolicyNotices(t, rules, "jump user; }; chain user { "+chain), chain)
	}
	require.Zero(t, countPolicyNotices(t, rules, "jump user; accept; }; chain user { return"))
}

func TestAcceptAfterAMatchingDropCausesANotice(t *testing.T) {
	require.Equal(t, 1, countPolicyNotices(t, openIsolated(t), "ip saddr 10.0.0.0/8 drop; accept"))
}
