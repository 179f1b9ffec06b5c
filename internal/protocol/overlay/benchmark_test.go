package overlay

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator/network"
)

// These benchmarks simulate 1,800 hosts in three sites, 80 ms apart. Their custom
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
	const seconds = 4
	for _, grantsPerSecond := range []int{10, 100, 1000} {
		runFleetBenchmark(b, fmt.Sprintf("grants_per_second=%d", grantsPerSecond), func(f *fleet) map[string]float64 {
			f.network.ResetTraffic()
			arrivals := f.trackArrivals()
			f.runGrants(grantsPerSecond, seconds*time.Second)
			f.runUntil(time.Minute, "convergence", f.isConverged)
			var maxHostBytes uint64
			for _, current := range f.hosts {
				maxHostBytes = max(maxHostBytes, current.machine.Sent.Bytes)
			}
			hostSeconds := float64(len(f.hosts) * seconds)
			return map[string]float64{
				"B/host/s":      float64(f.network.Sent.Bytes) / hostSeconds,
				"max-B/host/s":  float64(maxHostBytes) / seconds,
				"B/site-pair/s": float64(f.network.Path("a", "b").Sent.Bytes+f.network.Path("b", "a").Sent.Bytes) / seconds,
				"frames/host/s": float64(f.network.Sent.Frames) / hostSeconds,
				"max-delay-s":   arrivals.computeMaxDelay(0).Seconds(),
			}
		})
	}
}

// arrivalLog holds when each record, by its counter, reached the first and the last host.
type arrivalLog struct{ first, last map[uint32]time.Duration }

func (f *fleet) trackArrivals() *arrivalLog {
	arrivals := &arrivalLog{map[uint32]time.Duration{}, map[uint32]time.Duration{}}
	for _, current := range f.hosts {
		current.State.Subscribe(func(change replica.Change) {
			for _, record := range change.Changed {
				if change.Source == replica.Local {
					arrivals.first[record.Version.Counter] = f.scheduler.Now()
				}
				arrivals.last[record.Version.Counter] = f.scheduler.Now()
			}
		})
	}
	return arrivals
}

// computeMaxDelay counts the delay of an earlier record from start.
func (a *arrivalLog) computeMaxDelay(start time.Duration) (delay time.Duration) {
	for counter, arrivedAt := range a.last {
		delay = max(delay, arrivedAt-max(start, a.first[counter]))
	}
	return delay
}

// listFaults returns functions that inject a fault which healFaults ends.
func listFaults() map[string]func(*fleet) {
	return map[string]func(*fleet){
		"site_split":  func(f *fleet) { f.partitionHosts(f.listSite("a")) },
		"random_half": func(f *fleet) { f.partitionHosts(f.shuffleHosts()[:len(f.hosts)/2]) },
		"one_host":    func(f *fleet) { f.partitionHosts(f.shuffleHosts()[:1]) },
		"one_way": func(f *fleet) {
			f.network.SetFilter(func(from, to *network.Machine) bool { return from.Site == "a" && to.Site != "a" })
		},
		"paused_site":  func(f *fleet) { f.pauseHosts(f.listSite("b")...) },
		"paused_tenth": func(f *fleet) { f.pauseHosts(f.shuffleHosts()[:len(f.hosts)/10]...) },
	}
}

// measureHeal returns the longest delay of a record after a fault of the given duration has healed under load.
func (f *fleet) measureHeal(injectFault func(*fleet), duration time.Duration, grantsPerSecond int) time.Duration {
	arrivals := f.trackArrivals()
	injectFault(f)
	f.runGrants(grantsPerSecond, duration)
	f.healFaults()
	healedAt := f.scheduler.Now()
	f.network.ResetTraffic()
	clear(f.counters)
	f.runGrants(grantsPerSecond, 2*time.Second)
	f.runUntil(time.Minute, "convergence", f.isConverged)
	return arrivals.computeMaxDelay(healedAt)
}

func BenchmarkHeal(b *testing.B) {
	faults := listFaults()
	for _, name := range slices.Sorted(maps.Keys(faults)) {
		for _, duration := range []time.Duration{time.Second, 3 * time.Second, 12 * time.Second} {
			runFleetBenchmark(b, fmt.Sprintf("%s/%s", name, duration), func(f *fleet) map[string]float64 {
				delay, hostCount := f.measureHeal(faults[name], duration, 100), float64(len(f.hosts))
				return map[string]float64{
					"convergence-s":    delay.Seconds(),
					"B/host":           float64(f.network.Sent.Bytes) / hostCount,
					"dials/host":       float64(f.network.Sent.Dials) / hostCount,
					"comparisons/host": float64(f.countPulls()) / hostCount,
				}
			})
		}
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

// BenchmarkCatchUp heals a fault among 180 hosts with about 80,000 ranges, while 2,000
// grants a second and a poll each second continue.
func BenchmarkCatchUp(b *testing.B) {
	for _, name := range []string{"site_split", "random_half", "paused_tenth"} {
		b.Run(name, func(b *testing.B) {
			for randomSeed := uint64(1); b.Loop(); randomSeed++ {
				f := startCluster(b, randomSeed, fleetCIDR, 90, 60, 30)
				f.fragmentRing(50_000)
				delay := f.measureHeal(listFaults()[name], 10*time.Second, 2000)
				for range 8 {
					f.pickHost().Broadcast(messaging.Site, epochKind, 0)
					f.runGrants(2000, time.Second)
				}
				b.Logf("seed %d: %.2f records pulled per new record, %d kB per host, convergence in %.2f s, %d pulls, %d by hash",
					randomSeed, f.computePullRatio(), int(f.network.Sent.Bytes)/len(f.hosts)/1000, delay.Seconds(), f.countPulls(), f.counters["overlay.ring_comparisons"])
			}
		})
	}
}

// discardingLog keeps the cost of the simulated disk out of a benchmark.
type discardingLog struct{}

func (discardingLog) Append(env.EntryKind, []byte) uint64 { return 1 }

// BenchmarkLearnedRecord reports the real time that a host needs to receive, merge, log and relay
// one record, among 300 hosts with a ring of about 50,000 ranges.
func BenchmarkLearnedRecord(b *testing.B) {
	const grantsPerSecond = 2000
	f := startCluster(b, 1, fleetCIDR, 150, 100, 50)
	for _, current := range f.hosts {
		*current.Environment.Log = *env.NewLog(discardingLog{})
	}
	f.fragmentRing(30_000)
	for b.Loop() {
		f.runGrants(grantsPerSecond, time.Second)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*grantsPerSecond*len(f.hosts)), "ns/record")
}
