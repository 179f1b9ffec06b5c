package bgp

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/prerequisite"
)

func parseGateway(address, interfaceName string) gateway {
	return gateway{netip.MustParseAddr(address), interfaceName}
}

var (
	testValues = Values{LocalASN: 64512, HoldTimeSeconds: 30, Peers: []Peer{
		{Address: "192.0.2.1", ASN: 1, LocalASN: 4200000000, NodeSelector: map[string]string{"rack": "a"}},
		{Address: "192.0.2.9", ASN: 2, NodeSelector: map[string]string{"rack": "b"}},
		{Address: "192.0.2.8", ASN: 2, NodeSelector: map[string]string{"absent": ""}},
		{Address: ipv4Gateway, ASN: 3},
		{Address: ipv6Gateway, ASN: 64512},
	}}
	testFacts = nodeFacts{
		Labels: map[string]string{"rack": "a"},
		Blocks: []netip.Prefix{netip.MustParsePrefix("10.32.0.0/12"), netip.MustParsePrefix("10.64.0.0/16"), netip.MustParsePrefix("fd00::/64")},
		Gateways: []gateway{
			parseGateway("192.0.2.1", "eth0"), parseGateway("198.51.100.1", "eth1"), parseGateway("fe80::1", "eth0"), parseGateway("fe80::1", "bond_0.7"),
		},
	}
)

func TestNodeHasOneSessionPerSelectedRouter(t *testing.T) {
	sessions, err := testValues.listSessions(testFacts)
	require.NoError(t, err)
	var actual []string
	for _, next := range sessions {
		actual = append(actual, fmt.Sprintf("%s %d %d", next.Address, next.ASN, next.LocalASN))
	}
	require.Equal(t, []string{"192.0.2.1 1 4200000000", "198.51.100.1 3 64512", "fe80::1%eth0 64512 64512", "fe80::1%bond_0.7 64512 64512"}, actual)
}

func TestBIRDAcceptsTheConfiguration(t *testing.T) {
	prerequisite.RequirePrograms(t, "bird")
	for hostIP, facts := range map[string]nodeFacts{"192.0.2.11": testFacts, "2001:db8::11": {}} {
		config, err := testValues.formatConfig(facts, netip.MustParseAddr(hostIP), "#{';} [x]")
		require.NoError(t, err)
		path := t.TempDir() + "/bird.conf"
		require.NoError(t, os.WriteFile(path, []byte(config), 0o600))
		output, err := exec.Command("bird", "-p", "-c", path).CombinedOutput()
		require.NoError(t, err, "%s\n%s", output, config)
	}
}

func TestPasswordIsReadAsEditorsSaveIt(t *testing.T) {
	formatConfig := func(password string) (string, error) {
		return testValues.formatConfig(testFacts, netip.MustParseAddr("192.0.2.11"), password)
	}
	config, err := formatConfig("\ufeffsecret\r\n")
	require.NoError(t, err)
	require.Equal(t, 4, strings.Count(config, `password "secret";`))
	for _, password := range []string{`a"b`, `a\b`, "a\nb", strings.Repeat("a", 81)} {
		_, err := formatConfig(password)
		require.ErrorContains(t, err, "routing.bgp.passwordSecret")
		require.NotContains(t, err.Error(), password)
	}
}

func TestUplinkKeepsItsGatewayUntilItGetsAnother(t *testing.T) {
	first, second, replacement := parseGateway("192.0.2.1", "eth0"), parseGateway("198.51.100.1", "eth1"), parseGateway("203.0.113.1", "eth1")
	previous := []gateway{first, second}
	require.Equal(t, previous, mergeGateways(previous, []gateway{second}))
	require.Equal(t, []gateway{first, replacement}, mergeGateways(previous, []gateway{replacement, first}))
}
