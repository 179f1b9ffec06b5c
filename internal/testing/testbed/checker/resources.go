package checker

import (
	"maps"
	"slices"

	"ringlet/internal/testing/testbed/history"
)

// ResourceReport covers the measured phase, for the daemons that ran through all
// of it. PeakMegabytes also covers the others. CPU time includes answering the testbed's status requests.
type ResourceReport struct {
	BytesPerSecond Distribution `json:"bytes_sent_per_second_per_host"`
	// FramesPerSecond includes heartbeats. It is 0 for daemons that do not count frames.
	FramesPerSecond Distribution `json:"frames_sent_per_second_per_host"`
	// BytesPerSecondBySitePair sums both directions, and omits depots. Keys have the form "a/b".
	BytesPerSecondBySitePair map[string]float64 `json:"bytes_per_second_by_site_pair"`
	ResidentMegabytes        Distribution       `json:"resident_mb"`
	PeakMegabytes            Distribution       `json:"peak_resident_mb"`
	CPUPercent               Distribution       `json:"cpu_percent_of_core"`
	// RangeCountBefore and RangeCountAfter are the highest that any host reported.
	RangeCountBefore int `json:"range_count_before"`
	RangeCountAfter  int `json:"range_count_after"`
	// Counters sum the increases of the daemons' own counters.
	Counters map[string]int64 `json:"counters"`
}

// RangeCount is the highest range count that was sampled in one second.
type RangeCount struct {
	Second int `json:"second"`
	Count  int `json:"count"`
}

func (r *run) measureResources() ResourceReport {
	report := ResourceReport{BytesPerSecondBySitePair: map[string]float64{}, Counters: map[string]int64{}}
	var byteRates, frameRates, residentSizes, peakSizes, cpuShares []float64
	isDepot := func(site string) bool { return slices.Contains(r.header.Depots.Sites, site) }
	for _, h := range r.hosts {
		if len(h.resources) == 0 {
			continue
		}
		first, last := h.resources[0], h.resources[len(h.resources)-1]
		peakSizes = append(peakSizes, float64(max(first.Usage.PeakResidentBytes, last.Usage.PeakResidentBytes))/1e6)
		seconds := (last.At - first.At).Seconds()
		if first.Usage.PID != last.Usage.PID || seconds <= 0 {
			continue
		}
		byteRates = append(byteRates, float64(last.Status.BytesSent-first.Status.BytesSent)/seconds)
		frameRates = append(frameRates, float64(last.Status.FramesSent-first.Status.FramesSent)/seconds)
		residentSizes = append(residentSizes, float64(last.Usage.ResidentBytes)/1e6)
		cpuShares = append(cpuShares, 100*(last.Usage.CPUTime-first.Usage.CPUTime).Seconds()/seconds)
		report.RangeCountBefore = max(report.RangeCountBefore, first.Status.RangeCount)
		report.RangeCountAfter = max(report.RangeCountAfter, last.Status.RangeCount)
		for site, byteCount := range last.Status.BytesSentBySite {
			if site != h.Site && site != "" && !isDepot(site) && !isDepot(h.Site) {
				pair := min(site, h.Site) + "/" + max(site, h.Site)
				report.BytesPerSecondBySitePair[pair] += float64(byteCount-first.Status.BytesSentBySite[site]) / seconds
			}
		}
		for name, count := range last.Status.Counters {
			report.Counters[name] += count - first.Status.Counters[name]
		}
	}
	report.BytesPerSecond = summarizeValues(byteRates)
	report.FramesPerSecond = summarizeValues(frameRates)
	report.ResidentMegabytes = summarizeValues(residentSizes)
	report.PeakMegabytes = summarizeValues(peakSizes)
	report.CPUPercent = summarizeValues(cpuShares)
	return report
}

func (r *run) listRangeCounts() (counts []RangeCount) {
	countBySecond := map[int]int{}
	for _, h := range r.hosts {
		for _, sampled := range h.samples {
			second := int(sampled.From / history.Second)
			countBySecond[second] = max(countBySecond[second], sampled.rangeCount)
		}
	}
	for _, second := range slices.Sorted(maps.Keys(countBySecond)) {
		counts = append(counts, RangeCount{second, countBySecond[second]})
	}
	return counts
}
