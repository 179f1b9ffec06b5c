package firewall

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/prerequisite"
)

const (
	noNotice, policyNotice, ruleNotice = "^$", "^the policy .* drops ", "^a rule .* drops "
	uncertainNotice                    = "may drop .* cannot evaluate"
)

// checkNotices also runs the remedy of each notice, which must end it.
func checkNotices(t *testing.T, rules Firewall, notices []string, expectedPattern, ruleset string) {
	assert.Regexp(t, expectedPattern, strings.Join(notices, "\n"), ruleset)
	for _, notice := range notices {
		runIPTablesScript(t, strings.Split(notice, "`")[1])
	}
	assert.Empty(t, rules.ExplainDroppingPolicies(testBlocks, uplinkTopology), ruleset)
}

func runIPTablesScript(t *testing.T, script string) {
	output, err := exec.Command("sh", "-ec", strings.ReplaceAll(script, "iptables", "iptables-nft")).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestNoticeFollowsEachVerdictAndNamesItsUncertainty(t *testing.T) {
	rules := openIsolated(t)
	for expectedPattern, rulesets := range map[string][]string{
		noNotice: {
			"tcp flags syn accept; udp dport != 53 accept", "th dport 1-65535 accept", "th dport 1024-65535 drop; accept",
			"ct state invalid drop; accept", "tcp dport 25 reject; accept", "ip saddr 10.32.0.2 drop; accept", "ip saddr 10.32.0.0/13 drop; accept",
			"ip daddr { 10.32.0.0, 10.47.255.255 } drop; accept", "limit rate over 1000/second drop; accept", "meta length > 9000 drop; accept",
			"fib saddr . iif oif missing drop; accept", "ip ttl 1 drop; accept", "meta length < 99 accept; ip saddr 10.32.0.0/12 accept",
			"ip daddr 10.32.0.0/12 accept; ip daddr 10.0.0.0/8 drop; ip saddr 10.32.0.0/12 accept", "goto user; }; chain user { accept",
		},
		policyNotice: {
			"th dport 1-1023 accept", "th dport 1024-65535 accept", "tcp flags ack accept; meta l4proto udp accept",
			"ip saddr 10.0.0.0/8 return; accept", "jump user; }; chain user { ip saddr 10.40.0.0/16 return; accept", "goto user; accept; }; chain user { counter",
			"meta length < 99 iifname wg0 accept", "limit rate 9/second iifname wg0 accept", "limit rate 9/second counter", "tcp dport 22 accept",
		},
		ruleNotice: {
			"ip saddr { 10.0.0.0/8, 192.168.0.0/16 } drop; accept", "jump user; accept; }; chain user { iifname uplink drop", "reject", "ct state vmap { new : drop }; accept",
		},
		uncertainNotice: {
			"meta length < 9000 accept", "limit rate 9/second accept", "meta length 20-9000 accept; reject", "meta length vmap { 20-9000 : accept }",
			"meta length < 9000 meta mark set 1; meta mark 1 accept", "meta length . ip saddr { 20-9000 . 10.32.0.0/12 } accept",
		},
	} {
		for _, ruleset := range rulesets {
			checkNotices(t, rules, listPolicyNotices(t, rules, ruleset), expectedPattern, ruleset)
		}
	}
}

func TestNoticeFollowsTheVerdictsOfIPTables(t *testing.T) {
	prerequisite.RequirePrograms(t, "iptables-nft")
	rules := openIsolated(t)
	for ruleset, expectedPattern := range map[string]string{
		"-m conntrack --ctstate INVALID -j DROP; -j ACCEPT": noNotice, "-m state --state INVALID -j DROP; -j ACCEPT": noNotice,
		"-m conntrack ! --ctstate NEW,ESTABLISHED -j DROP; -j ACCEPT": noNotice, "-p tcp ! --syn -m state --state NEW -j DROP; -j ACCEPT": noNotice,
		"-m state --state NEW,ESTABLISHED -j ACCEPT": noNotice, "-s 10.32.0.0/12 -m conntrack --ctstate ESTABLISHED -j ACCEPT": policyNotice,
		"-i veth+ -s 10.32.0.0/12 -j ACCEPT; -d 10.32.0.0/12 -m conntrack --ctstate RELATED,ESTABLISHED -j ACCEPT": policyNotice,
		"-p tcp --syn -j ACCEPT; -p udp ! --dport 53 -j ACCEPT":                                                    noNotice, "-p tcp -m multiport ! --dports 25,6660:6669 -j ACCEPT; -p udp -j ACCEPT": noNotice,
		"-p tcp ! --syn -j ACCEPT; -p udp -j ACCEPT": policyNotice, "-p tcp -m multiport --dports 80,1024:65535 -j ACCEPT; -p udp -j ACCEPT": policyNotice,
		"-p tcp -m multiport --dports 1:24,26:65535 -j ACCEPT; -p udp -j ACCEPT": noNotice,
		"-m conntrack --ctstate NEW -j DROP; -j ACCEPT":                          ruleNotice, "-j REJECT; -j ACCEPT": ruleNotice,
		"-m addrtype --dst-type UNICAST -j ACCEPT": uncertainNotice, "-m addrtype --dst-type LOCAL -j DROP; -j ACCEPT": noNotice,
	} {
		runNft(t, "flush ruleset")
		runIPTablesScript(t, strings.ReplaceAll("iptables -P FORWARD DROP; "+ruleset, ";", "; iptables -A FORWARD"))
		checkNotices(t, rules, rules.ExplainDroppingPolicies(testBlocks, uplinkTopology), expectedPattern, ruleset)
	}
}

func TestRuleForOtherInterfacesDropsNothingWhileTheUplinkIsUnknown(t *testing.T) {
	rules := openIsolated(t)
	listPolicyNotices(t, rules, `iifname "veth*" oifname != uplink drop; accept`)
	require.Empty(t, rules.ExplainDroppingPolicies(testBlocks, Topology{}))
}

func TestRuleThatDropsIsReportedBelowAnAcceptingPolicy(t *testing.T) {
	prerequisite.RequirePrograms(t, "iptables-nft")
	rules := openIsolated(t)
	for ruleset, expectedPattern := range map[string]string{
		"-j REJECT --reject-with icmp-host-prohibited":      ruleNotice,
		"-m state --state ESTABLISHED -j ACCEPT; -j DROP":   ruleNotice,
		"-m addrtype --dst-type UNICAST -j ACCEPT; -j DROP": uncertainNotice,
		"-m conntrack --ctstate INVALID -j DROP":            noNotice,
		"-s 10.32.0.2 -j REJECT":                            noNotice,
		"-o docker0 -j DROP":                                noNotice,
		"-j RETURN; -j REJECT":                              noNotice,
		"-s 10.32.0.0/12 -j ACCEPT; -j REJECT":              noNotice,
	} {
		runNft(t, "flush ruleset")
		runIPTablesScript(t, strings.ReplaceAll("iptables -P FORWARD ACCEPT; "+ruleset, ";", "; iptables -A FORWARD"))
		checkNotices(t, rules, rules.ExplainDroppingPolicies(testBlocks, uplinkTopology), expectedPattern, ruleset)
	}
}
