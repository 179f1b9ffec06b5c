package cluster_test

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// With another endpoint, the daemon would reopen its state, and refuse starts, when DNS returns.
func TestRestartWithoutDNSKeepsTheAdvertisedAddress(t *testing.T) {
	t.Parallel()
	requireNamespace(t)
	runScript(t, "ip link add named type veth peer name named-peer; ip link set named up; ip link set named-peer up; ip address add 198.18.7.1/24 dev named")
	t.Cleanup(func() { runScript(t, "ip link delete named") })
	var records atomic.Pointer[[]netip.Addr]
	records.Store(&[]netip.Addr{netip.MustParseAddr("198.18.7.200")})
	f := newFixtureWithNameservers(t, "127.253.0.9").foundCluster()
	serveDNS(t, "127.253.0.9", 0, &records)
	host := f.addHost("a4")
	host.Flags["listen"], host.Flags["advertise"], host.Flags["join"] = "0.0.0.0:6797", "", fmt.Sprint("seeds.test.:6790,", host.Flags["join"])
	f.waitForOutput(f.startServing(host), "198.18.7.1:6797", "members", "--json")
	records.Store(&[]netip.Addr{})
	output, err := f.startServing(host).RunCommand(f.newContext(), "status", "--json")
	require.NoError(t, err)
	require.Contains(t, output, `"endpoint":"198.18.7.1:6797"`)
}
