package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

func runInCluster(t *testing.T, cidr string, siteSizes []int, run func(*testing.T, *simulator.Cluster)) {
	run(t, refilltest.StartCluster(t, cidr, siteSizes...))
}

// fillSubnet makes hosts hold every address of span, in turn, and returns the holder of each.
func fillSubnet(t *testing.T, hosts []*simulator.Host, span block.Span) map[block.Offset]*simulator.Host {
	holders := map[block.Offset]*simulator.Host{}
	for offset := span.First; offset < span.End; offset++ {
		holders[offset] = hosts[int(offset)%len(hosts)]
		require.NoError(t, holders[offset].Import(offset).Wait().Err)
	}
	return holders
}

func releaseOffset(t *testing.T, host *simulator.Host, offset block.Offset) {
	allocation, _ := host.Node.Allocator.LookupOffset(offset)
	require.NoError(t, host.Release(allocation.ID).Wait().Err)
}

// With 70 hosts the first flood is sampled.
func TestSubnetRequestFindsTheOnlyFreeAddress(t *testing.T) {
	runInCluster(t, "10.32.0.0/20", []int{35, 35}, func(t *testing.T, cluster *simulator.Cluster) {
		host, span := cluster.Hosts[0], block.NewSpan(1024, 1536)
		holders := fillSubnet(t, cluster.Hosts[1:], span)
		for offset := span.First; offset < span.End; offset += 37 {
			releaseOffset(t, holders[offset], offset)
			call := host.AllocateIn(span).Wait()
			require.NoError(t, call.Err)
			require.Equal(t, offset, call.Result)
		}
		require.ErrorIs(t, host.AllocateIn(span).Wait().Err, allocator.ErrNoSpace)
	})
}

func TestSubnetRequestSkipsUnreachableOwners(t *testing.T) {
	runInCluster(t, "10.32.0.0/22", []int{9}, func(t *testing.T, cluster *simulator.Cluster) {
		host, peer, span := cluster.Hosts[0], cluster.Hosts[1], block.NewSpan(256, 512)
		fillSubnet(t, cluster.Hosts[2:5], block.NewSpan(span.First+1, span.End))
		require.NoError(t, peer.Import(span.First).Wait().Err)
		peer.ReleaseAll()
		for _, owner := range cluster.Hosts[2:5] {
			cluster.Isolate(owner)
		}
		call := host.AllocateIn(span).Wait()
		require.NoError(t, call.Err)
		require.Equal(t, span.First, call.Result)
	})
}

func TestConcurrentSubnetRequestsUseEveryAddress(t *testing.T) {
	runInCluster(t, "10.32.0.0/22", []int{4, 4}, func(t *testing.T, cluster *simulator.Cluster) {
		spans := []block.Span{block.NewSpan(256, 384), block.NewSpan(640, 768)}
		calls := map[*simulator.Call[block.Offset]]block.Span{}
		for _, span := range spans {
			for index := range span.Count() {
				calls[cluster.Hosts[index%2*4].AllocateIn(span)] = span
			}
		}
		cluster.RunFor(2 * time.Second)
		for call, span := range calls {
			require.NoError(t, call.Err)
			require.True(t, span.Contains(call.Result))
		}
	})
}

func TestSubnetRequestTakesAPinnedAddressLast(t *testing.T) {
	runInCluster(t, "10.32.0.0/24", []int{3}, func(t *testing.T, cluster *simulator.Cluster) {
		host, span := cluster.Hosts[0], block.NewSpan(100, 102)
		require.NoError(t, cluster.Hosts[1].Claim(100).Wait().Err)
		require.NoError(t, cluster.Hosts[2].Import(101).Wait().Err)
		cluster.Hosts[1].ReleaseAll()
		cluster.Hosts[2].ReleaseAll()
		for _, expected := range []block.Offset{101, 100} {
			call := host.AllocateIn(span).Wait()
			require.NoError(t, call.Err)
			require.Equal(t, expected, call.Result)
			require.False(t, host.Node.Allocator.HasHold(hold.Pinned, expected))
		}
	})
}
