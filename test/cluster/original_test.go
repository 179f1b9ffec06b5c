package cluster_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/codec"
	"ringlet/internal/protocol/node"
	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/localapi"
)

// displaceOriginal confirms clone while original is cut off, and stops it. After the heal, original
// serves under a new identity with 13 inherited allocations. It returns the previous identity.
func (f *fixture) displaceOriginal(original, clone *cluster.Host) (previousID string) {
	previousID = f.getStatus(original).HostID
	f.isolateHosts(original.Name)
	f.installImage(clone, f.captureImage(original))
	f.startContainers(original, 13)
	expected, err := original.RunCommand(f.newContext(), "allocations", "--json")
	require.NoError(f.t, err)
	f.startServing(clone)
	require.Equal(f.t, previousID, f.getStatus(clone).HostID)
	f.waitForActiveMember(f.FindHost("a1"), clone)
	// With a lower change count than the original's, the clone would prove stale too.
	f.startContainers(clone, 13)
	f.releaseContainers(clone)
	if clone.Flags["fence-hook"] != "" {
		f.waitForHookStatus(clone, "verified")
	}

	require.NoError(f.t, clone.Kill())
	require.NoError(f.t, f.Heal())
	f.waitUntil(func(t *assert.CollectT) {
		status, _ := original.RunCommand(f.t.Context(), "status", "--json")
		require.Regexp(t, `"state": ?"serving"`, status)
		require.NotRegexp(t, `"host_id": ?"`+previousID, status)
		require.NoFileExists(t, filepath.Join(original.DataDirectory, "inherited-allocations"))
	})
	f.waitForActiveMember(f.FindHost("a1"), original)
	actual, err := original.RunCommand(f.newContext(), "allocations", "--json")
	require.NoError(f.t, err)
	require.Equal(f.t, expected, actual)
	return previousID
}

func (f *fixture) waitForActiveMember(observer, host *cluster.Host) {
	f.waitUntil(func(t *assert.CollectT) {
		members, _ := observer.RunCommand(f.t.Context(), "members")
		require.Regexp(t, `(?m)^.*\b`+host.Name+`\b.*\bactive\b`, members)
	})
}

func (f *fixture) requireRepeatedRequestsAnswered(host *cluster.Host) {
	f.waitUntil(func(t *assert.CollectT) {
		for address, holder := range f.holders {
			if holder.host == host {
				reply := host.ClaimAddress(holder.id, address)
				require.Equal(t, localapi.OK, reply.Outcome, reply.Message)
			}
		}
	})
}

func TestOriginalKeepsItsAllocationsAfterItsCloneWasConfirmed(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 4)
	peer, original, clone := f.FindHost("a1"), f.FindHost("a4"), f.addHost("a5")
	previousID := f.displaceOriginal(original, clone)
	expected, err := original.RunCommand(f.newContext(), "allocations", "--json")
	require.NoError(t, err)
	require.NoError(t, original.Kill())
	f.requireAllocationsKept(f.startServing(original))
	actual, err := original.RunCommand(f.newContext(), "allocations", "--json")
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	f.destroyHost(clone)
	f.mustRun(peer, "reclaim", previousID, "--destroyed", "--skip-silent")
	f.requireWholeBlockUsable(peer)
	f.requireRepeatedRequestsAnswered(original)
}

// The original's daemon is stopped, so it can neither claim its addresses nor answer the guard of a command.
func TestInheritedAddressesStayWithASilentOriginal(t *testing.T) {
	t.Parallel()
	for _, evidence := range []string{"hook", "reclaim", "leave"} {
		t.Run(evidence, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 5)
			reportMachines := f.foundWithShippedHook()
			peer, original, clone := f.FindHost("a1"), f.FindHost("a5"), f.addHost("a6")
			clone.Flags["machine-id"], clone.Flags["fence-hook"] = "clone", original.Flags["fence-hook"]
			previousID := f.displaceOriginal(original, clone)
			// The rounds of a join end the overlap of the two identities' intervals.
			f.waitForActiveMember(peer, f.startServing(f.addHost("a7")))
			require.NoError(t, original.Kill())
			switch evidence {
			case "hook":
				f.destroyHost(clone)
				reportMachines("clone\n")
			case "reclaim":
				f.destroyHost(clone)
				f.mustRun(peer, "reclaim", previousID, "--destroyed", "--skip-silent")
			case "leave":
				f.waitForActiveMember(peer, f.startServing(clone))
				f.mustRun(clone, "leave")
			}
			f.waitUntil(func(t *assert.CollectT) {
				ranges, err := peer.GetRing()
				require.NoError(t, err)
				require.False(t, slices.ContainsFunc(ranges, func(owned localapi.Range) bool { return owned.Owner == previousID }))
			})
			f.exhaustSpace(f.Hosts()[:4]...)
			require.False(t, t.Failed())
			f.requireRepeatedRequestsAnswered(f.startServing(original))
		})
	}
}

// startIsolatedWithInheritance starts a new host that inherits the allocation inherited-web, and returns the path of that file.
func (f *fixture) startIsolatedWithInheritance(host *cluster.Host, address netip.Addr) string {
	inheritancePath := filepath.Join(host.DataDirectory, "inherited-allocations")
	inheritance := node.Inheritance{Allocations: []node.InheritedAllocation{{ID: "inherited-web", Address: address}}}
	require.NoError(f.t, os.MkdirAll(host.DataDirectory, 0o700))
	require.NoError(f.t, os.WriteFile(inheritancePath, codec.Encode(inheritance), 0o600))
	f.isolateHosts(host.Name)
	require.NoError(f.t, host.Start(f.newContext()))
	return inheritancePath
}

// forceSnapshot makes changes until the log lacks releasedID. A snapshot omits the fields that its release does not know.
func (f *fixture) forceSnapshot(host *cluster.Host, releasedID string) {
	statePath, fillerID := filepath.Join(host.DataDirectory, "state.log"), strings.Repeat("x", 500)
	f.waitUntil(func(t *assert.CollectT) {
		for range 200 {
			host.ClaimAddress(fillerID, netip.Addr{})
			require.Equal(t, localapi.OK, host.Release(fillerID).Outcome)
		}
		state, err := os.ReadFile(statePath)
		require.NoError(t, err)
		require.False(t, strings.Contains(string(state), releasedID))
	})
}

func TestReleaseOfAnInheritedAllocationDuringARollbackSurvivesTheNextUpgrade(t *testing.T) {
	runForEachRollbackTarget(t, func(t *testing.T, release string) {
		f := startClusterOfRelease(t, release, 3)
		host, address := f.addHost("a4"), f.startContainer(f.FindHost("a1"), netip.Addr{}).Address
		f.releaseContainers(f.FindHost("a1"))
		inheritancePath := f.startIsolatedWithInheritance(host, address)
		listed, err := host.ListAllocations()
		require.NoError(t, err)
		require.Len(t, listed, 1)
		require.NoError(t, host.Kill())

		host.RollBack()
		require.NoError(t, f.Heal())
		require.Equal(t, localapi.OK, f.startServing(host).Release("inherited-web").Outcome)
		f.forceSnapshot(host, "inherited-web")
		require.NoError(t, host.Kill())
		f.upgradeHost(host)
		f.requireAllocationsKept(host)
		f.waitUntil(func(t *assert.CollectT) { require.NoFileExists(t, inheritancePath) })
	})
}

func TestResetDuringARollbackDiscardsInheritedAllocations(t *testing.T) {
	runForEachRollbackTarget(t, func(t *testing.T, release string) {
		f := startClusterOfRelease(t, release, 3)
		host, address := f.addHost("a4"), f.startContainer(f.FindHost("a1"), netip.Addr{}).Address
		f.releaseContainers(f.FindHost("a1"))
		f.startIsolatedWithInheritance(host, address)
		require.NoError(t, host.Kill())

		host.RollBack()
		_, err := host.RunCommand(f.newContext(), "reset", "--data-dir", host.DataDirectory)
		require.NoError(t, err)
		require.NoError(t, f.Heal())
		f.upgradeHost(host)
		listed, err := host.ListAllocations()
		require.NoError(t, err)
		require.Empty(t, listed)
	})
}

// The isolated host lacks the added block, so its log cannot record the allocation before the rollback.
func TestInheritedAllocationOfAnAddedBlockSurvivesARollback(t *testing.T) {
	runForEachRollbackTarget(t, func(t *testing.T, release string) {
		f := startClusterOfRelease(t, release, 3)
		f.mustRun(f.FindHost("a1"), "block", "add", "10.200.0.0/24", "--allow-routed")
		host := f.addHost("a4")
		f.startIsolatedWithInheritance(host, netip.MustParseAddr("10.200.0.5"))
		require.NoError(t, host.Kill())

		host.RollBack()
		require.NoError(t, f.Heal())
		require.Equal(t, localapi.OK, f.startServing(host).ClaimAddress("snapshot-marker", netip.Addr{}).Outcome)
		require.Equal(t, localapi.OK, host.Release("snapshot-marker").Outcome)
		f.forceSnapshot(host, "snapshot-marker")
		require.NoError(t, host.Kill())
		f.upgradeHost(host)
		listed, err := host.ListAllocations()
		require.NoError(t, err)
		require.Len(t, listed, 1)
	})
}
