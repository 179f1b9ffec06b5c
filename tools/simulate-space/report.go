package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/network"
	"ringlet/internal/testing/testbed/trace"
)

const (
	refusalWindow = 2 * time.Second
	// A run of up to maxAuditedDuration samples all free counts every availabilityInterval.
	availabilityInterval = 10 * time.Millisecond
	maxAuditedDuration   = time.Hour
	lateLatency          = 10 * time.Millisecond
	// burstSettleTime lets gossip deliver the last grant of a burst.
	burstSettleTime = 3 * time.Second
)

// measurement holds the figures of the measured phase.
type measurement struct {
	isMeasuring                         bool
	startedAt                           time.Duration
	initialTraffic                      network.Traffic
	initialCounters                     env.Counters
	startCount, lateCount, refusalCount int
	// suspectRefusalCount counts the refusals while some host, reachable or not, had space throughout refusalWindow.
	suspectRefusalCount int
	maxLatency          time.Duration
	burstReports        []string
}

func (r *replay) recordStart(call *simulator.Call[block.Offset]) {
	r.startCount++
	r.maxLatency = max(r.maxLatency, call.Latency)
	if call.Err != nil || call.Latency > lateLatency {
		r.lateCount++
	}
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
		}
		r.initialTraffic, r.initialCounters = r.cluster.Network.Sent, r.cluster.SumCounters()
	})
	for index := 0; index <= r.sampleCount && r.sampleCount > 0; index++ {
		elapsed := r.parameters.Duration / time.Duration(r.sampleCount) * time.Duration(index)
		r.cluster.AfterFunc(header.MeasureFrom.Duration()+elapsed, func() {
			fmt.Fprintf(output, "%10v  %7d ranges  %6.2f per host  free:", elapsed.Round(time.Second), r.countRanges(), r.computeRangesPerHost())
			for _, site := range r.hosts[0].Node.Refill.ListSiteSpace() {
				fmt.Fprintf(output, " %s=%d", site.Site, site.FreeCount)
			}
			fmt.Fprintln(output)
		})
	}
}

func (r *replay) countRanges() int { return r.hosts[0].Node.Replica.Ring().CountRanges() }

func (r *replay) computeRangesPerHost() float64 {
	return float64(r.countRanges()) / float64(len(r.hosts))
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
		initialGrantCounts[donor] = donor.Counters["supply.grants_sent"]
	}
	initialDialCount := r.cluster.Network.Sent.Dials
	r.cluster.AfterFunc(burst.Duration.Duration()+burstSettleTime, func() {
		var totalCount, maxCount uint64
		for donor, initialCount := range initialGrantCounts {
			grantCount := donor.Counters["supply.grants_sent"] - initialCount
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
	fmt.Fprintf(output, "starts: count=%d late=%d late_percent=%.4f waited=%d refused=%d refused_despite_space=%d max_latency_ms=%.1f\n", r.startCount, r.lateCount,
		100*float64(r.lateCount)/float64(max(r.startCount, 1)), counters["supply.requests_waited"], r.refusalCount, r.suspectRefusalCount, r.maxLatency.Seconds()*1000)
	traffic := r.cluster.Network.Sent.Subtract(r.initialTraffic)
	hostSeconds := float64(len(r.hosts)) * (r.cluster.Now() - r.startedAt).Seconds()
	fmt.Fprintf(output, "per host: ranges=%.2f bytes_per_second=%.0f frames_per_second=%.2f hint_frames_per_second=%.2f\n", r.computeRangesPerHost(),
		float64(traffic.Bytes)/hostSeconds, float64(traffic.Frames)/hostSeconds, float64(counters["supply.hint_messages_sent"])/hostSeconds)
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		if r.showsCounters && counters[name] > 0 {
			fmt.Fprintf(output, "%12d  %s\n", counters[name], name)
		}
	}
}
