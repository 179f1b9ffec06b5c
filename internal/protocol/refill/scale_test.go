package refill_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/testing/simulator"
)

// startImportingCluster is startCluster for a cluster that accepts only claims.
func startImportingCluster(t testing.TB, cidr string, siteSizes ...int) *simulator.Cluster {
	cluster := newCluster(t, cidr, siteSizes...)
	cluster.RunFor(time.Second)
	cluster.Hosts[0].Node.Founder.Init(bootstrap.InitOptions{NeedsImport: true}, func(_ bootstrap.InitResult, err error) { require.NoError(t, err) })
	cluster.RunFor(2 * settleTime)
	return cluster
}

// claimScattered claims every second address on a random host, all at once, and
// repeats each claim that times out. It returns the number of repeats.
func claimScattered(t testing.TB, cluster *simulator.Cluster) (repeatCount int) {
	pendingCount := 0
	var claim func(*simulator.Host, block.Offset)
	claim = func(host *simulator.Host, offset block.Offset) {
		call := host.Claim(offset)
		call.HandleReply = func() {
			if errors.Is(call.Err, allocator.ErrNotOwned) {
				repeatCount++
				claim(host, offset)
				return
			}
			require.NoError(t, call.Err)
			pendingCount--
		}
	}
	for offset := block.Offset(2); offset < cluster.Block.Size()-1; offset += 2 {
		pendingCount++
		claim(cluster.Hosts[cluster.Random.IntN(len(cluster.Hosts))], offset)
	}
	require.True(t, cluster.RunUntil(5*time.Minute, func() bool { return pendingCount == 0 }))
	return repeatCount
}

// measureVirtualCost reports the virtual time and the traffic of run.
func measureVirtualCost(b *testing.B, cluster *simulator.Cluster, run func()) {
	startedAt, initialTraffic := cluster.Now(), cluster.Network.Sent
	run()
	traffic, hostCount := cluster.Network.Sent.Subtract(initialTraffic), float64(len(cluster.Hosts))
	b.ReportMetric((cluster.Now() - startedAt).Seconds(), "virtual-s")
	b.ReportMetric(float64(traffic.Frames)/hostCount, "frames/host")
	b.ReportMetric(float64(traffic.Bytes)/hostCount/1000, "kB/host")
	b.ReportMetric(float64(cluster.SumCounters()["supply.grants_sent"]), "grants")
}

func BenchmarkImportScatteredAddresses(b *testing.B) {
	for b.Loop() {
		cluster := startImportingCluster(b, "10.32.0.0/18", 48, 32, 16)
		measureVirtualCost(b, cluster, func() { b.ReportMetric(float64(claimScattered(b, cluster)), "repeats") })
	}
}

func BenchmarkOneHostAllocatesSlash16(b *testing.B) {
	for b.Loop() {
		cluster := startCluster(b, "10.32.0.0/16", 57, 38, 18)
		measureVirtualCost(b, cluster, func() { allocateRemainder(b, cluster, cluster.Hosts[60], 64) })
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
	cluster.RunFor(settleTime)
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
