// Package compatibility_test checks that the daemon opens the data directories
// of earlier releases. Each directory in testdata holds one stopped cluster.
// Never change or regenerate one; add another with TestGenerateFixture.
package compatibility_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/testing/testbed/network"
)

const (
	blockCIDR          = "10.32.0.0/23"
	usableAddressCount = 512 - 3
	expectedFileName   = "expected.json"
	waitTimeout        = 90 * time.Second
	pollInterval       = 50 * time.Millisecond
)

func TestMain(m *testing.M) {
	exitCode, err := runTests(m)
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(exitCode)
}

// runTests uses a network namespace if possible, because the saved endpoints have fixed ports.
func runTests(m *testing.M) (exitCode int, err error) {
	if network.IsInNamespace() {
		if err := network.EnableLoopback(); err != nil {
			return 0, err
		}
	} else if network.ProbeNftables() == nil {
		return network.RunInNamespace(context.Background())
	}
	return m.Run(), nil
}

// hostState is the part of a host's saved state that the local API reports.
type hostState struct {
	Name        string                `json:"name"`
	Endpoint    string                `json:"endpoint"`
	HostID      string                `json:"host_id"`
	ClusterID   string                `json:"cluster_id"`
	RingDigest  string                `json:"ring_digest"`
	OwnedCount  int                   `json:"owned_count"`
	FreeCount   int                   `json:"free_count"`
	Allocations map[string]netip.Addr `json:"allocations"`
	Members     []api.Member          `json:"members"`
	Ranges      []api.Range           `json:"ranges"`
}

func getHostState(t *testing.T, host *daemontest.Host) hostState {
	status := host.WaitUntilServing()
	members, err := client.Get[api.MemberList](t.Context(), host.Client, api.MembersPath)
	require.NoError(t, err)
	ring, err := client.Get[api.Ring](t.Context(), host.Client, api.RingPath)
	require.NoError(t, err)
	return hostState{
		Name: status.Name, Endpoint: status.Endpoint, HostID: status.HostID, ClusterID: status.ClusterID,
		RingDigest: status.RingDigest, OwnedCount: status.OwnedCount, FreeCount: status.FreeCount,
		Allocations: host.ListAddresses(), Members: members.Members, Ranges: ring.Ranges,
	}
}

func newHost(t *testing.T, name, endpoint string, seeds ...*daemontest.Host) *daemontest.Host {
	host := daemontest.NewHost(t, name, blockCIDR, seeds...)
	host.Config.Listen, host.Config.MachineID = endpoint, "machine-"+name
	return host
}

func TestDaemonOpensSavedDataDirectories(t *testing.T) {
	fixtures, err := os.ReadDir("testdata")
	require.NoError(t, err)
	require.NotEmpty(t, fixtures)
	for _, fixture := range fixtures {
		t.Run(fixture.Name(), func(t *testing.T) {
			hosts := restoreHosts(t, filepath.Join("testdata", fixture.Name()))
			for _, host := range hosts {
				host.Start()
			}
			// An admission needs the saved voters, and a donation the saved record versions.
			joiner := newHost(t, "a-joiner", "127.0.0.1:0", hosts[0]).Start()
			joiner.WaitUntilServing()
			requireWholeBlockUsable(t, joiner, hosts)
		})
	}
}

// restoreHosts returns the stopped hosts of a fixture. It checks each while no
// other runs, so that no peer can supply state that the host failed to read.
func restoreHosts(t *testing.T, fixtureDirectory string) (hosts []*daemontest.Host) {
	encoded, err := os.ReadFile(filepath.Join(fixtureDirectory, expectedFileName))
	require.NoError(t, err)
	var states []hostState
	require.NoError(t, json.Unmarshal(encoded, &states))
	for _, expected := range states {
		for index, member := range expected.Members {
			// The first release stored the machine ID, but its API omitted it.
			expected.Members[index].MachineID = "machine-" + member.Name
		}
		host := newHost(t, expected.Name, expected.Endpoint)
		require.NoError(t, os.CopyFS(host.Config.Storage.DataDirectory, os.DirFS(filepath.Join(fixtureDirectory, expected.Name))))
		require.NoError(t, daemon.AdoptState(host.Config.Storage))
		// The downtime is unknown, and no peer runs that could confirm the state.
		_, err := client.Post[api.Empty](t.Context(), host.Start().Client, api.ConfirmStatePath, nil)
		require.NoError(t, err)
		host.WaitUntil("the spooled release", func(overview api.Overview) bool {
			return overview.AllocationCount <= len(expected.Allocations)
		})
		require.Equal(t, expected, getHostState(t, host))
		host.Stop()
		hosts = append(hosts, host)
	}
	return hosts
}

// requireWholeBlockUsable checks that joiner can allocate exactly the addresses that others do not hold.
func requireWholeBlockUsable(t *testing.T, joiner *daemontest.Host, others []*daemontest.Host) {
	isHeld := map[netip.Addr]bool{}
	for _, host := range others {
		for _, address := range host.ListAddresses() {
			isHeld[address] = true
		}
	}
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		for len(isHeld) < usableAddressCount && !t.Failed() {
			allocation, err := joiner.Allocate(t.Context(), fmt.Sprint("new-", len(isHeld)), netip.Addr{})
			require.NoError(attempt, err)
			assert.False(t, isHeld[allocation.Address], "%s was allocated twice", allocation.Address)
			isHeld[allocation.Address] = true
		}
	}, waitTimeout, pollInterval)
	_, err := joiner.Allocate(t.Context(), "excess", netip.Addr{})
	daemontest.RequireCode(t, api.NoSpace, err)
}
