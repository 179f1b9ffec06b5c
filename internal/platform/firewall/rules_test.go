package firewall

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDroppingPolicyOfAnyChainIsReportedWithItsRemedy(t *testing.T) {
	rules := openIsolated(t)
	runNft(t, "add table ip filter { chain forward { type filter hook forward priority 0; policy drop; }; }")
	runNft(t, "add table ip6 filter { chain forward { type filter hook forward priority 0; policy drop; }; }")
	explanations := rules.ExplainDroppingPolicies(testBlocks, Topology{})
	require.Len(t, explanations, 1)
	require.NoError(t, exec.Command("sh", "-ec", strings.Split(explanations[0], "`")[1]).Run())
	require.Empty(t, rules.ExplainDroppingPolicies(testBlocks, Topology{}))
}

func TestRuleForOtherTrafficDoesNotHideADroppingPolicy(t *testing.T) {
	rules := openIsolated(t)
	runNft(t, "add table inet site { chain vpn { accept; }; chain routed { type filter hook forward priority 0; policy drop; }; }")
	for rule, problemCount := range map[string]int{
		"iifname wg0 ip saddr 10.0.0.0/8 accept": 1, "iifname wg0 jump vpn": 1, "ip saddr 10.0.0.0/8 tcp dport 22 accept": 1,
		"ip saddr 10.0.0.0/8 ip daddr 192.0.2.0/24 accept": 1, "ct state established accept": 1, "ip saddr 11.0.0.0/8 jump vpn": 1, "ct original ip saddr 11.0.0.0/8 accept": 1,
		"ip saddr 10.0.0.0/8 jump vpn": 0, "ip saddr 10.32.0.0/12 ip daddr 10.32.0.0/12 accept": 0, "ct original ip saddr 10.32.0.0/12 accept": 0,
		"ct original ip daddr 192.0.2.9 drop; add rule inet site routed ip saddr 10.32.0.0/12 accept": 0,
		"ip saddr 10.32.0.0/12 ct state new,established accept":                                       0, `iifname "veth*" ip saddr 10.32.0.0/12 accept`: 0,
	} {
		runNft(t, "flush chain inet site routed; add rule inet site routed "+rule)
		require.Len(t, rules.ExplainDroppingPolicies(testBlocks, Topology{}), problemCount, rule)
	}
}

func TestDroppingPolicyIsJudgedByStatesNegationsAndSets(t *testing.T) {
	rules := openIsolated(t)
	runNft(t, "add table inet site { chain pods { ip saddr 10.32.0.0/12 accept; }; chain routed { type filter hook forward priority 0; policy drop; }; }")
	for rule, problemCount := range map[string]int{
		"ct state new jump pods": 0, "ct state { new, established } jump pods": 0, "ip daddr 10.32.0.0/12 jump pods": 0, "iifname != wg0 jump pods": 0,
		"iifname != { wg0, wg1 } jump pods": 0, "ip saddr 10.32.0.0/12 ip daddr != 198.51.100.0/24 accept": 0, "oifname != wg0 jump pods": 0,
		"ip saddr { 10.32.0.0/12, 10.99.0.0/16 } jump pods": 0, "ip saddr { 10.1.0.0/16, 10.32.0.0/12 } accept": 0,
		"ip saddr 10.32.0.0/12 ct state established,related accept": 1, "ct state established jump pods": 1, "iifname { wg0, wg1 } jump pods": 1,
		"ip saddr { 10.32.0.0/13, 10.99.0.0/16 } accept": 1, "ip saddr != { 10.32.0.0/12, 10.99.0.0/16 } accept": 1, "ip daddr != 10.32.0.0/12 jump pods": 1,
	} {
		runNft(t, "flush chain inet site routed; add rule inet site routed "+rule)
		require.Len(t, rules.ExplainDroppingPolicies(testBlocks, Topology{}), problemCount, rule)
	}
}
