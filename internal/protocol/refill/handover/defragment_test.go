package handover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// transferRange gives recipient count addresses from index firstIndex of the range of owner.
func transferRange(t *testing.T, owner, recipient *simulator.Host, firstIndex, count block.Offset) {
	first := owner.Node.Allocator.CopySpace().Owned.Minimum() + firstIndex
	described, _ := recipient.Node.Ownership.DescribeSelf()
	owner.RunOnLoop("transfer", func() {
		require.EqualValues(t, count, owner.Node.Ownership.Transfer([]block.Span{block.NewSpan(first, first+count)}, described, func(ring.Records) {}))
	})
}

func requireReturnsEnd(t *testing.T, cluster *simulator.Cluster) {
	cluster.RunFor(2 * time.Minute)
	returnCount := cluster.SumCounters()["refill.fragments_returned"]
	require.GreaterOrEqual(t, returnCount, uint64(2))
	cluster.RunFor(time.Minute)
	require.Equal(t, returnCount, cluster.SumCounters()["refill.fragments_returned"])
}

// One address inside the first host's range belongs to the second, which returns it as a whole range. The first returns its
// sibling in the same round. A return takes longer than the jitter of the rounds, so neither host sees the other's in time.
func TestCrossingReturnsEnd(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/24"}, 1, 1)
		cluster.RunFor(refilltest.SettleTime)
		cluster.SetRoundTrip("b", 600*time.Millisecond, "a")
		transferRange(t, sites[0][0], sites[1][0], 19, 1)
		requireReturnsEnd(t, cluster)
	}
}

// The slow host's export starts with one address of its fragment, and stalls, which drops the other.
// The other host then returns that address to the owner of its sibling.
func TestTruncatedReturnsEnd(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/26"}, 1, 1)
		slow, other := sites[0][0], sites[1][0]
		require.Equal(t, 8, slow.AllocateMany(4)+other.AllocateMany(4))
		cluster.RunFor(refilltest.SettleTime)
		slow.Disk.SyncLatency = simulator.MaxSyncLatency
		transferRange(t, other, slow, 8, 2)
		requireReturnsEnd(t, cluster)
	}
}

// Each site may give away a tenth of its 1,024 addresses. A /26 is within that, but exceeds a host's half of it.
func TestHostReturnsARangeAboveItsShareOfTheSitesSurplus(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/21"}, 2, 2)
		cluster.RunFor(refilltest.SettleTime)
		transferRange(t, sites[0][0], sites[1][0], 128, 64)
		transferRange(t, sites[1][0], sites[0][0], 128, 64)
		refilltest.RequireQuiescence(t, cluster)
		require.Equal(t, len(cluster.Hosts), cluster.Hosts[0].Node.Replica.Ring().CountRanges(), "seed %d", seed)
	}
}

// N684: each export of the slow host stalls after its trial batch, so its range would return one address at a time.
func TestIdleHostMakesNoFurtherReturnAfterASlowExport(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/23"}, 1, 1)
	slow, other := sites[0][0], sites[1][0]
	cluster.RunFor(refilltest.SettleTime)
	slow.Disk.SyncLatency = simulator.MaxSyncLatency
	transferRange(t, other, slow, 64, 40)
	cluster.RunFor(3 * time.Minute)
	require.EqualValues(t, 1, slow.Counters["refill.fragments_returned"])

	// A change of its containers lets the host try again.
	slow.Disk.SyncLatency = other.Disk.SyncLatency
	require.NoError(t, slow.AllocateNext().Wait().Err)
	refilltest.RequireQuiescence(t, cluster)
	require.Equal(t, len(cluster.Hosts), slow.Node.Replica.Ring().CountRanges())
}
