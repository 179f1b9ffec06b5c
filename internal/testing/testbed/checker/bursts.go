package checker

import (
	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/trace"
)

// BurstReport describes one deploy burst.
type BurstReport struct {
	Interval
	HostCount int `json:"host_count"`
	// QualifiedHostCount of the hosts had fewer than FreeLimit free addresses in
	// their last sample before the burst. A burst onto the others tests nothing.
	FreeLimit          int          `json:"free_limit"`
	QualifiedHostCount int          `json:"qualified_host_count"`
	FreeBefore         Distribution `json:"free_before"`
	// FreeAfter shows whether the bursting hosts took more than they needed.
	FreeAfter Distribution `json:"free_after"`
	// Starts covers only the bursting hosts.
	Starts StartStatistics `json:"starts"`
	// SyncFloor and MemoryFloor cover the repetitions against the floor servers.
	SyncFloor        StartStatistics `json:"sync_floor"`
	MemoryFloor      StartStatistics `json:"memory_floor"`
	SyncMilliseconds Distribution    `json:"disk_probe_ms"`
	// GrantsPerDonor covers the hosts that made at least one grant.
	GrantsPerDonor   Distribution `json:"grants_per_donor"`
	BusiestDonor     string       `json:"busiest_donor"`
	RangeCountBefore int          `json:"range_count_before"`
	RangeCountAfter  int          `json:"range_count_after"`
}

func (r *run) measureBursts() (reports []BurstReport) {
	for _, burst := range r.header.Bursts {
		from := history.FromTraceTime(burst.At)
		report := BurstReport{Interval: Interval{from, from + history.FromTraceTime(burst.Duration)}, FreeLimit: burst.FreeLimit}
		r.measureRecipients(&report, burst)
		r.measureDonors(&report)
		report.SyncMilliseconds = r.summarizeSyncTimes(report.Interval)
		reports = append(reports, report)
	}
	return reports
}

func (r *run) measureRecipients(report *BurstReport, burst trace.Burst) {
	var hosts []*host
	var freeBefore, freeAfter []float64
	for _, name := range burst.Hosts {
		h := r.hostsByName[name]
		if h == nil {
			continue
		}
		hosts = append(hosts, h)
		if samples := h.listSamplesAround(report.getSettlingPeriod()); samples != nil {
			before, after := samples[0], samples[len(samples)-1]
			freeBefore, freeAfter = append(freeBefore, float64(before.freeCount)), append(freeAfter, float64(after.freeCount))
			if before.freeCount < burst.FreeLimit {
				report.QualifiedHostCount++
			}
		}
	}
	starts, _ := r.listStarts(hosts)
	report.HostCount, report.Starts = len(hosts), starts.summarizePeriod(report.From, report.Until-report.From)
	report.SyncFloor, report.MemoryFloor = summarizeFloor(hosts, trace.SyncFloor), summarizeFloor(hosts, trace.MemoryFloor)
	report.FreeBefore, report.FreeAfter = summarizeValues(freeBefore), summarizeValues(freeAfter)
}

// summarizeFloor relies on each host taking part in one burst at most.
func summarizeFloor(hosts []*host, op trace.Op) StartStatistics {
	var starts startList
	for _, h := range hosts {
		starts = append(starts, h.floorRequests[op]...)
	}
	return starts.sortByTime().summarizePeriod(0, never)
}

func (r *run) measureDonors(report *BurstReport) {
	var grantCounts []float64
	var busiestCount int64
	for _, h := range r.hosts {
		samples := h.listSamplesAround(report.getSettlingPeriod())
		if samples == nil {
			continue
		}
		before, after := samples[0], samples[len(samples)-1]
		report.RangeCountBefore = max(report.RangeCountBefore, before.rangeCount)
		report.RangeCountAfter = max(report.RangeCountAfter, after.rangeCount)
		grantCount := after.grantCount - before.grantCount
		if grantCount > 0 {
			grantCounts = append(grantCounts, float64(grantCount))
		}
		if grantCount > busiestCount {
			report.BusiestDonor, busiestCount = h.Name, grantCount
		}
	}
	report.GrantsPerDonor = summarizeValues(grantCounts)
}

// getSettlingPeriod extends the burst until its last request must have a reply.
func (b *BurstReport) getSettlingPeriod() Interval {
	return Interval{b.From, b.Until + refusalDeadline}
}
