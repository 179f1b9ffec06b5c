package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator"
)

// fleet is 1,800 simulated hosts in three sites. site is the largest, with 900.
type fleet struct {
	*simulator.Cluster
	site []*simulator.Host
}

// BenchmarkFleet reports the virtual time of each operation in a fleet of 1,800
// hosts, and the traffic and epochs of the whole fleet until 5 s after it.
func BenchmarkFleet(b *testing.B) {
	operations := []struct {
		name string
		run  func(*testing.B, fleet) time.Duration
	}{
		{"JoinOne", func(b *testing.B, f fleet) time.Duration { return f.joinHosts(b, "a", 1) }},
		{"Join300", func(b *testing.B, f fleet) time.Duration { return f.joinHosts(b, "a", 300) }},
		{"JoinNewSite300", func(b *testing.B, f fleet) time.Duration { return f.joinHosts(b, "d", 300) }},
		{"TenRounds", func(b *testing.B, f fleet) time.Duration { return f.runRounds(b, 10) }},
		{"JoinWhileHostsDie", func(b *testing.B, f fleet) time.Duration { return f.joinWhileHostsDie(b, 500, time.Minute) }},
		{"Export1000", func(b *testing.B, f fleet) time.Duration { return f.exportAddresses(b, 1000) }},
		{"DestroyMember", func(b *testing.B, f fleet) time.Duration {
			return f.destroyHost(b, listNonVoters(f.Cluster, f.site)[0])
		}},
		{"DestroyFirstVoter", func(b *testing.B, f fleet) time.Duration {
			return f.destroyHost(b, listVoters(f.Cluster, f.site[0])[0])
		}},
		{"LeaveVoter", func(b *testing.B, f fleet) time.Duration {
			call := listVoters(f.Cluster, f.site[0])[0].Leave().Wait()
			require.NoError(b, call.Err)
			return call.Latency
		}},
		{"AddBlock", func(b *testing.B, f fleet) time.Duration { return f.addBlock(b) }},
		{"AddBlockWithSuspendedHost", func(b *testing.B, f fleet) time.Duration {
			listNonVoters(f.Cluster, f.site)[0].CutPower()
			f.RunFor(20 * time.Second)
			return f.addBlock(b)
		}},
		{"AddBlockWhileHostStops", func(b *testing.B, f fleet) time.Duration {
			stopping := listNonVoters(f.Cluster, f.site)[0]
			stopping.Kernel.ScanDuration = time.Hour
			f.AfterFunc(time.Second, stopping.CutPower)
			return f.addBlock(b)
		}},
		{"HealSiteCut", func(_ *testing.B, f fleet) time.Duration {
			f.Isolate(listNonVoters(f.Cluster, f.site)[:400]...)
			f.RunFor(20 * time.Second)
			f.Heal()
			return f.RequireWithin(time.Minute, f.ExplainStrandedSpace)
		}},
	}
	for _, operation := range operations {
		b.Run(operation.name, func(b *testing.B) {
			var worst time.Duration
			var byteCount, frameCount, dialCount, epochCount uint64
			for seed := uint64(1); b.Loop(); seed++ {
				f := createFleet(b, seed)
				sentBefore, decidedBefore := f.Network.Sent, f.SumCounters()["membership.epoch_decided"]
				worst = max(worst, operation.run(b, f))
				f.RunFor(5 * time.Second)
				sent := f.Network.Sent.Subtract(sentBefore)
				byteCount, frameCount, dialCount = byteCount+sent.Bytes, frameCount+sent.Frames, dialCount+sent.Dials
				epochCount += f.SumCounters()["membership.epoch_decided"] - decidedBefore
			}
			b.ReportMetric(worst.Seconds(), "worst-virtual-s")
			b.ReportMetric(float64(byteCount)/float64(b.N)/1800, "B/host")
			b.ReportMetric(float64(frameCount)/float64(b.N), "frames")
			b.ReportMetric(float64(dialCount)/float64(b.N), "dials")
			b.ReportMetric(float64(epochCount)/float64(b.N), "epochs")
		})
	}
}

func createFleet(b *testing.B, seed uint64) fleet {
	cluster := simulator.NewForTest(b, simulator.Options{Seed: seed, CIDR: "10.32.0.0/12", IsLarge: true, HasFenceHook: true})
	site := cluster.AddHosts("a", 900)
	cluster.SetSeeds(site[0], cluster.AddHosts("b", 600)[0], cluster.AddHosts("c", 300)[0])
	cluster.Bootstrap()
	cluster.RunFor(time.Minute)
	return fleet{cluster, site}
}

func (f fleet) measureUntil(b *testing.B, isDone func() bool) time.Duration {
	startedAt := f.Now()
	require.True(b, f.PollUntil(time.Minute, isDone))
	return f.Now() - startedAt
}

func (f fleet) joinHosts(b *testing.B, site string, count int) time.Duration {
	joiners := slices.Clone(f.AddHosts(site, count))
	return f.measureUntil(b, func() bool {
		joiners = slices.DeleteFunc(joiners, (*simulator.Host).IsServing)
		return len(joiners) == 0
	})
}

// exportAddresses has hosts of another site claim addresses of the large site's
// hosts, 200 a second, and returns the highest latency.
func (f fleet) exportAddresses(b *testing.B, count int) (worst time.Duration) {
	var calls []*simulator.Call[block.Offset]
	for index := range count {
		donor := f.site[index%len(f.site)]
		owned := donor.Node.Replica.Ring().ListOwnedRanges(donor.ID())[0]
		calls = append(calls, f.Hosts[len(f.Hosts)-1-index%300].Claim((owned.First+owned.End)/2))
		f.RunFor(5 * time.Millisecond)
	}
	for _, call := range calls {
		require.NoError(b, call.Wait().Err)
		worst = max(worst, call.Latency)
	}
	return worst
}

func (f fleet) destroyHost(b *testing.B, host *simulator.Host) time.Duration {
	id, observer := host.ID(), f.Hosts[len(f.Hosts)-1]
	host.Destroy()
	return f.measureUntil(b, func() bool { return observer.Node.Replica.Epoch(id.Domain).IsRetired(id) })
}

func (f fleet) addBlock(b *testing.B) time.Duration {
	call := listVoters(f.Cluster, f.site[0])[1].AddBlock("10.48.0.0/16").Wait()
	require.NoError(b, call.Err)
	return call.Latency
}

func (f fleet) runRounds(b *testing.B, count int) (total time.Duration) {
	requester := listVoters(f.Cluster, f.site[0])[0]
	for range count {
		number := getEpoch(requester).Number
		requester.RunOnLoop("request", requester.Node.Membership.RequestRound)
		total += f.measureUntil(b, func() bool { return getEpoch(requester).Number > number })
		f.RunFor(time.Second)
	}
	return total
}

// joinWhileHostsDie joins joinerCount hosts to the large site within duration. Every twentieth
// is destroyed at once. It returns the 99th percentile of the time to an address.
func (f fleet) joinWhileHostsDie(b *testing.B, joinerCount int, duration time.Duration) time.Duration {
	var latencies []time.Duration
	for index := range joinerCount {
		joiner, startedAt := f.AddHost("a"), f.Now()
		var call *simulator.Call[block.Offset]
		var advance func()
		advance = func() {
			switch {
			case call != nil && call.IsDone && call.Err == nil:
				latencies = append(latencies, f.Now()-startedAt)
				if index%20 == 0 {
					joiner.Destroy()
				}
				return
			case joiner.IsServing() && (call == nil || call.IsDone):
				call = joiner.AllocateNext()
			}
			f.AfterFunc(5*time.Millisecond, advance)
		}
		f.AfterFunc(time.Millisecond, advance)
		f.RunFor(duration / time.Duration(joinerCount))
	}
	f.measureUntil(b, func() bool { return len(latencies) == joinerCount })
	slices.Sort(latencies)
	return latencies[joinerCount*99/100]
}
