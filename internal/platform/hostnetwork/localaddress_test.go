package hostnetwork

import (
	"net/netip"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

func TestAddressIsLostAlthoughItCanBeBound(t *testing.T) {
	netnstest.IsolateThread(t)
	output, err := exec.Command("sh", "-ec", "echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind; ip link set lo up; ip address add 192.0.2.1/32 dev lo").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.False(t, HasLostAddress(netip.MustParseAddr("192.0.2.1")))
	require.True(t, HasLostAddress(netip.MustParseAddr("192.0.2.2")))
}
