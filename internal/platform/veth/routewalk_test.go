package veth

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
	"ringlet/internal/testing/prerequisite"
)

func supportsImmediateActivation(t *testing.T) bool {
	var system unix.Utsname
	require.NoError(t, unix.Uname(&system))
	var major, minor int
	_, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor)
	require.NoError(t, err)
	return major > 6 || (major == 6 && minor >= 8)
}

// isHostEndReady returns the flag IF_READY, which the kernel sets in the step that also walks the IPv6 routes.
func (f fixture) isHostEndReady() (isReady bool) {
	const readyFlag = 1 << 31
	query := newActivationRequest(f.hostEnd.index)
	query.Visit = func(reply []byte) {
		ipv6 := rtnetlink.Attributes(reply[unix.SizeofIfInfomsg:]).Find(unix.IFLA_AF_SPEC).Find(unix.AF_INET6)
		isReady = ipv6.FindUint32(unix.IFLA_INET6_FLAGS)&readyFlag != 0
	}
	require.NoError(f.t, f.host.Send(query))
	return isReady
}

func TestPairBesideManyIPv6RoutesCarriesPacketsWithoutAWalkOfThem(t *testing.T) {
	prerequisite.RequirePrograms(t, "busybox")
	f := newFixture(t)
	f.runOnHost(`ip link set lo up; ip address add 192.0.2.1/32 dev lo; ip address add 2001:db8::1/128 dev lo
		echo 1 >ipv6/conf/all/forwarding`)
	attachPair := func() (hasWalked bool) {
		f.attachPair(testAddresses, Route{Destination: netip.MustParsePrefix("0.0.0.0/0")}, Route{Destination: netip.MustParsePrefix("::/0")})
		defer f.detachPair()
		require.NoError(t, f.Check(testAddresses, nil))
		f.runOnHost("busybox ping -c 1 -W 5 -s 1400 198.51.100.9; busybox ping -c 1 -W 5 -s 1400 2001:db8::9")
		require.Contains(t, f.runOnHost("ip link show $1"), "UP,LOWER_UP> mtu 1500 qdisc noqueue state UP")
		require.NotContains(t, f.runOnHost("ip address show $1"), "inet")
		require.NotContains(t, f.runOnHost("ip -6 route show dev $1"), "linkdown")
		return f.isHostEndReady()
	}
	require.True(t, attachPair(), "a walk of few routes is faster than its avoidance")

	f.runOnHost(`seq 2500 | sed 's|.*|route add blackhole 2001:db8:1:&::/64|' | ip -batch -`)
	hasWalked := attachPair()
	require.False(t, hasWalked && supportsImmediateActivation(t))

	f.runOnHost("echo 2 >ipv6/conf/default/accept_ra")
	require.True(t, attachPair(), "the interface would accept the container's router advertisements for a moment")
}
