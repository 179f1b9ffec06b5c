package refill_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

func BenchmarkOneHostAllocatesSlash16(b *testing.B) {
	for b.Loop() {
		cluster := refilltest.StartCluster(b, "10.32.0.0/16", 57, 38, 18)
		refilltest.MeasureVirtualCost(b, cluster, func() { allocateRemainder(b, cluster, cluster.Hosts[60], 64) })
	}
}

// BenchmarkFragmentedDonor measures one request to a donor whose free addresses form rangeCount ranges.
func BenchmarkFragmentedDonor(b *testing.B) {
	for _, rangeCount := range []int{5, 100, 2000, 50000} {
		cluster := refilltest.StartCluster(b, "10.32.0.0/13", 2)
		donor, claimant := cluster.Hosts[0], cluster.Hosts[1]
		first := refilltest.FindLowestFree(donor)
		var holes []block.Span
		for index := range block.Offset(rangeCount) {
			holes = append(holes, block.NewSpan(first+4*index+1, first+4*index+2))
		}
		donor.RunOnLoop("fragment", func() {
			recipient, _ := claimant.Node.Ownership.DescribeSelf()
			donor.Node.Ownership.Transfer(holes, recipient, func(ring.Records) {})
		})
		cluster.RunFor(time.Second)
		for index, hole := range holes {
			_, err := claimant.Node.Allocator.Allocate(allocator.Request{ID: strconv.Itoa(index), IsClaim: true, Offset: hole.First})
			require.NoError(b, err)
		}
		b.Run(fmt.Sprint("claim/ranges=", rangeCount), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, claimant.Claim(first).Wait().Err)
				claimant.ReleaseAll()
				cluster.RunFor(time.Millisecond)
				donor, claimant = claimant, donor
			}
		})
	}
}

// fillOnSlowDisks fills 70% of a /18 on 30 hosts in 40 s, at unequal rates, and
// returns the number of refusals.
func fillOnSlowDisks(t testing.TB, seed uint64, syncLatency time.Duration) (refusalCount int) {
	cluster := simulator.NewForTest(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/18", IsLarge: true})
	for index, size := range []int{15, 10, 5} {
		cluster.AddHosts(string(rune('a'+index)), size)
	}
	cluster.Bootstrap()
	cluster.RunFor(refilltest.SettleTime)
	var weighted []*simulator.Host
	for _, host := range cluster.Hosts {
		host.Disk.SyncLatency = syncLatency
		weighted = append(weighted, slices.Repeat([]*simulator.Host{host}, 1<<cluster.Random.IntN(7))...)
	}
	var calls []*simulator.Call[block.Offset]
	for range cluster.Block.Size() * 7 / 10 {
		calls = append(calls, weighted[cluster.Random.IntN(len(weighted))].AllocateNext())
		cluster.RunFor(3500 * time.Microsecond)
	}
	for _, call := range calls {
		if call.Wait().Err != nil {
			refusalCount++
		}
	}
	return refusalCount
}

func BenchmarkFillOnSlowDisks(b *testing.B) {
	for _, syncLatency := range []time.Duration{800 * time.Millisecond, time.Second} {
		b.Run(syncLatency.String(), func(b *testing.B) {
			for b.Loop() {
				refusalCount := 0
				for seed := range uint64(6) {
					refusalCount += fillOnSlowDisks(b, seed+1, syncLatency)
				}
				b.ReportMetric(float64(refusalCount), "refusals")
			}
		})
	}
}
