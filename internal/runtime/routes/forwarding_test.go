package routes

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/firewall"
	"ringlet/internal/platform/netwatch"
	"ringlet/internal/testing/knownbug"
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
