package overlay

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkGossip and BenchmarkCut simulate 1,800 hosts in three sites, 80 ms apart. Their custom
// metrics are in virtual time, and are the worst of all iterations, each of which
// has its own random seed. Run them with -benchtime 3x.

// runFleetBenchmark reports the maximum of each metric that measure returns.
func runFleetBenchmark(b *testing.B, name string, measure func(*fleet) map[string]float64) {
	b.Run(name, func(b *testing.B) {
		worst := map[string]float64{}
		for randomSeed := uint64(1); b.Loop(); randomSeed++ {
			for unit, value := range measure(startCluster(b, randomSeed, "10.32.0.0/14", 900, 600, 300)) {
				worst[unit] = max(worst[unit], value)
			}
		}
		for unit, value := range worst {
			b.ReportMetric(value, unit)
		}
	})
}

func BenchmarkGossip(b *testing.B) {
	for _, load := range []struct{ grantsPerSecond, seconds int }{{10, 10}, {50, 10}, {2000, 1}} {
		runFleetBenchmark(b, fmt.Sprintf("grants_per_second=%d", load.grantsPerSecond), func(f *fleet) map[string]float64 {
			var convergence time.Duration
			traffic := f.measureTraffic(func() {
				f.runGrants(load.grantsPerSecond, time.Duration(load.seconds)*time.Second)
				convergence = f.runUntil(time.Minute, "convergence", f.isConverged)
				f.runFor(settleTime)
			})
			hostCount := float64(len(f.hosts))
			return map[string]float64{
				"B/host/grant":  float64(traffic.Bytes) / hostCount / float64(load.grantsPerSecond*load.seconds),
				"frames/host/s": float64(traffic.Frames) / hostCount / (float64(load.seconds) + convergence.Seconds()),
				"convergence-s": convergence.Seconds(),
				"site-hops":     float64(measureDepth(f.hosts[:900])),
			}
		})
	}
}

func BenchmarkCut(b *testing.B) {
	for _, cut := range []struct {
		name       string
		selectSide func(*fleet) []*host
	}{
		{"site", func(f *fleet) []*host { return f.hosts[:900] }},
		{"random_half", func(f *fleet) []*host { return f.shuffleHosts()[:900] }},
		{"two_hosts_of_one_site", func(f *fleet) []*host { return f.hosts[100:102] }},
		{"two_hosts_of_two_sites", func(f *fleet) []*host { return f.hosts[899:901] }},
	} {
		runFleetBenchmark(b, cut.name, func(f *fleet) map[string]float64 {
			side := cut.selectSide(f)
			f.partitionHosts(side)
			repair := f.runUntil(time.Minute, "the side is connected", func() bool { return isConnected(side) })
			f.runFor(time.Minute)
			f.writeRecords(side[0], 100)
			traffic := f.measureTraffic(func() { f.runGrants(20, 5*time.Second) })
			f.healNetwork()
			return map[string]float64{
				"repair-s":      repair.Seconds(),
				"fleet-dials/s": float64(traffic.Dials) / 5,
				"convergence-s": f.runUntil(time.Minute, "convergence", f.isConverged).Seconds(),
			}
		})
	}
}

// BenchmarkSearch times how long two hosts of different sites take to link, from the failure of their last links.
func BenchmarkSearch(b *testing.B) {
	runFleetBenchmark(b, "two_hosts", func(f *fleet) map[string]float64 {
		var slowest time.Duration
		for index := range 10 {
			slowest = max(slowest, f.measureSearch(f.hosts[index], f.hosts[900+index]))
		}
		return map[string]float64{"search-s": slowest.Seconds()}
	})
}

// BenchmarkLargeChange spreads one batch of records among 20 hosts with a ring of about 100,000 ranges.
func BenchmarkLargeChange(b *testing.B) {
	for _, recordCount := range []int{4000, 16_000} {
		b.Run(fmt.Sprintf("records=%d", recordCount), func(b *testing.B) {
			f := startCluster(b, 1, fleetCIDR, 20)
			f.writeRecords(f.hosts[0], 100_000)
			f.runFor(settleTime)
			traffic := f.measureTraffic(func() {
				for b.Loop() {
					f.writeRecords(f.hosts[0], recordCount)
					f.runFor(settleTime)
				}
			})
			b.ReportMetric(float64(traffic.Bytes)/float64(b.N*len(f.hosts)), "B/host")
		})
	}
}
