package block

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/codec"
)

func parseBlock(prefix, gateway string, exclusions ...string) (Block, error) {
	var excluded []netip.Prefix
	for _, exclusion := range exclusions {
		excluded = append(excluded, netip.MustParsePrefix(exclusion))
	}
	gatewayAddress, _ := netip.ParseAddr(gateway) // "" selects the default.
	return New(netip.MustParsePrefix(prefix), gatewayAddress, excluded)
}

func TestDefaultReservations(t *testing.T) {
	actual, err := parseBlock("10.32.0.0/12", "")
	require.NoError(t, err)
	require.Equal(t, "cidr 10.32.0.0/12, gateway 10.32.0.1, excluded 10.32.0.0-10.32.0.1 10.47.255.255", actual.String())
	for _, outside := range []string{"10.48.0.0", "::ffff:10.32.0.5", "::1"} {
		_, ok := actual.ToOffset(netip.MustParseAddr(outside))
		require.False(t, ok, outside)
	}
}

func TestEquivalentExclusionsAreEqualAfterEncoding(t *testing.T) {
	expected, err := parseBlock("10.0.0.0/16", "", "10.0.2.0/23")
	require.NoError(t, err)
	split, err := parseBlock("10.0.0.0/16", "10.0.0.1", "10.0.3.0/24", "10.0.2.0/24", "10.0.2.7/32")
	require.NoError(t, err)
	var decoded Block
	require.NoError(t, codec.Decode(codec.Encode(split), &decoded))
	require.True(t, expected.Equal(decoded))
	require.Equal(t, []bool{false, true, true, false},
		[]bool{decoded.IsReserved(511), decoded.IsReserved(512), decoded.IsReserved(1023), decoded.IsReserved(1024)})
}

func TestInvalidConfigurationsAreRejected(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"not an IPv4 prefix":      {"fd00::/64", ""},
		"network is 10.32.0.0/12": {"10.33.0.0/12", ""},
		"prefix length":           {"10.0.0.0/31", ""},
		"not a host address":      {"10.0.0.0/24", "10.0.0.255"},
		"not inside cidr":         {"10.0.0.0/24", "", "10.0.0.0/23"},
		"network is 10.0.0.8/30":  {"10.0.0.0/24", "", "10.0.0.9/30"},
		"no usable address":       {"10.0.0.0/24", "", "10.0.0.0/24"},
	} {
		_, err := parseBlock(arguments[0], arguments[1], arguments[2:]...)
		require.ErrorContains(t, err, expected)
	}
}
