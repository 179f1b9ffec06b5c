package cluster_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
	require.NoError(t, original.Kill())
	f.requireAllocationsKept(f.startServing(original))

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
