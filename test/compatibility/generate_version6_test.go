//go:build fixture

package compatibility_test

import (
	"context"
	"encoding/binary"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/core/hostid"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/protocol/membership"
)

const returningID = "cni/network/returning/eth0"

// TestGenerateFixtureWithDrain saves a cluster in which site b has stopped, and its borrowed voter has then left and
// delegated its vote. Host a-4 is drained, and is the spare voter of site a. A pool is pending for the second time.
// Host b-2 has member disks, a machine archive, and a container that has returned after a reboot.
func TestGenerateFixtureWithDrain(t *testing.T) {
	require.NotEmpty(t, *fixtureName, "pass -fixture NAME")
	hosts := startImportedCluster(t, "a-1", "a-2", "a-3", "a-4", "b-1", "b-2")
	drained, siteB, rebooted := hosts[3], hosts[4:], hosts[5]
	for _, host := range hosts {
		// The drained host could give the address of a spooled release away while the test compares its state.
		if host != drained {
			allocateAddress(t, host, spooledID, netip.Addr{})
		}
		allocateAddress(t, host, returningID, netip.Addr{})
		allocateAddress(t, host, releasedID, netip.Addr{})
		require.NoError(t, host.Release(t.Context(), releasedID))
	}
	rebooted.Stop()
	require.NoError(t, os.RemoveAll(rebooted.Config.Storage.RuntimeDirectory))
	appendMachineArchive(t, rebooted)
	machine := &rebooted.Config.Storage.Machine
	machine.BootID, machine.DiskSerial = machine.BootID+"-2", filesystem.MemberPrefix+machine.DiskSerial
	rebooted.Start().WaitUntilServing()
	allocateAddress(t, rebooted, returningID, netip.Addr{})
	// A spooled release applies only to an allocation of its own boot.
	allocateAddress(t, rebooted, spooledID, netip.Addr{})

	pool := api.PoolAddition{Name: "reversed", CIDR: netip.MustParsePrefix("10.32.0.248/29")}
	postOperation(t, hosts[0], api.PoolAddPath, pool)
	allocateFromPool(t, siteB[0], "in-reversed", pool.Name)
	postOperation(t, drained, api.DrainPath, api.DrainRequest{IsFromAutoscaler: true})
	time.Sleep(idleDuration)
	waitUntilRingIsStable(t, siteB[0])
	siteBStates := stopHosts(t, siteB...)

	leaver := findBorrowedVoter(t, hosts[:3], siteB[0])
	siteA := slices.DeleteFunc(slices.Clone(hosts[:4]), func(host *daemontest.Host) bool { return host == leaver })
	for id := range leaver.ListAddresses() {
		require.NoError(t, leaver.Release(t.Context(), id))
	}
	postOperation(t, leaver, api.LeavePath, nil)
	leaver.WaitForExit()
	beginPoolChange(t, siteA[0], api.PoolRemovePath, api.PoolRemoval{Name: pool.Name})
	beginPoolChange(t, siteA[0], api.PoolAddPath, pool)
	// The other hosts have the new fields only in the log's tail.
	forceSnapshot(t, siteA[0])
	waitUntilRingIsStable(t, siteA[0])
	states := append(stopHosts(t, siteA...), siteBStates...)
	states = append(states, hostState{Name: leaver.Config.Name, Endpoint: leaver.Config.Listen, HasLeft: true})
	saveFixture(t, filepath.Join("testdata", *fixtureName+"-drain"), slices.Concat(siteA, siteB, []*daemontest.Host{leaver}), states)

	require.Equal(t, []string{drained.Config.Name}, states[0].Version6.DrainedHosts)
	require.Equal(t, []string{drained.Config.Name}, states[0].Version6.SpareVoters)
	require.Equal(t, []netip.Prefix{pool.CIDR}, states[0].Version6.ReversedRanges)
	require.Contains(t, states[4].Version6.ReturningIDs, returningID)
	require.NotEmpty(t, states[4].Version6.MachineArchive)
	// Key 24 of the identity entry holds the delegated votes.
	require.Contains(t, states[0].Replayed.Entries["identity"]+states[1].Replayed.Entries["identity"], " 24: [")
}

// TestGenerateFixtureWithExport saves a cluster whose newest epoch withholds an export. Its author, a-5,
// has stopped while only a minority of the voters had it.
func TestGenerateFixtureWithExport(t *testing.T) {
	require.NotEmpty(t, *fixtureName, "pass -fixture NAME")
	hosts := startImportedCluster(t, "a-1", "a-2", "a-3", "a-4", "a-5", "b-1", "b-2", "b-3")
	majority, author, claimant := hosts[1:4], hosts[4], hosts[5]
	for _, host := range hosts {
		allocateAddress(t, host, spooledID, netip.Addr{})
		allocateAddress(t, host, releasedID, netip.Addr{})
		require.NoError(t, host.Release(t.Context(), releasedID))
	}
	exported := author.MustAllocate("temporary")
	require.NoError(t, author.Release(t.Context(), "temporary"))
	waitUntilRingIsStable(t, author)
	for _, voter := range majority {
		voter.Stop()
	}
	_, err := claimant.Allocate(t.Context(), "exported", exported)
	require.Error(t, err)
	authorState := stopHosts(t, author)
	for _, voter := range majority {
		voter.Start()
	}
	require.Eventually(t, func() bool { return len(readVersion6State(t, hosts[0]).WithheldExports) > 0 }, waitTimeout, time.Second)
	waitUntilRingIsStable(t, hosts[0])
	states := slices.Insert(stopHosts(t, slices.Concat(hosts[:4], hosts[5:])...), 4, authorState...)
	saveFixture(t, filepath.Join("testdata", *fixtureName+"-export"), hosts, states)
	require.NotEmpty(t, states[0].Version6.WithheldExports)
}

// appendMachineArchive adds an entry to the log of a stopped host without a mirror. A daemon begins its archive only after about 4,000 departures.
func appendMachineArchive(t *testing.T, host *daemontest.Host) {
	payload, err := binary.Append(nil, binary.LittleEndian, []uint64{0x0123456789abcdef, 0x1122334455667788, 0xfedcba9876543210})
	require.NoError(t, err)
	contents := parseLog(t, host.Config.Storage.DataDirectory)
	frame := logformat.Frame{Sequence: contents.State.Sequence + 1, Entries: logformat.AppendEntry(nil, membership.EntryFormerMachines, payload)}
	file, err := os.OpenFile(filepath.Join(host.Config.Storage.DataDirectory, "state.log"), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(logformat.AppendFrame(nil, frame, contents.Header.Salt, contents.End), int64(contents.End))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// findBorrowedVoter returns the one of candidates that votes in the domain of borrower.
func findBorrowedVoter(t *testing.T, candidates []*daemontest.Host, borrower *daemontest.Host) *daemontest.Host {
	for _, newest := range restoreNode(t, borrower).Replica.Epochs() {
		for _, host := range candidates {
			hostID := host.GetOverview().HostID
			if newest.Site == borrower.Config.Site && slices.ContainsFunc(newest.Voters, func(id hostid.ID) bool { return id.String() == hostID }) {
				return host
			}
		}
	}
	require.FailNow(t, "no candidate is a borrowed voter; repeat the generation")
	return nil
}

// beginPoolChange posts a change that cannot finish, because an owner of the pool's addresses is down.
func beginPoolChange(t *testing.T, host *daemontest.Host, path string, body any) {
	ctx, cancel := context.WithTimeout(t.Context(), idleDuration)
	defer cancel()
	_, err := client.Post[api.PoolChangeResult](ctx, host.Client, path, body)
	require.Error(t, err, path)
}
