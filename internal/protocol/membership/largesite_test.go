package membership_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/testing/simulator"
)

var largeSiteSize = flag.Int("site-size", 5000, "the number of hosts in BenchmarkLargeSite")

// BenchmarkLargeSite prints what operations in one large site cost its members and voters. Processor times are
// those of the simulated events, so they include the simulator's checks, and omit TLS and system calls.
func BenchmarkLargeSite(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cluster := simulator.NewForTest(b, simulator.Options{Seed: 1, CIDR: "10.32.0.0/12", IsLarge: true, HasFenceHook: true})
	f := fleet{cluster, cluster.AddHosts("a", *largeSiteSize)}
	f.Bootstrap()
	f.RunFor(10 * time.Second)
	f.runRounds(b, 2)
	f.printCosts("a round", func() time.Duration { return f.runRounds(b, 1) })
	// A whole minute needs over 19 GB.
	f.printCosts("1,600 joins a minute (p99)", func() time.Duration { return f.joinWhileHostsDie(b, 400, 15*time.Second) })
	countActive := func() int { return len(getEpoch(f.site[0]).ListActiveNodes()) }
	activeCount := countActive()
	f.printCosts("a fifth loses power", func() time.Duration {
		failed := slices.Clone(f.site[len(f.site)*4/5:])
		for _, host := range failed {
			host.CutPower()
		}
		return f.measureUntil(b, func() bool { return countActive() == activeCount-len(failed) })
	})
	f.printCosts("that fifth boots", func() time.Duration {
		for _, host := range f.site {
			host.Start()
		}
		return f.measureUntil(b, func() bool { return countActive() == activeCount })
	})
}

// hostCost is what one operation has cost one host.
type hostCost struct {
	processorTime, longestEvent time.Duration
	sentBytes, sentFrames       uint64
}

func readThreadTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

// printCosts measures runOperation and the 5 s after it.
func (f fleet) printCosts(name string, runOperation func() time.Duration) {
	costs, countersBefore, startedAt := map[*simulator.Host]*hostCost{}, f.SumCounters(), f.Now()
	sentBefore := map[*simulator.Host]hostCost{}
	for _, host := range f.Hosts {
		sentBefore[host] = hostCost{sentBytes: host.Machine.Sent.Bytes, sentFrames: host.Machine.Sent.Frames}
	}
	eventStart := readThreadTime()
	f.AfterHostEvent = func(host *simulator.Host) {
		now := readThreadTime()
		if costs[host] == nil {
			costs[host] = new(hostCost)
		}
		cost := costs[host]
		cost.processorTime += now - eventStart
		cost.longestEvent = max(cost.longestEvent, now-eventStart)
		cost.sentBytes = host.Machine.Sent.Bytes - sentBefore[host].sentBytes
		cost.sentFrames = host.Machine.Sent.Frames - sentBefore[host].sentFrames
		eventStart = now
	}
	latency := runOperation()
	f.RunFor(5 * time.Second)
	f.AfterHostEvent = nil
	fmt.Printf("%s: %v; costs over %v\n", name, latency, (f.Now() - startedAt).Round(time.Second))
	voters := listVoters(f.Cluster, f.site[0])
	printMedianCost("members", costs, f.site)
	printMedianCost("voters", costs, voters)
	printMedianCost("first voter", costs, voters[:1])
	counters := f.SumCounters()
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		if count := counters[name] - countersBefore[name]; count > 0 && strings.HasPrefix(name, "membership.") {
			fmt.Printf(" %s=%d", strings.TrimPrefix(name, "membership."), count)
		}
	}
	fmt.Println()
}

// printMedianCost prints the cost of the one of hosts that has the median processor time.
func printMedianCost(name string, costs map[*simulator.Host]*hostCost, hosts []*simulator.Host) {
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host *simulator.Host) bool { return costs[host] == nil })
	slices.SortFunc(hosts, func(first, second *simulator.Host) int {
		return cmp.Compare(costs[first].processorTime, costs[second].processorTime)
	})
	cost := costs[hosts[len(hosts)/2]]
	fmt.Printf("  %s: processor %v, longest event %v, sent %d bytes in %d frames\n",
		name, cost.processorTime, cost.longestEvent, cost.sentBytes, cost.sentFrames)
}
