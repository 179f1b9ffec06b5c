package netns

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMacvlanIsHiddenUntilASearchFindsItsNamespace(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, `ip link add uplink type veth; ip link set uplink up; ip link add own link uplink up type macvlan
			ip link add br0 up type bridge; ip link add port up master br0 type veth; bridge fdb add 02:00:00:00:00:01 dev port master static
			ip link add tunnel up type vxlan id 1 dstport 4789; bridge fdb add 02:00:00:00:00:02 dev tunnel dst 192.0.2.1
			ip netns add seen; ip link add eth0 link uplink netns seen type macvlan; ip -n seen link set eth0 up`)
		require.NoError(t, scanner.ReadNamespaces(Request{}).Err)
		require.False(t, scanner.HasHiddenMacvlan())

		runScript(t, `ip netns add pod; ip link add eth0 link uplink netns pod type macvlan; ip -n pod link set eth0 up
			exec 3</run/netns/pod; sleep 600 >/dev/null 2>&1 &`)
		runScript(t, "ip netns delete pod")
		require.NoError(t, scanner.ReadNamespaces(Request{}).Err)
		require.True(t, scanner.HasHiddenMacvlan())
		require.NoError(t, scanner.TrackHeldNamespaces())
		require.False(t, scanner.HasHiddenMacvlan())
	})
}
