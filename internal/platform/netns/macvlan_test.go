package netns

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

// joinGroup joins group on the interface name, as any user can.
func joinGroup(t *testing.T, name string, group [4]byte) {
	parent, err := net.InterfaceByName(name)
	require.NoError(t, err)
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(socket) })
	require.NoError(t, unix.SetsockoptIPMreqn(socket, unix.IPPROTO_IP, unix.IP_ADD_MEMBERSHIP, &unix.IPMreqn{Multiaddr: group, Ifindex: int32(parent.Index)}))
}

func TestMacvlanWithoutAFilterEntryIsHiddenUntilASearchFindsItsNamespace(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, `ip link add tunnel up type vxlan id 1 dstport 4789; ip link add own link tunnel up promisc on type macvlan
			for name in card seen sniffed port; do ip link add $name up type veth; done; ip link set sniffed promisc on
			ip link add br0 up type bridge; ip link set port master br0
			ip netns add seen; ip link add eth0 link tunnel netns seen type macvlan; ip -n seen link set eth0 up
			ip link add eth1 link seen netns seen type macvlan mode passthru; ip -n seen link set eth1 up`)
		joinGroup(t, "tunnel", [4]byte{225, 128, 0, 1})
		joinGroup(t, "card", [4]byte{225, 0, 0, 2})
		for _, parent := range []string{"tunnel type macvlan", "card type macvlan mode passthru", "br0 type macvlan mode passthru"} {
			require.NoError(t, scanner.ReadNamespaces(Request{}).Err)
			require.False(t, scanner.HasHiddenMacvlan(), parent)
			runScript(t, `ip netns add pod; ip link add eth0 netns pod link `+parent+`; ip -n pod link set eth0 up
				exec 3</run/netns/pod; sleep 600 >/dev/null 2>&1 &`)
			runScript(t, "ip netns delete pod")
			require.NoError(t, scanner.ReadNamespaces(Request{}).Err)
			require.True(t, scanner.HasHiddenMacvlan(), parent)
			require.NoError(t, scanner.TrackHeldNamespaces())
			require.False(t, scanner.HasHiddenMacvlan(), parent)
		}
	})
}
