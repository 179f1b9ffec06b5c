package veth

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

// attachInterface adds a pair whose address is 10.blockIndex.0.9, with a default route and one to its block.
func (f fixture) attachInterface(name string, blockIndex byte) fixture {
	return f.attachInterfaceAt(name, netip.AddrFrom4([4]byte{10, blockIndex, 0, 9}))
}

func (f fixture) attachInterfaceAt(name string, address netip.Addr) fixture {
	pair, err := Open(name, f.container.Path, name)
	require.NoError(f.t, err)
	f.t.Cleanup(pair.Close)
	f.Pair = pair
	f.attachPair([]netip.Addr{address},
		Route{Destination: netip.MustParsePrefix("0.0.0.0/0"), IsOptional: true},
		Route{Destination: netip.PrefixFrom(address, 16).Masked(), IsOptional: true})
	return f
}

func (f fixture) checkRoute(query, expectedInterface string) error {
	if route := f.runInContainer("ip route get " + query); !strings.Contains(route, "dev "+expectedInterface) {
		return fmt.Errorf("the route does not use %s: %s", expectedInterface, route)
	}
	return nil
}

func TestFirstInterfaceRepliesToTheBlockOfTheSecond(t *testing.T) {
	f := newFixture(t)
	f.attachInterface("eth0", 1)
	f.attachInterface("eth1", 2)
	require.NoError(t, f.checkRoute("10.2.0.1 from 10.1.0.9", "eth0"))
}

func TestFirstInterfaceRepliesToTheBlockOfAFallbackRoute(t *testing.T) {
	f := newFixture(t)
	f.attachInterface("eth0", 1)
	second := f.attachInterface("eth1", 2)
	f.attachInterfaceAt("eth2", netip.MustParseAddr("10.2.0.10"))
	second.detachPair()
	require.NoError(t, f.checkRoute("10.2.0.1 from 10.1.0.9", "eth0"))
}

func TestFirstInterfaceRepliesToAnInnerNetwork(t *testing.T) {
	f := newFixture(t)
	f.attachInterface("eth0", 1)
	f.attachInterface("eth1", 2)
	f.runInContainer("ip link add docker0 up type veth peer name inner")
	f.runInContainer("ip address add 172.17.0.1/16 dev docker0")
	require.NoError(t, f.checkRoute("172.17.0.2 from 10.1.0.9", "docker0"))
}

// N639: a reload adds the only pair again, after the container has created its inner networks.
func TestInterfaceWithTheDefaultRouteRepliesToAnEarlierInnerNetwork(t *testing.T) {
	f := newFixture(t)
	for _, command := range []string{
		"ip link add docker0 up type bridge", "ip address add 172.17.0.1/16 dev docker0",
		"ip tuntap add vpn0 mode tun", "ip link set vpn0 up", "ip route add 100.64.0.0/10 dev vpn0",
		"ip link add net1 up type veth peer name outer", "ip address add 192.168.0.2/24 dev net1",
	} {
		f.runInContainer(command)
	}
	f.attachInterface("eth0", 1)
	require.NoError(t, f.checkRoute("172.17.0.2 from 10.1.0.9", "docker0"))
	require.NoError(t, f.checkRoute("100.64.0.2 from 10.1.0.9", "vpn0"))
	require.NoError(t, f.checkRoute("192.168.0.3 from 10.1.0.9", "eth0"))
}

func TestLaterInterfaceLeavesAnInheritedDefaultRoute(t *testing.T) {
	f := newFixture(t)
	first := f.attachInterface("eth0", 1)
	f.attachInterface("eth1", 1)
	first.detachPair()
	f.attachInterface("eth2", 1)
	require.NoError(t, f.checkRoute("198.51.100.1", "eth1"))
}

func TestInterfaceWithTheDefaultRouteRepliesToAnEarlierInnerNetworkBehindAVeth(t *testing.T) {
	f := newFixture(t)
	f.runInContainer("ip link add inner0 up type veth peer name inner1")
	f.runInContainer("ip address add 172.17.0.1/16 dev inner0")
	f.attachInterface("eth0", 1)
	require.NoError(t, f.checkRoute("172.17.0.2", "inner0"))
	knownbug.ExpectFailure(t, "N639", f.checkRoute("172.17.0.2 from 10.1.0.9", "inner0"), "dev eth0")
}

func TestFirstInterfaceRepliesToAnInnerNetworkWithinTheBlockOfTheSecond(t *testing.T) {
	f := newFixture(t)
	f.attachInterface("eth0", 1)
	f.attachInterface("eth1", 2)
	f.runInContainer("ip link add docker0 up type veth peer name inner")
	f.runInContainer("ip address add 10.2.200.1/24 dev docker0")
	require.NoError(t, f.checkRoute("10.2.200.2", "docker0"))
	knownbug.ExpectFailure(t, "N617", f.checkRoute("10.2.200.2 from 10.1.0.9", "docker0"), "dev eth0")
}
