package containers

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

func TestBroadcastAddressOfAnImportedContainerStaysUnused(t *testing.T) {
	runIsolated(t, nil, func() {
		host, imported := startSingleHost(t, fleetBlock), netnstest.Create(t, "/run", "imported")
		host.runRinglet("allocate", "imported", "--address", "10.32.1.5")
		imported.AddInterface("10.32.1.5/24")
		host.runRinglet("check")
		require.Contains(t, host.failRinglet("allocate", "next", "--address", "10.32.1.255"), "in use")
		imported.DeleteInterface()
		waitForSuccess(t, host.formatCommand("allocate", "next", "--address", "10.32.1.255")...)
	})
}

func TestRoutesOfEveryTypeOverlapANewBlock(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		for route, command := range map[string]string{
			"local 10.48.0.0/24 dev lo": "block add 10.48.0.0/24", "blackhole 10.49.0.0/24": "block add 10.49.0.0/24", "blackhole fc00::/7": "block enable-ipv6 " + ipv6Prefix,
		} {
			runCommand(t, strings.Fields("ip route add "+route)...)
			require.Contains(t, host.failRinglet(strings.Fields(command)...), "the route to "+strings.Fields(route)[1])
		}
	})
}

func TestEmptyScanSettingSelectsTheDefault(t *testing.T) {
	runIsolated(t, nil, func() {
		require.Empty(t, startSingleHost(t, fleetBlock, "--scan", "").getOverview().Kernel.Restriction)
	})
}
