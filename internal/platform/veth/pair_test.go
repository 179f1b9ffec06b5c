package veth

import (
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns"
	"ringlet/internal/platform/netns/netnstest"
)

var testAddresses = []netip.Addr{netip.MustParseAddr("198.51.100.9"), netip.MustParseAddr("2001:db8::9")}

// fixture is a Pair, not yet created, between the test's own namespace and container.
type fixture struct {
	*Pair
	t         *testing.T
	container netnstest.Namespace
}

func newFixture(t *testing.T) fixture {
	netnstest.IsolateThread(t)
	container := netnstest.Create(t, t.TempDir(), "container")
	pair, err := Open("web", container.Path, "eth0")
	require.NoError(t, err)
	t.Cleanup(pair.Close)
	return fixture{pair, t, container}
}

// runOnHost runs script in /proc/sys/net, with the name of the host's end as $1.
func (f fixture) runOnHost(script string) string {
	output, err := exec.Command("sh", "-ec", "cd /proc/sys/net; "+script, "sh", f.HostName).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	return strings.Join(strings.Fields(string(output)), " ")
}

func (f fixture) runInContainer(script string) string { return f.container.Run("sh", "-ec", script) }

func (f fixture) attachPair(addresses []netip.Addr, routes ...Route) {
	require.NoError(f.t, f.Create(0))
	require.NoError(f.t, f.Configure(addresses, routes))
}

func (f fixture) detachPair() bool {
	hasExisted, err := f.Detach(nil)
	require.NoError(f.t, err)
	require.False(f.t, f.IsCreated())
	return hasExisted
}

func TestOnlyAPreferredDefaultRouteNeedsNoSourceRule(t *testing.T) {
	f, everything := newFixture(t), netip.MustParsePrefix("0.0.0.0/0")
	for route, needsRule := range map[Route]bool{
		{Destination: everything}:                               false,
		{Destination: everything, Priority: 5}:                  true,
		{Destination: everything, Table: 5}:                     true,
		{Destination: netip.MustParsePrefix("198.51.100.0/24")}: true,
		{Destination: netip.MustParsePrefix("::/0")}:            true,
	} {
		f.attachPair(testAddresses, route)
		require.Equal(t, needsRule, strings.Contains(f.runInContainer("ip rule"), "from 198.51.100.9"), route)
		require.True(t, f.detachPair())
		require.NotRegexp(t, `198\.51\.100\.9|2001:db8::9`, f.runInContainer("ip rule; ip -6 rule"))
		require.False(t, f.detachPair())
	}
}

func TestRoutesHaveTheirAttributesAndOnlyADuplicateIsSkipped(t *testing.T) {
	f := newFixture(t)
	routes := []Route{
		{Destination: netip.MustParsePrefix("10.1.0.7/16"), MTU: 1300, Priority: 7},
		{Destination: netip.MustParsePrefix("10.2.0.0/16"), AdvertisedMSS: 1200, Table: 9},
	}
	f.attachPair(testAddresses[:1], routes...)
	listing := f.runInContainer("ip route show table all")
	require.Regexp(t, `10.1.0.0/16 via 169.254.1.1 .*metric 7 .*mtu 1300`, listing)
	require.Regexp(t, `10.2.0.0/16 via 169.254.1.1 .*table 9 .*advmss 1200`, listing)

	optional := Route{Destination: routes[0].Destination, IsOptional: true}
	require.ErrorIs(t, optional.newRequest(1).HandleError(unix.ENETDOWN), unix.ENETDOWN)
	require.NoError(t, optional.newRequest(1).HandleError(unix.EEXIST))
	require.True(t, optional.IsSkipped)
	require.ErrorIs(t, routes[0].newRequest(1).HandleError(unix.EEXIST), unix.EEXIST)
}

func TestDefaultMTUIsThatOfTheDefaultRoute(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		script   string
		expected uint32
	}{
		{"ip link set lo up; ip link add uplink up mtu 1400 type veth peer name switch; ip link set switch up", 1500},
		{"ip -6 route add default dev uplink", 1400},
		{"ip route add default dev uplink mtu 1300", 1300},
		{"ip route replace default dev lo", 65535},
	} {
		f.runOnHost(step.script)
		require.Equal(t, step.expected, f.findUplinkMTU(), step.script)
	}
}

func TestHostEndForwardsAndAcceptsNoRouterAdvertisement(t *testing.T) {
	f := newFixture(t)
	for _, forwarding := range []string{"0", "1"} {
		reset := "echo 0 >ipv4/ip_forward; echo 2 >ipv6/conf/default/accept_ra; echo " + forwarding + " >ipv6/conf/all/forwarding"
		f.runOnHost(reset)
		f.attachPair(testAddresses[:1])
		require.Equal(t, "1 1 1 "+forwarding, f.runOnHost("cat ipv4/ip_forward ipv4/conf/$1/forwarding ipv6/conf/$1/disable_ipv6 ipv6/conf/all/forwarding"))
		f.detachPair()

		f.runOnHost("echo 0 >ipv4/conf/default/forwarding")
		f.attachPair(testAddresses)
		require.Equal(t, "1 1 0 0", f.runOnHost("cat ipv4/conf/$1/forwarding; cd ipv6/conf/$1; cat forwarding disable_ipv6 accept_ra"))
		require.NotContains(t, f.runOnHost("ip address")+f.runInContainer("ip address"), "fe80")
		f.detachPair()
	}
}

func TestIPv6ForwardingKeepsRouterAdvertisementsOnlyOnUplinks(t *testing.T) {
	f := newFixture(t)
	f.runOnHost(`cd ipv6/conf; echo 0 >all/forwarding; echo 1 >default/accept_ra; echo 1 >all/accept_ra
		ip link add uplink type veth peer name vethother; ip link add static type veth peer name routing
		echo 0 >static/accept_ra; echo 1 >routing/forwarding`)
	f.attachPair(testAddresses)
	require.Equal(t, "2 1 0 0 1 1", f.runOnHost("for name in uplink vethother static routing default all; do cat ipv6/conf/$name/accept_ra; done"))
}

func TestUplinkWithTheNameOfAContainerKeepsRouterAdvertisements(t *testing.T) {
	f := newFixture(t)
	f.runOnHost(`cd ipv6/conf; echo 0 >all/forwarding; echo 1 >default/accept_ra
		ip link add lxc-br0 up type veth peer name lxc1; ip link set lxc1 up
		ip route add default dev lxc-br0 metric 900; ip route add 10.32.9.9 dev lxc1`)
	f.attachPair(testAddresses)
	require.Equal(t, "2 1", f.runOnHost("cat ipv6/conf/lxc-br0/accept_ra ipv6/conf/lxc1/accept_ra"))
}

func TestHostSourceIsADeprecatedLoopbackAddress(t *testing.T) {
	f := newFixture(t)
	f.runOnHost("ip link set lo up")
	for range 2 {
		require.NoError(t, f.EnsureHostSource(testAddresses[1]))
		require.Regexp(t, "2001:db8::9/128 [a-z ]*deprecated[a-z ]* valid_lft forever", f.runOnHost("ip address show lo"))
		require.Regexp(t, "local 2001:db8::9 .*expires", f.runOnHost("ip -6 route show table local"), "a busy kernel adds its own local route late")
	}
}

func TestCheckComparesEachPartOfARouteAndOfTheGateway(t *testing.T) {
	f := newFixture(t)
	f.attachPair(testAddresses[:1], Route{Destination: netip.MustParsePrefix("10.1.0.0/16"), Table: 9})
	for destination, isPresent := range map[string]bool{"10.1.0.0/16": true, "10.2.0.0/16": false, "10.1.0.0/17": false, "::/0": false} {
		require.Equal(t, isPresent, f.Check(testAddresses[:1], []netip.Prefix{netip.MustParsePrefix(destination)}) == nil, destination)
	}
	f.runInContainer("mac=" + f.HostMAC.String() + `; ip neighbor replace 169.254.1.1 dev eth0 lladdr 02:00:00:00:00:01
		ip neighbor add 169.254.1.2 dev eth0 lladdr $mac; ip link add other type veth; ip neighbor add 169.254.1.1 dev other lladdr $mac`)
	require.ErrorContains(t, f.Check(testAddresses[:1], nil), "neighbor entry")
}

func TestInterfaceOfAnotherTypeIsListedButNeverDeleted(t *testing.T) {
	f := newFixture(t)
	f.runInContainer(`ip link add eth0 up type bridge; ip address add 198.51.100.9 dev eth0
		ip address add 169.254.0.9 dev eth0 scope link; ip address add 198.51.100.10 dev lo`)
	require.ErrorIs(t, f.Create(0), unix.EEXIST)
	require.False(t, f.detachPair())
	require.NoError(t, f.DeleteForeignInterface())
	require.ErrorContains(t, f.Check(nil, nil), "not a veth")
	addresses, err := f.ListAddresses()
	require.NoError(t, err)
	require.Equal(t, testAddresses[:1], addresses)
}

func TestPairWithoutAVisibleNamespaceHasUnknownAddresses(t *testing.T) {
	_, err := new(Pair).ListAddresses()
	require.ErrorIs(t, err, netns.ErrNotVisible)
}

func TestIPv6NeedsBothEnds(t *testing.T) {
	f := newFixture(t)
	for _, disabled := range [][2]string{{"0", "0"}, {"1", "0"}, {"0", "1"}} {
		f.runOnHost("echo " + disabled[0] + " >ipv6/conf/all/disable_ipv6")
		f.runInContainer("echo " + disabled[1] + " >/proc/sys/net/ipv6/conf/all/disable_ipv6")
		require.NoError(t, f.Create(0))
		require.Equal(t, disabled == [2]string{"0", "0"}, f.CanUseIPv6(), disabled)
		f.detachPair()
	}
	require.NoError(t, f.Create(1279))
	require.False(t, f.CanUseIPv6())
}

func TestSkippedDefaultRouteNeedsASourceRule(t *testing.T) {
	f := newFixture(t)
	f.runInContainer("ip link set lo up; ip route add default dev lo")
	f.attachPair(testAddresses[:1], Route{Destination: netip.MustParsePrefix("0.0.0.0/0"), IsOptional: true})
	require.Contains(t, f.runInContainer("ip rule"), "from 198.51.100.9")
}

// A write to "all" replaces disable_ipv6 and forwarding of every interface.
func TestHostEndIgnoresRouterAdvertisementsWhateverItsOtherSettings(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		settings  string
		addresses []netip.Addr
	}{
		{"echo 0 >all/forwarding", testAddresses[:1]},
		{"echo 1 >all/forwarding", testAddresses[:1]},
		{"echo 1 >all/forwarding", testAddresses},
		{"echo 1 >all/disable_ipv6", testAddresses[:1]},
	} {
		f.runOnHost("cd ipv6/conf; echo 1 >default/accept_ra; " + test.settings)
		f.attachPair(test.addresses)
		assert.Equal(t, "0", f.runOnHost("cat ipv6/conf/$1/accept_ra"), test)
		f.detachPair()
	}
}

func TestRepairMakesAnExistingPairIgnoreRouterAdvertisements(t *testing.T) {
	f := newFixture(t)
	f.attachPair(testAddresses[:1])
	f.runOnHost("echo 1 >ipv6/conf/$1/accept_ra; ip link add uplink type veth peer name switch; echo 1 >ipv6/conf/uplink/accept_ra")
	require.NoError(t, RepairAllPairs(f.host))
	require.Equal(t, "0 1", f.runOnHost("cat ipv6/conf/$1/accept_ra ipv6/conf/uplink/accept_ra"))
}

func TestPairIsDeletedAfterHundredsOfRoutesHaveFailed(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.Create(0))
	routes := slices.Repeat([]Route{{Destination: netip.MustParsePrefix("10.1.0.0/16")}}, 1000)
	require.ErrorIs(t, f.Configure(testAddresses[:1], routes), unix.EEXIST)
	require.True(t, f.detachPair())
}
