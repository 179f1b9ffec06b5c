package hostnetwork

import (
	"net/netip"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"ringlet/internal/platform/netns/netnstest"
)

func TestNetworkHasTheRoutesOfOtherProgramsInEveryTable(t *testing.T) {
	netnstest.IsolateThread(t)
	output, err := exec.Command("sh", "-ec", `ip link set lo up; ip address add 2001:db8::1 dev lo
		ip route add 10.32.1.0/24 dev lo table 9; ip route add 10.32.2.0/24 dev lo proto 82
		ip route add blackhole 10.32.3.0/24; ip route add 10.64.0.0/24 dev lo`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	network := ReadNetwork(netip.MustParsePrefix("10.32.0.0/12").Overlaps)
	require.NoError(t, network.Err)
	require.Equal(t, []netip.Prefix{netip.MustParsePrefix("10.32.1.0/24"), netip.MustParsePrefix("10.32.3.0/24")}, network.Routes)
	require.Len(t, network.Interfaces, 1)
	require.Equal(t, "lo", network.Interfaces[0].Name)
}

func TestOnlyAnInterruptedDumpIsRepeated(t *testing.T) {
	for failure, expectedCount := range map[error]int{netlink.ErrDumpInterrupted: 3, os.ErrPermission: 1} {
		count := 0
		err := repeatDump(func() error {
			count++
			return failure
		})
		require.Equal(t, expectedCount, count)
		require.Equal(t, expectedCount == 1, err != nil)
	}
}
