package plugin

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fastjson"

	"ringlet/internal/platform/netns/netnstest"
)

var dualStack = []assignment{{Prefix: netip.MustParsePrefix("10.32.0.9/12")}, {Prefix: netip.MustParsePrefix("2001:db8::9/64")}}

func newVethDriver(config string, environment map[string]string) vethDriver {
	return vethDriver{&invocation{config: fastjson.MustParse(config), getenv: func(name string) string { return environment[name] }}}
}

func TestVethValidatesItsSettingsAtTheirBoundaries(t *testing.T) {
	for fields, isValid := range map[string]bool{
		`"mtu": 0`: true, `"mtu": 67`: false, `"mtu": 68`: true, `"mtu": 65535`: true, `"mtu": 65536`: false, `"mtu": -1`: false,
		`"ipam": {}, "ipMasq": false`:                           true,
		`"routes": [{"dst": "0.0.0.0/0", "gw": "169.254.1.1"}]`: true,
		`"routes": [{"dst": "::/0", "gw": "fe80::1"}]`:          true,
		`"routes": [{"dst": "0.0.0.0/0", "scope": 253}]`:        false,
		`"routes": [{"dst": "0.0.0.0/0", "table": 4294967295}]`: true,
		`"routes": [{"dst": "0.0.0.0/0", "table": 4294967296}]`: false,
	} {
		driver := newVethDriver("{"+fields+"}", nil)
		routes, err := driver.getRoutes()
		if err == nil {
			_, err = driver.validateNetwork(&addRequest{routes: routes})
		}
		require.Equal(t, isValid, err == nil, "%s: %v", fields, err)
	}
}

func TestConfiguredRoutesOfTheSameFamilyReplaceTheDefaultRoute(t *testing.T) {
	for config, expected := range map[string]string{
		`{}`: "[0.0.0.0/0 10.32.0.0/12]", `{"routes": []}`: "[10.32.0.0/12]",
		`{"routes": [{"dst": "::/0"}, {"dst": "192.0.2.0/24"}]}`: "[192.0.2.0/24 10.32.0.0/12]",
	} {
		driver := newVethDriver(config, nil)
		configured, err := driver.getRoutes()
		require.NoError(t, err)
		var destinations []netip.Prefix
		for _, added := range driver.appendRoutes(nil, configured, dualStack[0]) {
			destinations = append(destinations, added.Destination)
		}
		require.Equal(t, expected, fmt.Sprint(destinations))
	}
}

func TestConfiguredDNSOverridesThatOfThePreviousResult(t *testing.T) {
	for own, expected := range map[string]string{`{}`: "previous", `{"dns": {"domain": "own"}}`: "own"} {
		driver, result := newVethDriver(`{"prevResult": {"dns": {"domain": "previous"}}}`, nil), fastjson.MustParse("{}")
		require.NoError(t, newVethDriver(own, nil).setDNS(result))
		require.NoError(t, driver.copyPreviousResult(result))
		require.Equal(t, expected, string(result.GetStringBytes("dns", "domain")))
	}
}

func TestStaticIPv6AddressRequiresIPv6UnlessTheFamiliesOmitIt(t *testing.T) {
	var request addRequest
	request.static[ipv6Index] = dualStack[ipv6Index].Addr()
	canUseIPv6 := func() bool { return false }
	_, err := request.selectFamilies(dualStack, canUseIPv6)
	require.ErrorContains(t, err, "requires IPv6")
	request.families = []int{0}
	selected, err := request.selectFamilies(dualStack, canUseIPv6)
	require.NoError(t, err)
	require.Equal(t, dualStack[:1], selected)
}

func TestCheckSelectsOnlyAddressesOfTheContainersInterface(t *testing.T) {
	result := fastjson.MustParse(`{"interfaces": [{"name": "eth0", "sandbox": "/a"}, {"name": "eth0"}, {"name": "net1", "sandbox": "/a"}]}`)
	for address, expected := range map[string]bool{`{"interface": 0}`: true, `{"interface": 1}`: false, `{"interface": 2}`: false, `{"interface": 3}`: false, `{}`: false} {
		require.Equal(t, expected, isOnInterface(result, fastjson.MustParse(address), "eth0"), address)
	}
}

func TestFailedAddKeepsOnlyAnAddressThatTheInterfaceMayHave(t *testing.T) {
	netnstest.IsolateThread(t)
	container := netnstest.Create(t, t.TempDir(), "container")
	driver := newVethDriver("{}", map[string]string{"CNI_NETNS": container.Path, "CNI_IFNAME": "eth0"})
	listVerdicts := func() (verdicts []bool) {
		for _, granted := range [][]assignment{nil, dualStack[:1], dualStack} {
			verdicts = append(verdicts, driver.mayUseAddress(&addRequest{granted: granted}))
		}
		return verdicts
	}
	require.Equal(t, []bool{false, false, false}, listVerdicts(), "no interface")
	container.AddInterface("2001:db8::9")
	require.Equal(t, []bool{true, false, true}, listVerdicts(), "only IPv6")
	container.Unmount()
	require.Equal(t, []bool{true, true, true}, listVerdicts(), "the namespace is not visible")
}
