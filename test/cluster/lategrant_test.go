package cluster_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/prerequisite"
	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/localapi"
)

// obtainGrantAcrossRestart kills host while its claim waits for owner, and returns the address that host then adopts.
// It tries another address if the claim had not left host, or if a round has voided the grant of the paused owner.
func (f *fixture) obtainGrantAcrossRestart(host, owner *cluster.Host) netip.Addr {
	const deliveryTime, maxAttemptCount = 200 * time.Millisecond, 5
	address := listOwnedRanges(f.t, host, owner)[0].Last
	for range maxAttemptCount {
		address = address.Prev().Prev()
		require.NoError(f.t, owner.Pause())
		replies := make(chan localapi.Reply, 1)
		go func() { replies <- host.ClaimAddress("static", address) }()
		time.Sleep(deliveryTime)
		require.NoError(f.t, host.Kill())
		require.NotEqual(f.t, localapi.OK, (<-replies).Outcome)
		require.NoError(f.t, owner.Resume())
		time.Sleep(deliveryTime)
		f.startServing(host)
		f.waitForAgreement()
		if slices.ContainsFunc(listOwnedRanges(f.t, host, host), func(owned localapi.Range) bool { return owned.First == address }) {
			return address
		}
	}
	require.FailNow(f.t, "no grant has followed the restart", "%d attempts", maxAttemptCount)
	return netip.Addr{}
}

func TestGrantAfterARestartOfItsClaimantWaitsForTheRepeatedRequest(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3)
	host := f.FindHost("a1")
	address := f.obtainGrantAcrossRestart(host, f.FindHost("a2"))
	require.NoError(t, f.Partition([][]string{{"a1"}, {"a2", "a3"}}, false))
	// Without its pin, address would precede the addresses that are in their reuse delay.
	const delayedCount = 20
	freeCount := f.getStatus(host).FreeCount
	f.startContainers(host, delayedCount)
	f.releaseContainers(host)
	f.waitUntil(func(t *assert.CollectT) { assert.GreaterOrEqual(t, f.getStatus(host).FreeCount, freeCount) })
	f.startContainers(host, freeCount-delayedCount/2)
	reply := f.startContainer(host, address)
	require.Equal(t, localapi.OK, reply.Outcome, reply.Message)
}

func TestHostWithAnUnansweredClaimRollsBackAtVersion4(t *testing.T) {
	t.Parallel()
	f := startFourthReleaseCluster(t, 3)
	f.restartWithRelease(prerequisite.LatestRelease, f.Hosts()...)
	host, owner := f.FindHost("a1"), f.FindHost("a2")
	f.upgradeHost(host)
	f.waitForOutput(host, "The cluster version is 4.", "cluster-version")
	address := listOwnedRanges(t, host, owner)[0].Last.Prev()
	require.NoError(t, owner.Pause())
	require.Equal(t, localapi.NotReady, f.startContainer(host, address).Outcome)
	host.RollBack()
	f.requireAllocationsKept(f.startServing(host))
	require.NoError(t, owner.Resume())
}
