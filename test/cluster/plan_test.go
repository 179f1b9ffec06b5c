package cluster_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/localapi"
)

func (f *fixture) runCommand(host *cluster.Host, arguments ...string) string {
	output, err := host.RunCommand(f.newContext(), arguments...)
	require.NoError(f.t, err)
	return output
}

func TestUpgradedFullClusterGrowsDuringASplit(t *testing.T) {
	t.Parallel()
	f := startReleasedClusterAtVersion1(t, 3, 3)
	a1, b1 := f.FindHost("a1"), f.FindHost("b1")
	f.startContainers(a1, 10)
	for _, host := range f.Hosts() {
		f.upgradeHost(host)
	}
	f.waitForOutput(b1, "Site a decides", "block", "list")
	f.requireWholeBlockUsable(b1)

	f.isolateHosts("b")
	_, err := a1.RunCommand(f.newContext(), "block", "add", "10.8.0.0/24", "--gateway", "10.8.0.254", "--exclude", "10.8.0.16/28", "--skip-silent")
	require.ErrorContains(t, err, `has confirmed it: "b"`)
	require.Contains(t, f.runCommand(a1, "block", "list"), "10.8.0.254")
	f.startContainers(a1, 100)
	require.Equal(t, localapi.NoSpace, f.startContainer(b1, netip.Addr{}).Outcome)
	_, err = b1.RunCommand(f.newContext(), "block", "add", "10.8.0.0/23")
	require.ErrorContains(t, err, `site "a" decides the address plan`)

	require.NoError(t, f.Heal())
	f.waitForOutput(b1, "10.8.0.0/24", "block", "list")
	require.NoError(t, b1.Reboot(f.newContext()))
	require.NoError(t, b1.WaitUntilServing(f.newContext()))
	f.startContainers(b1, 50)
	joiner := f.startServing(f.addHost("b4"))
	f.startContainers(joiner, 256-3-16-150)
	require.Equal(t, localapi.NoSpace, f.startContainer(joiner, netip.Addr{}).Outcome)
	f.requireAllocationsKept(b1)
	f.runCommand(a1, "check")
}

func TestMapStartsARowAtEachBlock(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1)
	host := f.FindHost("a1")
	f.runCommand(host, "block", "add", "10.8.0.0/30")
	f.runCommand(host, "block", "add", "10.9.0.0/20")
	require.Regexp(t, `\n10\.8\.0\.0 +A·\n10\.9\.0\.0 +A·+\n10\.9\.2\.0 `, f.runCommand(host, "map"))
}

func TestInvalidPlanChangeIsRefused(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 2)
	host := f.FindHost("a1")
	before := f.runCommand(host, "block", "list", "--json")
	for expected, arguments := range map[string][]string{
		"overlaps the cluster's block":      {"block", "add", "10.32.0.0/16"},
		"neither a CIDR nor an address":     {"block", "add", "10.8.0.0/33"},
		"the prefix length must be from":    {"block", "add", "12.0.0.0/7"},
		"has host bits set":                 {"block", "add", "10.8.0.1/24"},
		"is not an IPv4 prefix":             {"block", "add", "fd00::/64"},
		"the loopback range":                {"block", "add", netip.PrefixFrom(host.Advertise.Addr(), 24).Masked().String()},
		"not a global or unique local IPv6": {"block", "enable-ipv6", "10.8.0.0/24"},
		"is not inside one of":              {"reserve", "10.8.0.0/24"},
	} {
		_, err := host.RunCommand(f.newContext(), arguments...)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, before, f.runCommand(host, "block", "list", "--json"))
}

func TestReserveSucceedsOnlyOnceEveryOwnerKnows(t *testing.T) {
	t.Parallel()
	const reserved = "10.32.1.192/27"
	f := startCluster(t, 3, 3)
	a1, b1, held := f.FindHost("a1"), f.FindHost("b1"), netip.MustParseAddr("10.32.1.200")
	require.Equal(t, localapi.OK, f.startContainer(b1, held).Outcome)

	f.isolateHosts("b")
	_, err := a1.RunCommand(f.newContext(), "reserve", reserved)
	require.ErrorContains(t, err, "have not confirmed it")
	require.NoError(t, f.Heal())
	f.waitForOutput(a1, f.holders[held].id, "reserve", reserved)
	require.Contains(t, f.runCommand(b1, "reservations"), reserved)

	f.releaseContainers(b1)
	f.startContainers(b1, usableAddressCount-32)
	require.Equal(t, localapi.NoSpace, f.startContainer(b1, netip.Addr{}).Outcome)
	for address := range f.holders {
		require.False(t, netip.MustParsePrefix(reserved).Contains(address), address)
	}
	f.runCommand(b1, "unreserve", reserved)
	f.waitForOutput(a1, "free", "lookup", held.String())
	f.requireWholeBlockUsable(a1)
}

func TestReserveFailsOnAHostThatMissedTheUnreserve(t *testing.T) {
	t.Parallel()
	const reserved = "10.32.1.192/27"
	f := startCluster(t, 3, 3)
	a1, b1 := f.FindHost("a1"), f.FindHost("b1")
	f.runCommand(b1, "reserve", reserved)
	f.isolateHosts("b")
	_, err := a1.RunCommand(f.newContext(), "unreserve", reserved)
	require.ErrorContains(t, err, "--skip-silent")
	_, err = a1.RunCommand(f.newContext(), "unreserve", reserved, "--skip-silent")
	require.ErrorContains(t, err, `has confirmed it: "b"`)
	_, err = b1.RunCommand(f.newContext(), "reserve", reserved)
	require.ErrorContains(t, err, `has confirmed it: "a"`)
}

func TestFleetGrowsUnderLoad(t *testing.T) {
	t.Parallel()
	report := requireCleanReport(t, newCommand(t, t.TempDir(), `ringlet-testbed bench growth --json --network proxy --work-dir work
		--hosts 12 --start-host-share 0.5 --starts-per-minute 300000 --warm-up-per-second 60000 --rest-time 1s --duration 16s --growth-time 3s
		--departures-per-hour 0 --kills 3`))
	require.Equal(t, 3, report.OpCounts["command"])
}

func TestStaticReservationIsListedAsAllocatedOnRequest(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1)
	host := f.FindHost("a1")
	prefix := f.startContainer(host, netip.Addr{}).Address.String() + "/32"
	f.releaseContainers(host)
	f.waitForOutput(host, "", "reserve", prefix, "--static")
	require.Regexp(t, prefix+` +on request`, f.runCommand(host, "reservations"))
}
