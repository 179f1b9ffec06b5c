//go:build fixture

package compatibility_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/hostport"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/testing/testbed/network"
)

// answerDuration covers the start of a round and the answers of the running hosts, but not the timeout of its poll.
const answerDuration = 100 * time.Millisecond

// reportingHookScript reports a-9 as destroyed once it is unreachable. The guard of `reclaim` would outlast the three rounds.
const reportingHookScript = `#!/bin/sh
jq -r '(.active_hosts[] | .id + " exists"), (.hosts[] | select(.name == "a-9") | .id)'
`

// TestGenerateFixtureWithSeal saves a cluster whose newest epoch seals the ranges of a destroyed host. It needs
// a cluster of its own, because a closure ends all seals. Hosts a-6 to a-8 went silent in the next three rounds, and block it.
func TestGenerateFixtureWithSeal(t *testing.T) {
	require.NotEmpty(t, *fixtureName, "pass -fixture NAME")
	hosts := startImportedCluster(t, "a-1", "a-2", "a-3", "a-4", "a-5", "a-6", "a-7", "a-8", "a-9")
	founder, survivors, blockers, destroyed := hosts[0], hosts[:5], hosts[5:8], hosts[8]
	for _, host := range hosts {
		require.NoError(t, os.WriteFile(host.Config.FenceHook.Path, []byte(reportingHookScript), 0o700))
		allocateAddress(t, host, spooledID, netip.Addr{})
		allocateAddress(t, host, releasedID, netip.Addr{})
		require.NoError(t, host.Release(t.Context(), releasedID))
	}
	waitUntilRingIsStable(t, founder)
	voteCount := countVoteEntries(t, founder)
	destroyed.Stop()
	// Each blocker stops after its answer, while that round still waits for the host that stopped before it.
	require.Eventually(t, func() bool { return countVoteEntries(t, founder) > voteCount }, waitTimeout, time.Millisecond)
	var blockerStates []hostState
	for _, blocker := range blockers {
		number := getEpochNumber(t, founder)
		time.Sleep(answerDuration)
		blockerStates = append(blockerStates, stopHosts(t, blocker)...)
		require.Eventually(t, func() bool { return getEpochNumber(t, founder) > number }, waitTimeout, time.Millisecond)
	}
	time.Sleep(idleDuration)
	// The other hosts have the seal and the recorded counts only in deltas.
	forceSnapshot(t, founder)
	waitUntilRingIsStable(t, founder)
	states := append(stopHosts(t, survivors...), blockerStates...)
	require.NotEmpty(t, listSealedAddresses(restoreNode(t, founder)), "a round has suspended no host; repeat the generation")
	saveFixture(t, filepath.Join("testdata", *fixtureName+"-seal"), slices.Concat(survivors, blockers), states)
}

func getEpochNumber(t *testing.T, host *daemontest.Host) uint32 {
	return restoreNode(t, host).Replica.Epochs()[0].Number
}

func countVoteEntries(t *testing.T, host *daemontest.Host) (count int) {
	const entryVote = 0x44
	require.NoError(t, logformat.VisitEntries(parseLog(t, host.Config.Storage.DataDirectory).State.Entries, func(kind uint8, _ []byte) error {
		if kind == entryVote {
			count++
		}
		return nil
	}))
	return count
}

// addPools adds one pool for all sites and one for site a, and allocates from them on hosts.
func addPools(t *testing.T, hosts []*daemontest.Host) {
	masquerades := true
	for _, pool := range []api.PoolAddition{
		{Name: "storage", CIDR: netip.MustParsePrefix("10.48.0.48/29")},
		{Name: "egress", CIDR: netip.MustParsePrefix("10.48.0.40/29"), Site: "a", Masquerades: &masquerades},
	} {
		postOperation(t, hosts[0], api.PoolAddPath, pool)
		for _, host := range hosts {
			if pool.Site == "" || pool.Site == host.Config.Site {
				allocateFromPool(t, host, "in-"+pool.Name, pool.Name)
			}
		}
	}
}

func allocateFromPool(t *testing.T, host *daemontest.Host, id, pool string) {
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		_, err := host.AllocateFromPool(t.Context(), id, pool, netip.Addr{})
		require.NoError(attempt, err, id)
	}, waitTimeout, pollInterval)
}

// fragmentRing gives the ring over 256 ranges, from which a snapshot has compact records.
func fragmentRing(t *testing.T, hosts []*daemontest.Host) {
	prefix := netip.MustParsePrefix("10.49.0.0/24")
	postOperation(t, hosts[0], api.PlanChangePath, api.PlanChange{AddedBlock: &api.Block{CIDR: prefix}})
	for index := 2; index < 255; index++ {
		allocateAddress(t, hosts[index%len(hosts)], fmt.Sprint("fragment-", index), netip.AddrFrom4([4]byte{10, 49, 0, byte(index)}))
	}
}

// endNestedReservation reserves and unreserves a shared address inside a static reservation.
func endNestedReservation(t *testing.T, host *daemontest.Host, address netip.Addr) {
	prefix := netip.PrefixFrom(address, address.BitLen())
	postOperation(t, host, api.PlanChangePath, api.PlanChange{Reserved: &api.Reservation{CIDR: prefix, IsStatic: true, IsShared: true}})
	postOperation(t, host, api.PlanChangePath, api.PlanChange{Unreserved: prefix})
}

// logClaims logs a claim that holder refuses, and one that the stopped owner of unansweredAddress never answers.
func logClaims(t *testing.T, claimant, holder *daemontest.Host, unansweredAddress netip.Addr) {
	for _, address := range []netip.Addr{holder.ListAddresses()["web"], unansweredAddress} {
		_, err := claimant.Allocate(t.Context(), "refused", address)
		require.Error(t, err)
	}
}

func savePortMappings(t *testing.T, outputDirectory string) {
	require.True(t, network.IsInNamespace(), "the records of port mappings need a network namespace with nftables")
	owner := hostport.Owner{RuntimeDirectory: filepath.Join(outputDirectory, runtimeDirectoryName), HostInterface: mappingInterface}
	_, err := owner.SetMappings(savedMappings)
	require.NoError(t, err)
	require.True(t, owner.HasRecord())
	// An owner with another runtime directory removes only the rules.
	_, err = hostport.Owner{RuntimeDirectory: t.TempDir(), HostInterface: mappingInterface}.SetMappings(nil)
	require.NoError(t, err)
}

// requireVersion5Content checks that the scenario of TestGenerateFixture has reached what cluster version 5 stores.
func requireVersion5Content(t *testing.T, founder *daemontest.Host, saved *version5State) {
	// These are a wave, compact records, a claim and its withdrawal.
	require.Subset(t, listEntryKinds(t, founder), []uint8{0x38, 0x39, entryRequest, 0x64})
	require.Greater(t, saved.CheckpointCount, 1)
	require.NotEmpty(t, saved.ClaimedOffsets)
	require.NotEmpty(t, saved.EndedOffsets)
	require.NotEmpty(t, saved.RecordedCounts)
	require.NotEmpty(t, saved.Segments)
}
