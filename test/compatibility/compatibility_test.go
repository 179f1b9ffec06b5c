// Package compatibility_test checks that the daemon opens the data directories
// of earlier releases. Each directory in testdata holds one stopped cluster.
// Never change or regenerate one; add another with TestGenerateFixture.
package compatibility_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/cli"
	"ringlet/internal/daemon"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/runtime/history"
	"ringlet/internal/runtime/savedstate"
	"ringlet/internal/testing/testbed/network"
)

const (
	blockCIDR        = "10.32.0.0/23"
	expectedFileName = "expected.json"
	waitTimeout      = 90 * time.Second
	pollInterval     = 50 * time.Millisecond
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

// hostState is a host's saved state, most of it as the local API reports it.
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
	// Version2 is nil in a fixture of the first release.
	Version2 *version2State `json:"version_2,omitempty"`
	// Replayed is nil before cluster version 3.
	Replayed *replayedState `json:"replayed,omitempty"`
	// Version5 is nil before cluster version 5.
	Version5 *version5State `json:"version_5,omitempty"`
	// Version6 is nil before cluster version 6.
	Version6 *version6State `json:"version_6,omitempty"`
	// HasLeft means that the host has left the cluster. Of the other fields, only Name and Endpoint are then set.
	HasLeft bool `json:"has_left,omitempty"`
}

// version2State is what a host saves only from cluster version 2.
type version2State struct {
	Plan api.Plan `json:"plan"`
	// Allocations has the IPv6 addresses and the attributes.
	Allocations []api.Allocation `json:"allocations"`
	// ReleasedPin is a free, pinned address. The API shows it only by allocating it last.
	ReleasedPin netip.Addr `json:"released_pin,omitzero"`
}

// firstReleasePlan is the address plan of a fixture without Version2.
var firstReleasePlan = api.Plan{Blocks: []api.Block{{
	CIDR:       netip.MustParsePrefix(blockCIDR),
	Gateway:    netip.MustParseAddr("10.32.0.1"),
	Exclusions: []netip.Prefix{netip.MustParsePrefix("10.32.0.0/31"), netip.MustParsePrefix("10.32.1.255/32")},
}}}

func getHostState(t *testing.T, host *daemontest.Host) hostState {
	status := host.WaitUntilServing()
	members, err := client.Get[api.MemberList](t.Context(), host.Client, api.MembersPath)
	require.NoError(t, err)
	ring, err := client.Get[api.Ring](t.Context(), host.Client, api.RingPath)
	require.NoError(t, err)
	for index := range members.Members {
		// The first two releases did not report these fields. replayedState has the hook's status.
		members.Members[index].FenceHook, members.Members[index].IsUnreachable = "", false
	}
	state := hostState{
		Name: status.Name, Endpoint: status.Endpoint, HostID: status.HostID, ClusterID: status.ClusterID,
		RingDigest: status.RingDigest, OwnedCount: status.OwnedCount, FreeCount: status.FreeCount,
		Allocations: host.ListAddresses(), Members: members.Members, Ranges: ring.Ranges,
	}
	plan, err := client.Get[api.Plan](t.Context(), host.Client, api.PlanPath)
	require.NoError(t, err)
	list, err := client.Get[api.AllocationList](t.Context(), host.Client, api.AllocationsPath)
	require.NoError(t, err)
	state.Version2 = &version2State{Plan: plan, Allocations: list.Allocations}
	return state
}

func newHost(t *testing.T, name, endpoint string, seeds ...*daemontest.Host) *daemontest.Host {
	host := daemontest.NewHost(t, name, blockCIDR, seeds...)
	host.Config.Listen, host.Config.MachineID = endpoint, "machine-"+name
	host.Config.History = historyLimits
	return host
}

func TestDaemonOpensSavedDataDirectories(t *testing.T) {
	fixtures, err := os.ReadDir("testdata")
	require.NoError(t, err)
	require.NotEmpty(t, fixtures)
	for _, fixture := range fixtures {
		t.Run(fixture.Name(), func(t *testing.T) {
			hosts, plan := restoreHosts(t, filepath.Join("testdata", fixture.Name()))
			for _, host := range hosts {
				host.Start()
			}
			// An admission needs the saved voters, and a donation the saved record versions.
			joiner := newHost(t, "a-joiner", "127.203.1.1:0", hosts[0]).Start()
			joiner.WaitUntilServing()
			finishEarlierRecovery(t, append(hosts, joiner))
			requireWholePlanUsable(t, plan, joiner, hosts)
			if _, err := os.Stat(filepath.Join("testdata", fixture.Name(), hosts[0].Config.Name, history.DirectoryName)); err == nil {
				requireReleasesInHistory(t, joiner, hosts)
			}
		})
	}
}

// finishEarlierRecovery completes the recovery that the fixture began while a host was absent, if there is one.
func finishEarlierRecovery(t *testing.T, hosts []*daemontest.Host) {
	isAboutRecovery := func(notice string) bool {
		return strings.Contains(notice, "an earlier release recovered") || strings.Contains(notice, "a lost site has been closed")
	}
	if !slices.ContainsFunc(hosts[0].GetOverview().Notices, isAboutRecovery) {
		return
	}
	inventoryCommand := `printf '%s\n'`
	for _, host := range hosts {
		inventoryCommand += " " + host.Config.Name
	}
	var output strings.Builder
	arguments := []string{
		"recover", "--inventory-command", inventoryCommand,
		"--runtime-dir", hosts[0].Config.Storage.RuntimeDirectory, "--config", os.DevNull,
	}
	require.Zero(t, cli.Run(t.Context(), arguments, nil, &output, &output), &output)
}

// restoreHosts returns the stopped hosts of a fixture, and its address plan. It checks
// each while no other runs, so that no peer can supply state that the host failed to read.
func restoreHosts(t *testing.T, fixtureDirectory string) (hosts []*daemontest.Host, plan api.Plan) {
	encoded, err := os.ReadFile(filepath.Join(fixtureDirectory, expectedFileName))
	require.NoError(t, err)
	var states []hostState
	require.NoError(t, json.Unmarshal(encoded, &states))
	plan = firstReleasePlan
	for _, expected := range states {
		if expected.HasLeft {
			_, err := daemon.Start(copySavedHost(t, fixtureDirectory, expected).Config, slog.Default())
			require.ErrorIs(t, err, daemon.ErrHasLeft)
			continue
		}
		if expected.Replayed != nil {
			require.Equal(t, expected.Replayed, replayLog(t, copySavedHost(t, fixtureDirectory, expected)))
			expected.Replayed = nil
		}
		if expected.Version5 != nil {
			require.Equal(t, expected.Version5, readVersion5State(t, copySavedHost(t, fixtureDirectory, expected), getRecordPath(fixtureDirectory, expected.Name)))
			expected.Version5 = nil
		}
		if expected.Version6 != nil {
			require.Equal(t, expected.Version6, readVersion6State(t, copySavedHost(t, fixtureDirectory, expected)))
			expected.Version6 = nil
		}
		for index, member := range expected.Members {
			// The first release stored the machine ID, but its API omitted it.
			expected.Members[index].MachineID = cmp.Or(member.MachineID, "machine-"+member.Name)
		}
		if saved := expected.Version2; saved != nil {
			// A host that stopped early lacks the later changes of the plan.
			if len(hosts) == 0 {
				plan = saved.Plan
			}
			if saved.ReleasedPin.IsValid() {
				requireAllocatedLast(t, startSavedHost(t, fixtureDirectory, expected), saved.ReleasedPin)
				saved.ReleasedPin = netip.Addr{}
			}
		}
		host := startSavedHost(t, fixtureDirectory, expected)
		actual := getHostState(t, host)
		if expected.Version2 == nil {
			require.Equal(t, firstReleasePlan.Blocks, actual.Version2.Plan.Blocks)
			storedDigest := restoreNode(t, copySavedHost(t, fixtureDirectory, expected)).Replica.Ring().Digest()
			actual.Version2, actual.RingDigest = nil, fmt.Sprintf("%016x", storedDigest)
			expected.poolNetworkAddress()
		}
		require.Equal(t, expected, actual)
		host.Stop()
		hosts = append(hosts, host)
	}
	return hosts, plan
}

// poolNetworkAddress applies the only change that the migration of a version 1 state makes to the ring: the owner
// of the block's first address gives it to its domain's pool, which selects the site that decides the address plan.
func (s *hostState) poolNetworkAddress() {
	first := s.Ranges[0]
	if first.Owner != s.HostID {
		return
	}
	domain, _, _ := strings.Cut(s.HostID, "-")
	s.Ranges[0].First = first.First.Next()
	s.Ranges = slices.Insert(s.Ranges, 0, api.Range{First: first.First, Last: first.First, Owner: domain + "-0-0000000000000000"})
	s.OwnedCount--
	s.Members[slices.IndexFunc(s.Members, func(member api.Member) bool { return member.ID == s.HostID })].OwnedCount--
}

// copySavedHost returns a stopped host with a new copy of the data directory that expected describes.
func copySavedHost(t *testing.T, fixtureDirectory string, expected hostState) *daemontest.Host {
	host := newHost(t, expected.Name, expected.Endpoint)
	require.NoError(t, os.CopyFS(host.Config.Storage.DataDirectory, os.DirFS(filepath.Join(fixtureDirectory, expected.Name))))
	return host
}

func startSavedHost(t *testing.T, fixtureDirectory string, expected hostState) *daemontest.Host {
	host := copySavedHost(t, fixtureDirectory, expected)
	require.NoError(t, savedstate.Adopt(host.Config.Storage))
	// The downtime is unknown, and no peer runs that could confirm the state.
	_, err := client.Post[api.Empty](t.Context(), host.Start().Client, api.ConfirmStatePath, nil)
	require.NoError(t, err)
	host.WaitUntil("the spooled release", func(overview api.Overview) bool {
		return overview.AllocationCount <= len(expected.Allocations)
	})
	return host
}

// requireAllocatedLast exhausts the space of host, which has no peer, and stops it.
func requireAllocatedLast(t *testing.T, host *daemontest.Host, expected netip.Addr) {
	defer host.Stop()
	var last netip.Addr
	overview := host.WaitUntil("the scan of the spooled release", func(overview api.Overview) bool { return overview.Kernel.GatedCount == 0 })
	freeCount := overview.FreeCount
	for _, pool := range overview.Pools {
		freeCount -= pool.FreeCount
	}
	for index := range freeCount {
		last = host.MustAllocate(fmt.Sprint("filler-", index))
	}
	require.Equal(t, expected, last)
}

// findPool returns the name of the pool that has address, or else an empty string.
func findPool(plan api.Plan, address netip.Addr) string {
	for _, pool := range plan.Pools {
		if slices.ContainsFunc(pool.Ranges, func(listed api.PoolRange) bool { return listed.CIDR.Contains(address) }) {
			return pool.Name
		}
	}
	return ""
}

// listUsableAddresses returns the addresses that plan allows for a request that names only pool, which may be empty.
func listUsableAddresses(plan api.Plan, pool string) map[netip.Addr]bool {
	usable := map[netip.Addr]bool{}
	for _, block := range plan.Blocks {
		unusable := slices.Clone(block.Exclusions)
		for _, reservation := range plan.Reservations {
			unusable = append(unusable, reservation.CIDR)
		}
		for address := block.CIDR.Addr(); block.CIDR.Contains(address); address = address.Next() {
			if findPool(plan, address) == pool && !slices.ContainsFunc(unusable, func(prefix netip.Prefix) bool { return prefix.Contains(address) }) {
				usable[address] = true
			}
		}
	}
	return usable
}

// requireWholePlanUsable checks that joiner can allocate exactly the usable addresses that others do not hold.
func requireWholePlanUsable(t *testing.T, plan api.Plan, joiner *daemontest.Host, others []*daemontest.Host) {
	requireWholePoolUsable(t, plan, "", joiner, others)
	for _, pool := range plan.Pools {
		if pool.IsChanging() {
			// A repeated addition finishes the one that the fixture began.
			addition := api.PoolAddition{Name: pool.Name, CIDR: pool.Ranges[0].CIDR}
			require.EventuallyWithT(t, func(attempt *assert.CollectT) {
				_, err := client.Post[api.PoolChangeResult](t.Context(), joiner.Client, api.PoolAddPath, addition)
				require.NoError(attempt, err)
			}, waitTimeout, pollInterval)
		}
		requireWholePoolUsable(t, plan, pool.Name, joiner, others)
	}
}

func requireWholePoolUsable(t *testing.T, plan api.Plan, pool string, joiner *daemontest.Host, others []*daemontest.Host) {
	isFree := listUsableAddresses(plan, pool)
	for _, host := range others {
		for _, address := range host.ListAddresses() {
			delete(isFree, address)
		}
	}
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		for len(isFree) > 0 && !t.Failed() {
			allocation, err := joiner.AllocateFromPool(t.Context(), fmt.Sprint("new-", pool, len(isFree)), pool, netip.Addr{})
			require.NoError(attempt, err)
			assert.True(t, isFree[allocation.Address], "%s is held, excluded, reserved or in another pool", allocation.Address)
			delete(isFree, allocation.Address)
		}
	}, waitTimeout, pollInterval)
	_, err := joiner.AllocateFromPool(t.Context(), "excess", pool, netip.Addr{})
	daemontest.RequireCode(t, api.NoSpace, err)
}
