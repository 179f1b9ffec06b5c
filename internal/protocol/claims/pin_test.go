package claims_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

const pinTestUsableCount = 256 - 3

// startWithReleasedClaim returns a host that has claimed an offset of its peer, and released it.
func startWithReleasedClaim(t *testing.T) (cluster *simulator.Cluster, host, peer *simulator.Host, offset block.Offset) {
	cluster = refilltest.StartCluster(t, "10.32.0.0/24", 3)
	host, peer = cluster.Hosts[0], cluster.Hosts[1]
	offset = refilltest.FindLowestFree(peer) + 9
	require.NoError(t, host.Claim(offset).Wait().Err)
	host.ReleaseAll()
	return cluster, host, peer, offset
}

// An import pins nothing, so only the reservation keeps its address.
func TestStaticAddressRestartsInASplit(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/20", 3)
	host := cluster.Hosts[0]
	first := refilltest.FindLowestFree(cluster.Hosts[2])
	pinned, reserved, ordinary := first+301, first+601, first+901
	prefix := netip.PrefixFrom(host.Node.Replica.Plan().ToAddress(reserved), 32)
	require.NoError(t, host.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: prefix, IsStatic: true}}).Wait().Err)
	// The peer's containers on both sides keep each address a fragment.
	for _, offset := range []block.Offset{pinned - 1, pinned + 1, reserved - 1, reserved + 1, ordinary - 1, ordinary + 1} {
		require.NoError(t, cluster.Hosts[2].Claim(offset).Wait().Err)
	}
	for _, call := range []*simulator.Call[block.Offset]{host.Claim(pinned), host.Import(reserved), host.Import(ordinary)} {
		require.NoError(t, call.Wait().Err)
	}
	host.ReleaseAll()
	for _, prepareRestart := range []func(){func() {}, host.Disk.RequestSnapshot} {
		prepareRestart()
		cluster.RunFor(time.Second)
		host.Reboot()
		cluster.RunFor(time.Hour)
		require.Equal(t, 1, host.Node.Allocator.Counts().Pinned)
	}
	cluster.Isolate(host)
	require.NoError(t, host.Claim(pinned).Wait().Err)
	require.NoError(t, host.Claim(reserved).Wait().Err)
	require.Error(t, host.Claim(ordinary).Wait().Err)
}

func TestPinnedAddressIsReusedLast(t *testing.T) {
	cluster, host, _, offset := startWithReleasedClaim(t)
	cluster.RunFor(time.Hour)
	cluster.Isolate(host)
	for range refilltest.CountFree(host) - 1 {
		call := host.AllocateNext().Wait()
		require.NoError(t, call.Err)
		require.NotEqual(t, offset, call.Result)
	}
	require.Equal(t, offset, host.AllocateNext().Wait().Result)
	host.ReleaseAll()
	cluster.RunFor(time.Minute)
	require.Zero(t, host.Node.Allocator.Counts().Pinned)
}

func TestPinnedAddressIsGivenAwayLast(t *testing.T) {
	cluster, host, peer, offset := startWithReleasedClaim(t)
	cluster.RunFor(time.Hour)
	for count := range pinTestUsableCount {
		if host.Node.Allocator.Counts().Pinned == 0 {
			require.Zero(t, refilltest.CountFree(host), "after %d allocations", count)
		}
		require.NoError(t, peer.AllocateNext().Wait().Err)
	}
	require.Equal(t, peer.ID(), peer.Node.Replica.Ring().Lookup(offset).Owner)
}

func TestClaimTakesAPinnedAddress(t *testing.T) {
	_, _, peer, offset := startWithReleasedClaim(t)
	require.NoError(t, peer.Claim(offset).Wait().Err)
}

func TestBurstLeavesAPinnedAddressWhileAnotherSiteHasSpace(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/22", 3, 3)
	bursting, host := cluster.Hosts[0], cluster.Hosts[1]
	offset := refilltest.FindLowestFree(cluster.Hosts[4])
	require.NoError(t, host.Claim(offset).Wait().Err)
	host.ReleaseAll()
	cluster.RunFor(3 * time.Second)
	require.Equal(t, 550, bursting.AllocateMany(550))
	cluster.Isolate(host)
	require.NoError(t, host.Claim(offset).Wait().Err)
}
