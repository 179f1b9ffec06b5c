package routetable

import (
	"net/netip"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

func TestFormerNeighborsInALargeMovedCIDRAreAnnounced(t *testing.T) {
	netnstest.IsolateThread(t)
	// Without IPv6 and multicast snooping, the bridge sends no packet of its own. Without ports, it needs no carrier.
	output, err := exec.Command("sh", "-ec", `echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6
		ip link add cni0 up type bridge mcast_snooping 0; ip address add 10.32.0.1/12 dev cni0
		for address in 10.32.0.9 10.32.1.9 10.32.1.200 10.32.2.9; do ip neighbor add $address dev cni0 lladdr 02:00:00:00:00:09; done`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	table, err := Open()
	require.NoError(t, err)
	defer table.Close()
	require.NoError(t, table.Reload())
	for _, cidr := range []string{"10.32.0.0/23", "10.32.0.0/24"} {
		prefix := netip.MustParsePrefix(cidr)
		require.NoError(t, table.Apply(Everything, []Route{{Prefix: prefix, DeviceIndex: table.FindConnectedDevice(prefix)}}))
	}
	require.EqualValues(t, 2, table.findBridge(table.installed.tree.Items()[0].DeviceIndex).Statistics.TxPackets)
}
