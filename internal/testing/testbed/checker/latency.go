package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
)

const (
	// LateThreshold is the time within which a start must have a durable address.
	LateThreshold = 10 * history.Millisecond
	// LateShareTarget applies to the worst window of lateWindow.
	LateShareTarget = 0.001
	lateWindow      = 10 * history.Second
	lateWindowStep  = 100 * history.Millisecond
	// maxTimelinePointCount keeps a long run's timeline and plot small.
	maxTimelinePointCount = 400
	minTimelineStep       = 250 * history.Millisecond
)

// StartStatistics describe the container starts that were scheduled in a period.
type StartStatistics struct {
	From       history.Microseconds `json:"from_us"`
	StartCount int                  `json:"start_count"`
	// LateCount includes FailedCount, the starts that got no address at all.
	LateCount   int `json:"late_count"`
	FailedCount int `json:"failed_count"`
	WaitedCount int `json:"waited_count"`
	// StarvedCount starts were refused, or were late and had waited for a peer.
	StarvedCount int     `json:"starved_count"`
	StarvedShare float64 `json:"starved_share"`
	LateShare    float64 `json:"late_share"`
	WaitedShare  float64 `json:"waited_share"`
	// Milliseconds run from the scheduled arrival to the reply.
	Milliseconds Distribution `json:"latency_ms"`
	// LagMilliseconds is the part by which the driver itself sent late.
	// LateByLagCount starts were late only because of it.
	LagMilliseconds Distribution `json:"driver_lag_ms"`
	LateByLagCount  int          `json:"late_by_driver_lag_count"`
}

// LatencyReport covers the measured phase. It excludes repeated allocations, and
// the HostDownCount starts whose own daemon was killed or paused.
type LatencyReport struct {
	Overall     StartStatistics `json:"overall"`
	WorstWindow StartStatistics `json:"worst_window"`
	// MostStarvedWindow has the highest starved share, as WorstWindow has the highest late share.
	MostStarvedWindow StartStatistics `json:"most_starved_window"`
	// WithoutFault covers the hosts that no fault hit during the run.
	WithoutFault  StartStatistics `json:"without_fault"`
	HostDownCount int             `json:"host_down_count"`
	// Ordinary and Claims divide the starts into those that accept any address and those that request a specific one.
	Ordinary StartKindReport `json:"ordinary"`
	Claims   StartKindReport `json:"claims"`
	// SyncMilliseconds are the times of the concurrent fdatasync probe.
	SyncMilliseconds Distribution      `json:"disk_probe_ms"`
	Timeline         []StartStatistics `json:"timeline"`
}

// StartKindReport covers one kind of start. Its window and its shares count only that kind.
type StartKindReport struct {
	Overall           StartStatistics `json:"overall"`
	MostStarvedWindow StartStatistics `json:"most_starved_window"`
}

// startList is sorted by scheduled time.
type startList []*request

func (r *request) isLate() bool {
	return r.Outcome != localapi.OK || r.Until-r.scheduled > LateThreshold
}

func (r *request) isStarved() bool { return r.isLate() && (r.Waited || r.Outcome != localapi.OK) }

// listStarts needs the isRepeat marks of checkContainers.
func (r *run) listStarts(hosts []*host) (starts startList, hostDownCount int) {
	measureFrom := history.FromTraceTime(r.header.MeasureFrom)
	for _, h := range hosts {
		for index := range h.requests {
			switch start := &h.requests[index]; {
			case start.isRelease || start.isRepeat || start.isSynthetic || start.scheduled < measureFrom:
			case h.wasDown(Interval{start.scheduled, start.Until}):
				hostDownCount++
			default:
				starts = append(starts, start)
			}
		}
	}
	return starts.sortByTime(), hostDownCount
}

func (s startList) sortByTime() startList {
	slices.SortFunc(s, func(first, second *request) int { return cmp.Compare(first.scheduled, second.scheduled) })
	return s
}

func (s startList) countBefore(at history.Microseconds) int {
	return sort.Search(len(s), func(index int) bool { return s[index].scheduled >= at })
}

// summarizePeriod covers the starts scheduled in [from, from+duration).
func (s startList) summarizePeriod(from, duration history.Microseconds) StartStatistics {
	starts := s[s.countBefore(from):s.countBefore(from+duration)]
	statistics := StartStatistics{From: from, StartCount: len(starts)}
	var latencies, lags []float64
	for _, start := range starts {
		latencies = append(latencies, (start.Until - start.scheduled).Milliseconds())
		if !start.isQueued {
			lags = append(lags, (start.From - start.scheduled).Milliseconds())
		}
		if start.Waited {
			statistics.WaitedCount++
		}
		if !start.isLate() {
			continue
		}
		statistics.LateCount++
		if start.isStarved() {
			statistics.StarvedCount++
		}
		if start.Outcome != localapi.OK {
			statistics.FailedCount++
		} else if !start.isQueued && start.Until-start.From <= LateThreshold {
			statistics.LateByLagCount++
		}
	}
	statistics.LateShare = computeShare(statistics.LateCount, len(starts))
	statistics.StarvedShare = computeShare(statistics.StarvedCount, len(starts))
	statistics.WaitedShare = computeShare(statistics.WaitedCount, len(starts))
	statistics.Milliseconds, statistics.LagMilliseconds = summarizeValues(latencies), summarizeValues(lags)
	return statistics
}

// findWorstWindow returns the start of the window with the highest share of isCounted.
// Windows stay within the starts' span, unless that is shorter than one window.
func (s startList) findWorstWindow(isCounted func(*request) bool) history.Microseconds {
	counts := make([]int, len(s)+1) // prefix sums
	for index, start := range s {
		counts[index+1] = counts[index]
		if isCounted(start) {
			counts[index+1]++
		}
	}
	worstFrom, worstShare := s[0].scheduled, 0.0
	for from := worstFrom; from+lateWindow-lateWindowStep <= s[len(s)-1].scheduled; from += lateWindowStep {
		first, end := s.countBefore(from), s.countBefore(from+lateWindow)
		if share := computeShare(counts[end]-counts[first], end-first); share > worstShare {
			worstFrom, worstShare = from, share
		}
	}
	return worstFrom
}

// summarizeKind covers the starts that request a specific address if isClaim is set, and otherwise the others.
func (s startList) summarizeKind(isClaim bool) StartKindReport {
	starts := slices.DeleteFunc(slices.Clone(s), func(start *request) bool { return start.claimed.IsValid() != isClaim })
	if len(starts) == 0 {
		return StartKindReport{}
	}
	return StartKindReport{
		Overall:           starts.summarizePeriod(starts[0].scheduled, never),
		MostStarvedWindow: starts.summarizePeriod(starts.findWorstWindow((*request).isStarved), lateWindow),
	}
}

func (r *run) measureLatency() LatencyReport {
	starts, hostDownCount := r.listStarts(r.hosts)
	report := LatencyReport{HostDownCount: hostDownCount}
	if len(starts) == 0 {
		return report
	}
	span := Interval{starts[0].scheduled, starts[len(starts)-1].scheduled}
	report.Overall = starts.summarizePeriod(span.From, never)
	healthyStarts, _ := r.listStarts(slices.DeleteFunc(slices.Clone(r.hosts), (*host).hasHadFault))
	report.WithoutFault = healthyStarts.summarizePeriod(span.From, never)
	report.WorstWindow = starts.summarizePeriod(starts.findWorstWindow((*request).isLate), lateWindow)
	report.MostStarvedWindow = starts.summarizePeriod(starts.findWorstWindow((*request).isStarved), lateWindow)
	report.Ordinary, report.Claims = starts.summarizeKind(false), starts.summarizeKind(true)
	report.SyncMilliseconds = r.summarizeSyncTimes(span)
	step := max(minTimelineStep, (span.Until-span.From)/maxTimelinePointCount)
	for from := span.From; from <= span.Until; from += step {
		report.Timeline = append(report.Timeline, starts.summarizePeriod(from, step))
	}
	return report
}

func (r *run) summarizeSyncTimes(period Interval) Distribution {
	var values []float64
	for _, probe := range r.diskProbes {
		if period.overlapsInterval(Interval{probe.At, probe.CompletedAt()}) {
			for _, syncTime := range probe.SyncTimes {
				values = append(values, syncTime.Milliseconds())
			}
		}
	}
	return summarizeValues(values)
}

func checkLocalSpeed(latency LatencyReport, shouldFail bool) *Verdict {
	verdict, worst := newVerdict(LocalSpeed), latency.WorstWindow
	verdict.Summary = fmt.Sprintf("late-start share %.4f%% in the worst 10 s window: %d of %d starts had no address within %v (target %.1f%%)",
		100*worst.LateShare, worst.LateCount, worst.StartCount, LateThreshold, 100*LateShareTarget)
	if worst.LateShare > LateShareTarget {
		verdict.Result, verdict.ViolationCount = Miss, worst.LateCount
		if shouldFail {
			verdict.Result = Fail
		}
	}
	return verdict
}
