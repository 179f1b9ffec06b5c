package cluster_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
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
	f.waitUntil(func(t *assert.CollectT) {
		require.FileExists(t, filepath.Join(host.DataDirectory, "advertised-address"))
	})
	records.Store(&[]netip.Addr{})
	output, err := f.startServing(host).RunCommand(f.newContext(), "status", "--json")
	require.NoError(t, err)
	require.Contains(t, output, `"endpoint":"198.18.7.1:6797"`)
}

func TestAddressThatArrivesAfterTheDaemonIsNoNewEndpoint(t *testing.T) {
	t.Parallel()
	requireNamespace(t)
	const addAddress = "ip address add 198.18.8.1/24 dev late"
	runScript(t, "ip link add late type veth peer name late-peer; ip link set late up; ip link set late-peer up; "+addAddress)
	t.Cleanup(func() { runScript(t, "ip link delete late") })
	var records atomic.Pointer[[]netip.Addr]
	records.Store(&[]netip.Addr{netip.MustParseAddr("198.18.8.200")})
	f := newFixtureWithNameservers(t, "127.253.0.10").foundCluster()
	serveDNS(t, "127.253.0.10", 0, &records)
	peers := f.Hosts()
	host := f.addHost("a4")
	host.Flags["listen"], host.Flags["advertise"], host.Flags["join"] = "0.0.0.0:6798", "", fmt.Sprint("seeds.test.:6790,", host.Flags["join"])
	f.waitForOutput(f.startServing(host), "198.18.8.1:6798", "members", "--json")
	for _, peer := range peers {
		f.waitForOutput(peer, "198.18.8.1:6798", "members", "--json")
	}
	for _, name := range []string{"advertised-address", "last-alive"} {
		f.waitUntil(func(t *assert.CollectT) {
			content, _ := os.ReadFile(filepath.Join(host.DataDirectory, name))
			require.Contains(t, string(content), "198.18.8.1")
		})
	}
	// The allocation syncs the member table. The pauses stand for the network that the host lacks at its boot.
	f.waitForOutput(host, "10.32.", "allocate", "web")
	for _, peer := range peers {
		require.NoError(t, peer.Pause())
	}
	records.Store(&[]netip.Addr{})
	runScript(t, "ip address flush dev late")
	require.NoError(t, host.Reboot(f.newContext()))
	f.waitForOutput(host, `"endpoint":`, "status", "--json")
	runScript(t, addAddress)
	for _, peer := range peers {
		require.NoError(t, peer.Resume())
	}
	f.waitForOutput(host, `"endpoint":"198.18.8.1:6798"`, "status", "--json")
	require.NoError(t, host.WaitUntilServing(f.newContext()))
	log, err := os.ReadFile(host.LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), "new_endpoint=true")

	t.Log("a boot that never gets the address leaves the previous endpoint for the next boot")
	// A paused peer would accept connections, which keeps a rebooted host from serving.
	for _, peer := range peers {
		require.NoError(t, peer.Kill())
	}
	require.NoError(t, host.Pause())
	runScript(t, "ip address flush dev late")
	lastAlivePath := filepath.Join(host.DataDirectory, "last-alive")
	require.NoError(t, os.WriteFile(lastAlivePath, []byte("198.18.8.1:6798"), 0o600))
	previous, err := os.Stat(lastAlivePath)
	require.NoError(t, err)
	require.NoError(t, host.Reboot(f.newContext()))
	f.waitUntil(func(t *assert.CollectT) {
		current, err := os.Stat(lastAlivePath)
		require.NoError(t, err)
		require.True(t, current.ModTime().After(previous.ModTime()) && current.Size() > 0)
	})
	content, err := os.ReadFile(lastAlivePath)
	require.NoError(t, err)
	require.Equal(t, "198.18.8.1:6798", string(content))
}
