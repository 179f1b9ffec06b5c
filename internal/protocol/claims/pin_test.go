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
func startWithReleasedClaim(t *testing.T, cidr string, isReserved bool) (cluster *simulator.Cluster, host, peer *simulator.Host, offset block.Offset) {
	cluster = refilltest.StartCluster(t, cidr, 3)
	host, peer = cluster.Hosts[0], cluster.Hosts[1]
	offset = refilltest.FindLowestFree(peer) + 9
	if isReserved {
		prefix := netip.PrefixFrom(host.Node.Replica.Plan().ToAddress(offset), 32)
		require.NoError(t, host.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: prefix, IsStatic: true}}).Wait().Err)
	}
	require.NoError(t, host.Claim(offset).Wait().Err)
	host.ReleaseAll()
	return cluster, host, peer, offset
}

func TestStaticAddressRestartsInASplit(t *testing.T) {
	for _, isReserved := range []bool{false, true} {
		cluster, host, _, offset := startWithReleasedClaim(t, "10.32.0.0/20", isReserved)
		for _, prepareRestart := range []func(){func() {}, host.Disk.RequestSnapshot} {
			prepareRestart()
			cluster.RunFor(time.Second)
			host.Reboot()
			cluster.RunFor(time.Hour)
		}
		cluster.Isolate(host)
		require.NoError(t, host.Claim(offset).Wait().Err)
	}
}

func TestPinnedAddressIsReusedLast(t *testing.T) {
	cluster, host, _, offset := startWithReleasedClaim(t, "10.32.0.0/24", false)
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
	cluster, host, peer, offset := startWithReleasedClaim(t, "10.32.0.0/24", false)
	cluster.RunFor(time.Hour)
	for count := range pinTestUsableCount {
		if host.Node.Allocator.Counts().Pinned == 0 {
			require.Zero(t, refilltest.CountFree(host), "after %d allocations", count)
		}
		require.NoError(t, peer.AllocateNext().Wait().Err)
	}
	require.Equal(t, peer.ID(), peer.Node.Replica.Ring().Lookup(offset).Owner)
}
