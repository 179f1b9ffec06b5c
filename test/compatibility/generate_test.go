//go:build fixture

package compatibility_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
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
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/fencehook"
	"ringlet/internal/platform/storage"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/runtime/cni/spool"
)

const (
	// idleDuration lets voter changes and transfers of space finish.
	idleDuration = 8 * time.Second
	spooledID    = "cni/network/spooled/eth0"
	// hookScript leaves a-2 unverified, makes a-3 void and verifies the other hosts.
	hookScript = `#!/bin/sh
jq -r '.active_hosts[] | select(.name != "a-2") | .id + (if .name == "a-3" then "" else " exists" end)'
`
)

var fixtureName = flag.String("fixture", "", "the `name` of a new directory in testdata for TestGenerateFixture to write")

// TestGenerateFixture saves a cluster whose logs hold every entry kind except a
// quarantine, which correct hosts cannot cause. Host a-1 has a snapshot and a log
// tail. Host a-5 has left. Host b-1 survives the closure of its domain, whose ranges
// stay locked because a-2 is down.
func TestGenerateFixture(t *testing.T) {
	require.NotEmpty(t, *fixtureName, "pass -fixture NAME")
	hosts := startImportedCluster(t, "a-1", "a-2", "b-1", "a-3", "a-4", "b-2", "b-3")
	survivors, founder, reclaimed, lostVoters := hosts[:4], hosts[0], hosts[4], hosts[5:]
	for _, host := range hosts {
		for _, id := range []string{"web", "cni/network/container/eth0", "docker/" + strings.Repeat("A", 26), "größe 1/%", releasedID, spooledID} {
			allocateAddress(t, host, id, netip.Addr{})
		}
	}
	extendPlan(t, founder)
	addPools(t, survivors)
	fragmentRing(t, survivors)
	releasedPins := map[string]netip.Addr{}
	for _, host := range survivors {
		allocateWithAttributes(t, host, "named")
		releasedPins[host.Config.Name] = transferAddress(t, host, host)
		require.NoError(t, host.Release(t.Context(), "from-"+host.Config.Name))
	}
	forceSnapshot(t, founder)
	allocateWithAttributes(t, founder, "named-in-tail")
	allocateFromPool(t, founder, "in-storage-in-tail", "storage")
	staticAddress := netip.MustParseAddr("10.48.0.33")
	postOperation(t, founder, api.PlanChangePath, api.PlanChange{Reserved: &api.Reservation{CIDR: netip.PrefixFrom(staticAddress, 29).Masked(), IsStatic: true}})
	allocateAddress(t, survivors[2], "static", staticAddress)
	endNestedReservation(t, founder, staticAddress.Next())

	leaver := newFixtureHost(t, "a-5", formatEndpoint(len(hosts)), founder).Start()
	leaver.WaitUntilServing()
	transferAddress(t, founder, survivors[2])
	transferAddress(t, survivors[2], survivors[1])
	transferAddress(t, survivors[1], lostVoters[0])
	transferAddress(t, leaver, founder)
	postOperation(t, leaver, api.LeavePath, nil)
	leaver.WaitForExit()
	reclaimedID := reclaimed.GetOverview().HostID
	reclaimed.Stop()
	postOperation(t, founder, api.ReclaimPath, api.ReclaimRequest{Hosts: []string{reclaimedID}, IsDestroyed: true})
	time.Sleep(idleDuration)
	postOperation(t, founder, api.ClearConflictsPath, nil)
	rebootAtEndpoint(t, survivors[3], formatEndpoint(len(hosts)+1))
	for _, host := range survivors {
		require.NoError(t, host.Release(t.Context(), releasedID))
	}
	waitUntilRingIsStable(t, survivors[1])
	absentState := stopHosts(t, survivors[1])
	logClaims(t, founder, survivors[3], absentState[0].Allocations["web"])
	for _, voter := range lostVoters {
		voter.Stop()
	}
	poll, err := client.Post[api.RecoverPoll](t.Context(), founder.Client, api.RecoverPollPath, nil)
	require.NoError(t, err)
	postOperation(t, founder, api.RecoverPath, api.RecoverRequest{PollID: poll.PollID, Inventory: []string{"a-1", "a-2", "a-3", "b-1"}})
	time.Sleep(idleDuration)
	transferAddress(t, founder, survivors[3]) // No round reports this grant.
	waitUntilRingIsStable(t, founder)
	states := slices.Insert(stopHosts(t, founder, survivors[2], survivors[3]), 1, absentState...)
	for _, state := range states {
		state.Version2.ReleasedPin = releasedPins[state.Name]
	}
	states = append(states, hostState{Name: leaver.Config.Name, Endpoint: leaver.Config.Listen, HasLeft: true})
	outputDirectory := filepath.Join("testdata", *fixtureName)
	saveFixture(t, outputDirectory, append(slices.Clone(survivors), leaver), states)
	savePortMappings(t, outputDirectory)
	requireVersion5Content(t, founder, states[0].Version5)
	require.NotEmpty(t, states[0].Version6.PinnedAddresses)
}

// waitUntilRingIsStable returns once the ring of host has not changed for idleDuration.
func waitUntilRingIsStable(t *testing.T, host *daemontest.Host) {
	for digest, deadline := "", time.Now().Add(2*waitTimeout); digest != host.GetOverview().RingDigest; time.Sleep(idleDuration) {
		require.True(t, time.Now().Before(deadline), "the ring of %s keeps changing", host.Config.Name)
		digest = host.GetOverview().RingDigest
	}
}

// rebootAtEndpoint makes host defer its addresses.
func rebootAtEndpoint(t *testing.T, host *daemontest.Host, endpoint string) {
	host.Stop()
	time.Sleep(idleDuration)
	require.NoError(t, os.RemoveAll(host.Config.Storage.RuntimeDirectory))
	host.Config.Listen = endpoint
	host.Start().WaitUntilServing()
}

// extendPlan adds a block with its own gateway and an exclusion, an IPv6 prefix and a reservation.
func extendPlan(t *testing.T, host *daemontest.Host) {
	for _, change := range []api.PlanChange{
		{AddedBlock: &api.Block{
			CIDR: netip.MustParsePrefix("10.48.0.0/26"), Gateway: netip.MustParseAddr("10.48.0.62"), Exclusions: []netip.Prefix{netip.MustParsePrefix("10.48.0.8/30")},
		}},
		{IPv6Prefix: netip.MustParsePrefix("fd00:32::/64")},
		{Reserved: &api.Reservation{CIDR: netip.MustParsePrefix("10.48.0.16/29")}},
	} {
		postOperation(t, host, api.PlanChangePath, change)
	}
}

func allocateWithAttributes(t *testing.T, host *daemontest.Host, id string) {
	attributes := api.Attributes{Name: "shop/" + id, Namespace: api.Namespace{Path: "/run/netns/" + id, Inode: 4026532001, Cookie: 77}}
	require.NoError(t, host.Do(t.Context(), http.MethodPut, api.AllocationPrefix+id, api.AllocationRequest{Attributes: attributes}, &api.Allocation{}))
}

func formatEndpoint(hostIndex int) string { return fmt.Sprintf("127.203.0.%d:16790", hostIndex+1) }

func startImportedCluster(t *testing.T, names ...string) (hosts []*daemontest.Host) {
	for index, name := range names {
		host := newFixtureHost(t, name, formatEndpoint(index), hosts...).Start()
		if index == 0 {
			postOperation(t, host, api.InitPath, api.InitRequest{NeedsImport: true})
		}
		for idIndex, id := range []string{"imported/container", "imported/ADDRESS", "interface/ADDRESS"} {
			address := netip.AddrFrom4([4]byte{10, 32, 1, byte(10*index + idIndex)})
			require.EventuallyWithT(t, func(attempt *assert.CollectT) {
				_, err := host.Import(t.Context(), strings.Replace(id, "ADDRESS", address.String(), 1), address)
				require.NoError(attempt, err)
			}, waitTimeout, pollInterval)
		}
		postOperation(t, host, api.ImportStatePath, api.ImportState{IsComplete: true})
		hosts = append(hosts, host)
	}
	postOperation(t, hosts[0], api.ImportFinishPath, api.ImportFinishRequest{IgnoresSandboxes: true})
	time.Sleep(idleDuration)
	return hosts
}

func postOperation(t *testing.T, host *daemontest.Host, path string, body any) {
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		_, err := client.Post[api.Empty](t.Context(), host.Client, path, body)
		require.NoError(attempt, err, path)
	}, waitTimeout, pollInterval)
}

func allocateAddress(t *testing.T, host *daemontest.Host, id string, requested netip.Addr) {
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		_, err := host.Allocate(t.Context(), id, requested)
		require.NoError(attempt, err, id)
	}, waitTimeout, pollInterval)
}

// transferAddress makes recipient claim, and so pin, an address that donor owns.
func transferAddress(t *testing.T, donor, recipient *daemontest.Host) netip.Addr {
	address := donor.MustAllocate("temporary")
	require.NoError(t, donor.Release(t.Context(), "temporary"))
	allocateAddress(t, recipient, "from-"+donor.Config.Name, address)
	return address
}

// forceSnapshot extends the log of host until the daemon compacts it.
func forceSnapshot(t *testing.T, host *daemontest.Host) {
	longID, dataDirectory := strings.Repeat("x", 512), host.Config.Storage.DataDirectory
	for initialEnd := parseLog(t, dataDirectory).SnapshotEnd; parseLog(t, dataDirectory).SnapshotEnd == initialEnd; {
		host.MustAllocate(longID)
		require.NoError(t, host.Release(t.Context(), longID))
	}
}

func listEntryKinds(t *testing.T, host *daemontest.Host) (kinds []uint8) {
	require.NoError(t, logformat.VisitEntries(parseLog(t, host.Config.Storage.DataDirectory).State.Entries, func(kind uint8, _ []byte) error {
		kinds = append(kinds, kind)
		return nil
	}))
	slices.Sort(kinds)
	return slices.Compact(kinds)
}

// stopHosts returns the states that hosts will have after the release of spooledID.
func stopHosts(t *testing.T, hosts ...*daemontest.Host) (states []hostState) {
	for _, host := range hosts {
		state := getHostState(t, host)
		if _, isHeld := state.Allocations[spooledID]; isHeld {
			state.FreeCount++
		}
		delete(state.Allocations, spooledID)
		state.Version2.Allocations = slices.DeleteFunc(state.Version2.Allocations, func(allocation api.Allocation) bool { return allocation.ID == spooledID })
		states = append(states, state)
	}
	for _, host := range hosts {
		host.Stop()
	}
	for index, host := range hosts {
		require.Equal(t, states[index].RingDigest, fmt.Sprintf("%016x", restoreNode(t, host).Replica.Ring().Digest()),
			"the ring of %s has changed between its listing and the stop; repeat the generation", host.Config.Name)
	}
	return states
}

// saveFixture spools a release on each stopped host as the CNI plugin does, and
// copies their data directories. It fails if outputDirectory holds a fixture.
func saveFixture(t *testing.T, outputDirectory string, hosts []*daemontest.Host, states []hostState) {
	for index, host := range hosts {
		dataDirectory := host.Config.Storage.DataDirectory
		if !states[index].HasLeft {
			states[index].Replayed = replayLog(t, host)
			states[index].Version5 = readVersion5State(t, host, findLocationRecord(t, host))
			states[index].Version6 = readVersion6State(t, host)
			t.Logf("entry kinds of %s: % x", host.Config.Name, listEntryKinds(t, host))
			require.NoError(t, spool.LocateDurable(host.Config.Storage.RuntimeDirectory).WriteDurably(spool.Entry{ID: spooledID, Uptime: spool.ReadUptime()}))
		}
		require.NoError(t, os.CopyFS(filepath.Join(outputDirectory, host.Config.Name), os.DirFS(dataDirectory)))
		if !states[index].HasLeft {
			copyFile(t, findLocationRecord(t, host), getRecordPath(outputDirectory, host.Config.Name))
		}
	}
	encoded, err := json.MarshalIndent(states, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, expectedFileName), append(encoded, '\n'), 0o600))
}

func findLocationRecord(t *testing.T, host *daemontest.Host) (path string) {
	paths, err := filepath.Glob(filepath.Join(host.Config.Storage.LocationDirectory, "ringlet-location-*.json"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

// newFixtureHost returns a host whose data holds no identifier of the machine that generates it.
func newFixtureHost(t *testing.T, name, endpoint string, seeds ...*daemontest.Host) *daemontest.Host {
	host := newHost(t, name, endpoint, seeds...)
	host.Config.Storage.Machine = storage.MachineIdentity{HardwareUUID: "uuid-" + name, MachineID: "machine-" + name, DiskSerial: "serial=" + name, BootID: "boot-" + name}
	host.Config.FenceHook = fencehook.Hook{Path: filepath.Join(t.TempDir(), "hook"), Timeout: fencehook.DefaultTimeout}
	require.NoError(t, os.WriteFile(host.Config.FenceHook.Path, []byte(hookScript), 0o700))
	return host
}
