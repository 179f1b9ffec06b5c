package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/ring"
	"ringlet/internal/testing/simulator"
)

// startImporters returns a cluster in which each host of site a has claimed an address of site b, 100 ms apart.
func startImporters(t *testing.T) (cluster *simulator.Cluster, donors []*simulator.Host) {
	cluster = simulator.NewForTest(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/16", IsLarge: true})
	importers, donors := cluster.AddHosts("a", 150), cluster.AddHosts("b", 10)
	cluster.Bootstrap()
	for index, importer := range importers {
		donor := donors[index%len(donors)]
		first := donor.Node.Replica.Ring().ListOwnedRanges(donor.ID())[0].First
		require.NoError(t, importer.Import(first+40+block.Offset(index)).Wait().Err)
		cluster.RunFor(100 * time.Millisecond)
	}
	require.Greater(t, countExports(cluster), 140)
	return cluster, donors
}

func countExports(cluster *simulator.Cluster) (count int) {
	state := cluster.Hosts[0].Node.Replica.Ring()
	for record := range state.Ranges(state.Span()) {
		if record.Kind() == ring.Export {
			count++
		}
	}
	return count
}

// N450. An observer needs about 2 s to read the digests of a large fleet.
func TestHostsAgreeBetweenRewrites(t *testing.T) {
	cluster, _ := startImporters(t)
	state := cluster.Hosts[0].Node.Replica.Ring()
	for end, agreedAt := cluster.Now()+80*time.Second, cluster.Now(); cluster.Now() < end; {
		digest := state.Digest()
		isAgreed := cluster.ExplainDivergence() == ""
		hasChanged := cluster.RunUntil(2*time.Second, func() bool { return state.Digest() != digest })
		if isAgreed && !hasChanged {
			agreedAt = cluster.Now()
		}
		require.Less(t, cluster.Now()-agreedAt, 10*time.Second, "the hosts have not agreed for 2 s in a row")
		cluster.RunFor(100 * time.Millisecond)
	}
	require.Zero(t, countExports(cluster))
}

func TestIdleHostsRewriteWhileOthersTransferSpace(t *testing.T) {
	cluster, donors := startImporters(t)
	offset := donors[0].Node.Replica.Ring().ListOwnedRanges(donors[0].ID())[0].First + 190
	for range 60 {
		offset++
		require.NoError(t, donors[1].Import(offset).Wait().Err)
		cluster.RunFor(time.Second)
	}
	require.Zero(t, countExports(cluster))
}
