package firewall

import (
	"net/netip"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/prerequisite"
)

var testBlocks = []netip.Prefix{netip.MustParsePrefix("10.32.0.0/12")}

func openIsolated(t *testing.T) Firewall {
	prerequisite.RequirePrograms(t, "nft")
	netnstest.IsolateThread(t)
	rules, err := Open()
	require.NoError(t, err)
	t.Cleanup(rules.Close)
	return rules
}

func runNft(t *testing.T, commands string) string {
	output, err := exec.Command("nft", "--handle", commands).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestDroppingPolicyIsReportedUnlessARuleAcceptsTheWholeBlock(t *testing.T) {
	rules := openIsolated(t)
	runNft(t, `add table inet site {
		chain accepting { ip saddr 10.0.0.0/8 accept; }
		chain incoming { type filter hook input priority 0; policy drop; }
		chain open { type filter hook forward priority 1; policy accept; }
		chain routed { type filter hook forward priority 0; policy drop; }
	}`)
	for rule, problemCount := range map[string]int{
		"ip saddr 10.32.0.0/12 accept": 0, "counter accept": 0, "jump accepting": 0,
		"ip saddr 10.32.0.0/13 accept": 1, "ip saddr 11.0.0.0/8 accept": 1, "ip saddr != 10.32.0.0/12 accept": 1, "ip daddr 10.32.0.0/12 accept": 1,
		"ip saddr 10.32.0.0/12 drop": 1, "ip saddr 10.32.0.0/12 counter": 1, "ip saddr { 192.0.2.1, 192.0.2.9 } accept": 1, "@th,96,8 10 accept": 1,
	} {
		runNft(t, "flush chain inet site routed; add rule inet site routed "+rule)
		require.Len(t, rules.ExplainDroppingPolicies(testBlocks, Topology{}), problemCount, rule)
	}
}

func TestMasqueradeTableIsReplacedOnlyIfItDiffers(t *testing.T) {
	rules := openIsolated(t)
	applyBlocks := func(blocks ...netip.Prefix) string {
		require.NoError(t, rules.SetMasquerade(blocks, Foreign{}))
		return runNft(t, "list ruleset")
	}
	installed := applyBlocks(testBlocks...)
	require.Equal(t, installed, applyBlocks(testBlocks...), "the table keeps its handle")
	runNft(t, "flush chain ip ringlet translate")
	require.Regexp(t, `(?s)daddr 10.32.0.0/12 return.*daddr 224.0.0.0/4 return.*masquerade fully-random`, applyBlocks(testBlocks...))
	runNft(t, "flush chain ip ringlet egress; add rule ip ringlet egress ip saddr 10.32.0.0/12")
	require.Contains(t, applyBlocks(testBlocks...), "goto translate")
	require.NotContains(t, applyBlocks(netip.MustParsePrefix("10.64.0.0/12")), "10.32.0.0")
	require.Empty(t, applyBlocks())
}
