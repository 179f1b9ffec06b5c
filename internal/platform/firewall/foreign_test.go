package firewall

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMostReservationsFitOneTransactionAndAreRepaired(t *testing.T) {
	rules, blocks := openIsolated(t), []netip.Prefix{testBlocks[0], netip.MustParsePrefix("10.64.0.0/12"), netip.MustParsePrefix("fd00::/64")}
	var foreign Foreign
	for index := range 8192 {
		high, low := byte(index/128), byte(index%128*2)
		foreign.Unrouted = append(foreign.Unrouted, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 32, high, low}), 32), netip.PrefixFrom(netip.AddrFrom16([16]byte{0: 0xfd, 14: high, 15: low}), 128))
	}
	foreign.Excluded = foreign.Unrouted[:8192]
	applyRules := func() string {
		require.NoError(t, rules.SetMasquerade(blocks, foreign))
		return runNft(t, "list ruleset")
	}
	installed := applyRules()
	require.True(t, installed == applyRules(), "the table keeps its handle")
	runNft(t, "delete element ip ringlet unrouted { 10.32.63.254 }")
	require.True(t, strings.Contains(applyRules(), "10.32.63.254"))
}

func TestDormantTableIsRepaired(t *testing.T) {
	rules := openIsolated(t)
	require.NoError(t, rules.SetMasquerade(testBlocks, Foreign{}))
	runNft(t, "add table ip ringlet { flags dormant; }")
	require.NoError(t, rules.SetMasquerade(testBlocks, Foreign{}))
	require.NotContains(t, runNft(t, "list ruleset"), "dormant")
}
