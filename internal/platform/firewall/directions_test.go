package firewall

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

func countPolicyNotices(t *testing.T, rules Firewall, rule string) int {
	runNft(t, "flush ruleset; add table inet site { chain routed { type filter hook forward priority 0; policy drop; ct state established accept; "+rule+"; }; }")
	return len(rules.ExplainDroppingPolicies(testBlocks, "uplink"))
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
	} {
		var err error
		if noticeCount := countPolicyNotices(t, rules, rule); noticeCount != expectedCount {
			err = fmt.Errorf("the rule %q causes %d notices, expected %d", rule, noticeCount, expectedCount)
		}
		knownbug.ExpectFailure(t, "N190", err)
	}
}
