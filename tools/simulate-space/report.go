package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/protocol/node"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/testbed/trace"
)

const (
	refusalWindow = 2 * time.Second
	// A run of up to maxAuditedDuration samples all free counts every availabilityInterval.
	availabilityInterval = 10 * time.Millisecond
	maxAuditedDuration   = time.Hour
	starvedLatency       = 10 * time.Millisecond
	windowSeconds        = 10
	// burstSettleTime lets gossip deliver the last grant of a burst.
	burstSettleTime = 3 * time.Second
)

// startCounts classifies the starts of an interval.
type startCounts struct {
	total int
	// starved counts the starts that waited over starvedLatency or were refused.
	starved int
	// reusedEarly counts the starts that got an address within its reuse delay, and
	// reusedSoon those within the first third of it.
	reusedEarly, reusedSoon int
}

func (c startCounts) String() string {
	computePercent := func(count int) float64 { return 100 * float64(count) / float64(max(c.total, 1)) }
	return fmt.Sprintf("count=%d starved=%d starved_percent=%.3f reused_early_percent=%.1f reused_soon_percent=%.1f",
		c.total, c.starved, computePercent(c.starved), computePercent(c.reusedEarly), computePercent(c.reusedSoon))
}

// measurement holds the figures of the measured phase.
type measurement struct {
	isMeasuring     bool
	startedAt       time.Duration
	initialCounters env.Counters
	// readyAt holds, by offset, the virtual time at which the reuse delay ends.
	readyAt                     []time.Duration
	phaseStarts, intervalStarts startCounts
	// secondStarts holds the starts of each second of the phase.
	secondStarts []startCounts
	// peakRing has the maxima of the printed samples.
	peakRing     ringSize
	refusalCount int
	// suspectRefusalCount counts the refusals while some host, reachable or not, had space throughout refusalWindow.
	suspectRefusalCount int
	// waitLatencies holds the latency of each start that its host could not serve at once.
	waitLatencies []time.Duration
	burstReports  []string
	firstStarts   []firstStart
}

// firstStart is the first start of a joiner, which began to serve joinTime after its own start. call is nil if it had space.
type firstStart struct {
	joinTime time.Duration
	call     *simulator.Call[block.Offset]
}

func (m *measurement) printFirstStarts(output io.Writer) {
	if len(m.firstStarts) == 0 {
		return
	}
	var durations []time.Duration
	starvedCount := 0
	for _, start := range m.firstStarts {
		if start.call != nil {
			start.joinTime += start.call.Latency
			if start.call.Err != nil || start.call.Latency > starvedLatency {
				starvedCount++
			}
		}
		durations = append(durations, start.joinTime)
	}
	slices.Sort(durations)
	fmt.Fprintf(output, "joiners: count=%d first_starts_starved=%d first_address_median_ms=%d first_address_max_ms=%d\n",
		len(durations), starvedCount, durations[len(durations)/2].Milliseconds(), slices.Max(durations).Milliseconds())
}

func (r *replay) recordStart(offset block.Offset, latency time.Duration, err error) {
	if latency > 0 {
		r.waitLatencies = append(r.waitLatencies, latency)
	}
	second := int((r.cluster.Now() - latency - r.startedAt) / time.Second)
	for len(r.secondStarts) <= second {
		r.secondStarts = append(r.secondStarts, startCounts{})
	}
	for _, counts := range []*startCounts{&r.phaseStarts, &r.intervalStarts, &r.secondStarts[second]} {
		counts.total++
		if err != nil || latency > starvedLatency {
			counts.starved++
		}
		if err == nil && r.cluster.Now() < r.readyAt[offset] {
			counts.reusedEarly++
		}
		if err == nil && r.cluster.Now() < r.readyAt[offset]-node.DefaultReuseDelay*2/3 {
			counts.reusedSoon++
		}
	}
}

// computeWaitQuantile returns a quantile of waitLatencies in milliseconds, or 0 if no start has waited.
func (m *measurement) computeWaitQuantile(quantile float64) float64 {
	if len(m.waitLatencies) == 0 {
		return 0
	}
	slices.Sort(m.waitLatencies)
	return m.waitLatencies[int(quantile*float64(len(m.waitLatencies)-1))].Seconds() * 1000
}

// computeWorstStarvedPercent returns the highest starved share of any windowSeconds.
func (m *measurement) computeWorstStarvedPercent() (worst float64) {
	for first := range m.secondStarts {
		var window startCounts
		for _, counts := range m.secondStarts[max(0, min(first, len(m.secondStarts)-windowSeconds)):min(first+windowSeconds, len(m.secondStarts))] {
			window.total, window.starved = window.total+counts.total, window.starved+counts.starved
		}
		worst = max(worst, 100*float64(window.starved)/float64(max(window.total, 1)))
	}
	return worst
}

// recordRefusal applies to the warm-up too.
func (r *replay) recordRefusal() {
	r.refusalCount++
	if slices.ContainsFunc(r.hosts, func(other *host) bool { return r.cluster.Now()-other.unavailableAt > refusalWindow }) {
		r.suspectRefusalCount++
	}
}

func (r *replay) sampleAvailability() {
	for _, member := range r.hosts {
		if !member.isResponsive() || member.Node.Allocator.Counts().Free == 0 {
			member.unavailableAt = r.cluster.Now()
		}
	}
	r.cluster.AfterFunc(availabilityInterval, r.sampleAvailability)
}

func (r *replay) scheduleMeasurement(header trace.Header, output io.Writer) {
	if r.parameters.Duration <= maxAuditedDuration {
		r.sampleAvailability()
	}
	r.cluster.AfterFunc(header.MeasureFrom.Duration(), func() {
		r.isMeasuring, r.startedAt = true, r.cluster.Now()
		for _, member := range r.hosts {
			member.Disk.SyncLatency = r.syncLatency
			r.startStalls(member)
		}
		r.cluster.Network.ResetTraffic()
		r.cluster.Network.CPUShare, r.initialCounters = r.cpuShare, r.cluster.SumCounters()
	})
	for index := 0; index <= r.sampleCount && r.sampleCount > 0; index++ {
		elapsed := r.parameters.Duration / time.Duration(r.sampleCount) * time.Duration(index)
		r.cluster.AfterFunc(header.MeasureFrom.Duration()+elapsed, func() {
			size := r.measureRing()
			r.peakRing = ringSize{max(r.peakRing.meanRanges, size.meanRanges), max(r.peakRing.meanCIDRs, size.meanCIDRs), max(r.peakRing.maxCIDRs, size.maxCIDRs)}
			fmt.Fprintf(output, "%9v fill=%.3f %v starts: %v\n", elapsed.Round(time.Second), r.measureFill(), size, r.intervalStarts)
			r.intervalStarts = startCounts{}
		})
	}
}

func (r *replay) measureFill() float64 {
	heldCount := 0
	for _, member := range r.hosts {
		heldCount += member.Node.Allocator.Counts().Held
	}
	return float64(heldCount) / float64(r.cluster.Block.Size())
}

func (r *replay) countRanges() int { return r.hosts[0].Node.Replica.Ring().CountRanges() }

// ringSize holds the numbers of ranges and of CIDRs per host.
type ringSize struct {
	meanRanges, meanCIDRs float64
	maxCIDRs              int
}

func (s ringSize) String() string {
	return fmt.Sprintf("ranges=%.2f cidrs=%.2f max_cidrs=%d", s.meanRanges, s.meanCIDRs, s.maxCIDRs)
}

func (r *replay) measureRing() ringSize {
	totalCount, maxCount, hostCount := 0, 0, float64(len(r.hosts))
	for _, member := range r.hosts {
		cidrCount := len(member.Node.Allocator.CopySpace().Owned.ListAligned())
		totalCount, maxCount = totalCount+cidrCount, max(maxCount, cidrCount)
	}
	return ringSize{float64(r.countRanges()) / hostCount, float64(totalCount) / hostCount, maxCount}
}

func (r *replay) measureBurst(burst trace.Burst) {
	lowHostCount, initialRangeCount := 0, r.countRanges()
	for _, name := range burst.Hosts {
		if r.byName[name].Node.Allocator.Counts().Free < burst.FreeLimit {
			lowHostCount++
		}
	}
	initialGrantCounts := make(map[*simulator.Host]uint64)
	for _, donor := range r.cluster.Hosts {
		initialGrantCounts[donor] = donor.Counters["refill.grants_sent"]
	}
	initialDialCount := r.cluster.Network.Sent.Dials
	r.cluster.AfterFunc(burst.Duration.Duration()+burstSettleTime, func() {
		var totalCount, maxCount uint64
		for donor, initialCount := range initialGrantCounts {
			grantCount := donor.Counters["refill.grants_sent"] - initialCount
			totalCount, maxCount = totalCount+grantCount, max(maxCount, grantCount)
		}
		r.burstReports = append(r.burstReports, fmt.Sprintf("burst: hosts=%d hosts_below_free_limit=%d grants=%d busiest_donor_grants=%d dials=%d new_ranges=%d",
			len(burst.Hosts), lowHostCount, totalCount, maxCount, r.cluster.Network.Sent.Dials-initialDialCount, r.countRanges()-initialRangeCount))
	})
}

func (r *replay) printReport(output io.Writer) {
	counters := r.cluster.SumCounters()
	for name, count := range r.initialCounters {
		counters[name] -= count
	}
	for _, line := range r.burstReports {
		fmt.Fprintln(output, line)
	}
	fmt.Fprintf(output, "starts: %v waited=%d refused=%d refused_despite_space=%d median_wait_ms=%.1f max_latency_ms=%.1f\n",
		r.phaseStarts, counters["refill.requests_waited"], r.refusalCount, r.suspectRefusalCount,
		r.computeWaitQuantile(0.5), r.computeWaitQuantile(1))
	r.printFirstStarts(output)
	traffic, grantCount := r.cluster.Network.Sent, counters["refill.grants_received"]
	fmt.Fprintf(output, "grants: count=%d requests_per_grant=%.2f dials_per_grant=%.3f\n", grantCount,
		float64(counters["refill.requests_sent"])/float64(max(grantCount, 1)), float64(traffic.Dials)/float64(max(grantCount, 1)))
	seconds := (r.cluster.Now() - r.startedAt).Seconds()
	hostSeconds := float64(len(r.hosts)) * seconds
	fmt.Fprintf(output, "per host: %s bytes_per_second=%.0f frames_per_second=%.2f\n", r.measureRing(), float64(traffic.Bytes)/hostSeconds, float64(traffic.Frames)/hostSeconds)
	fmt.Fprintf(output, "matchmaking: reports_per_host_second=%.2f totals_per_host_second=%.2f records_per_start=%.3f\n",
		float64(counters["matchmaking.reports_sent"])/hostSeconds, float64(counters["matchmaking.totals_sent"])/hostSeconds,
		float64(counters["ownership.ranges_adopted"]+counters["ownership.coalesces_written"])/float64(max(r.phaseStarts.total, 1)))
	fmt.Fprintf(output, "peak: %v starved_percent=%.3f\n", r.peakRing, r.computeWorstStarvedPercent())
	hostBytes, sitePairBytes := r.measureBusiestTraffic()
	fmt.Fprintf(output, "busiest: host_bytes_per_second=%.0f site_pair_bytes_per_second=%.0f\n", float64(hostBytes)/seconds, float64(sitePairBytes)/seconds)
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		if r.showsCounters && counters[name] > 0 {
			fmt.Fprintf(output, "%12d  %s\n", counters[name], name)
		}
	}
}

// measureBusiestTraffic returns the most bytes that one host, and one pair of sites, has sent.
func (r *replay) measureBusiestTraffic() (hostBytes, sitePairBytes uint64) {
	sites := map[string]bool{}
	for _, member := range r.hosts {
		hostBytes, sites[member.Config.Site] = max(hostBytes, member.Machine.Sent.Bytes), true
	}
	for first := range sites {
		for second := range sites {
			if first < second {
				sitePairBytes = max(sitePairBytes, r.cluster.Network.Path(first, second).Sent.Bytes+r.cluster.Network.Path(second, first).Sent.Bytes)
			}
		}
	}
	return hostBytes, sitePairBytes
}
