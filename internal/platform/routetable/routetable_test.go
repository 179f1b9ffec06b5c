package routetable

import (
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/prerequisite"
)

func TestEveryKindOfRouteSurvivesAReloadAndFailuresOfOthers(t *testing.T) {
	prerequisite.RequireRoot(t)
	runtime.LockOSThread() // The thread, and so its namespace, ends with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	require.NoError(t, exec.Command("sh", "-ec", `ip link set lo up; ip link add uplink up type veth peer name switch; ip link set switch up
		ip address add 192.0.2.1/24 dev uplink; ip address add 2001:db8::1/64 dev uplink nodad; ip route add default via 192.0.2.254`).Run())
	table, err := Open()
	require.NoError(t, err)
	defer table.Close()
	prefix, address := netip.MustParsePrefix, netip.MustParseAddr
	uplink := table.FindPath(address("192.0.2.2")).DeviceIndex
	require.Equal(t, Path{DeviceIndex: uplink, OutputIndex: uplink, Source: address("2001:db8::1")}, table.FindPath(address("2001:db8::2")))
	require.Equal(t, Path{IsLocal: true}, table.FindPath(address("192.0.2.1")))
	require.Equal(t, Path{OutputIndex: uplink, Source: address("192.0.2.1")}, table.FindPath(address("198.51.100.1")))
	require.Zero(t, table.FindPath(address("3fff::1")))
	tunnel, err := table.EnsureTunnel(Tunnel{Port: 6790, MTU: 1450})
	require.NoError(t, err)

	valid := []Route{
		{Prefix: prefix("10.32.0.0/24")},
		{Prefix: prefix("10.32.0.0/24"), IsExported: true},
		{Prefix: prefix("10.32.1.0/24"), DeviceIndex: uplink},
		{Prefix: prefix("10.32.2.0/24"), DeviceIndex: uplink, Gateway: address("192.0.2.2")},
		{Prefix: prefix("10.32.4.0/24"), DeviceIndex: uplink, Gateway: address("2001:db8::2")},
		{Prefix: prefix("fd00::/120")},
		{Prefix: prefix("fd00::100/120"), DeviceIndex: uplink, Gateway: DeriveNextHop(address("192.0.2.2"))},
		{Prefix: prefix("fd00::200/120"), DeviceIndex: uplink, Gateway: address("2001:db8::2")},
		table.Encapsulate(Route{Prefix: prefix("10.32.5.0/24"), DeviceIndex: tunnel, Gateway: address("198.51.100.1")}, address("192.0.2.1")),
		table.Encapsulate(Route{Prefix: prefix("10.32.6.0/24"), DeviceIndex: tunnel, Gateway: address("3fff::1")}, address("192.0.2.1")),
		table.Encapsulate(Route{Prefix: prefix("fd00::300/120"), DeviceIndex: tunnel, Gateway: address("198.51.100.1")}, netip.Addr{}),
		table.Encapsulate(Route{Prefix: prefix("fd00::400/120"), DeviceIndex: tunnel, Gateway: address("3fff::1")}, address("2001:db8::1")),
	}
	desired := slices.Clone(valid)
	for octet := range 256 {
		desired = append(desired, Route{Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 32, 3, byte(octet)}), 32), DeviceIndex: uplink, Gateway: address("198.51.100.1")})
	}
	require.ErrorContains(t, table.Apply(Everything, desired), "add the route to 10.32.3.0/32")
	require.ElementsMatch(t, valid, table.installed.tree.Items())
	require.NoError(t, table.Reload())
	require.ElementsMatch(t, valid, table.installed.tree.Items())

	require.Equal(t, len(valid)-1, table.CountRoutes())
	reloaded := table.Encapsulate(Route{Prefix: prefix("10.32.5.0/24"), DeviceIndex: tunnel, Gateway: address("198.51.100.1")}, address("192.0.2.1"))
	require.Contains(t, valid, reloaded, "the nexthop object is reused")

	require.NoError(t, table.Apply(Everything, nil))
	require.NoError(t, table.RemoveUnusedNextHops())
	require.NoError(t, table.Reload())
	require.Empty(t, table.installed.tree.Items())
	require.Empty(t, table.nextHops.destinationByID)
}
