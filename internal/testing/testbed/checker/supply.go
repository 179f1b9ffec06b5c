package checker

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"go4.org/netipx"

	"ringlet/internal/testing/testbed/history"
)

// reuseDelay is the daemons' default.
const reuseDelay = 30 * history.Second

// fillBands are the lower ends of the fills for which starts are reported separately.
var fillBands = []float64{0, 0.90, 0.97, 0.99}

// SupplyReport shows how well space moved between hosts in the measured phase.
type SupplyReport struct {
	// PeakFill is the highest share of the block that was held at a start.
	PeakFill float64 `json:"peak_fill"`
	// Bands omits the fills at which nothing started.
	Bands            []FillBand `json:"bands"`
	GrantCount       int        `json:"grant_count"`
	RequestsPerGrant float64    `json:"requests_per_grant"`
	DialsPerGrant    float64    `json:"dials_per_grant"`
	// EarlyReuseCount starts got an address that was released less than 30 s earlier.
	EarlyReuseCount int     `json:"early_reuse_count"`
	EarlyReuseShare float64 `json:"early_reuse_share"`
	// SoonReuseCount is the part of EarlyReuseCount that was released less than 10 s earlier.
	SoonReuseCount int          `json:"soon_reuse_count"`
	SoonReuseShare float64      `json:"soon_reuse_share"`
	CIDRsPerHost   Distribution `json:"cidrs_per_host"`
}

// FillBand covers the starts from MinFill up to the next band.
type FillBand struct {
	MinFill float64 `json:"min_fill"`
	StartStatistics
}

// measureSupply needs holdings in the order of checkUniqueness.
func (r *run) measureSupply(holdings []holding, counters map[string]int64) SupplyReport {
	report := SupplyReport{GrantCount: sumCounters(counters, ".grants_received"), CIDRsPerHost: r.countCIDRs()}
	report.RequestsPerGrant = computeShare(sumCounters(counters, ".requests_sent"), report.GrantCount)
	report.DialsPerGrant = computeShare(sumCounters(counters, ".dials"), report.GrantCount)

	var beginTimes, endTimes []history.Microseconds
	for index, held := range holdings {
		beginTimes, endTimes = append(beginTimes, held.From), append(endTimes, held.Until)
		if previous := holdings[max(0, index-1)]; index > 0 && previous.address == held.address &&
			held.From >= history.FromTraceTime(r.header.MeasureFrom) && held.From-previous.Until < reuseDelay {
			report.EarlyReuseCount++
			if held.From-previous.Until < reuseDelay/3 {
				report.SoonReuseCount++
			}
		}
	}
	slices.Sort(beginTimes)
	slices.Sort(endTimes)
	starts, _ := r.listStarts(r.hosts)
	report.EarlyReuseShare = computeShare(report.EarlyReuseCount, len(starts))
	report.SoonReuseShare = computeShare(report.SoonReuseCount, len(starts))

	startsByBand := make([]startList, len(fillBands))
	for _, start := range starts {
		begunCount, _ := slices.BinarySearch(beginTimes, start.scheduled)
		endedCount, _ := slices.BinarySearch(endTimes, start.scheduled)
		fill := computeShare(begunCount-endedCount, r.countAddresses(start.scheduled))
		report.PeakFill = max(report.PeakFill, fill)
		index, isFound := slices.BinarySearchFunc(fillBands, fill, cmp.Compare)
		if !isFound {
			index = max(0, index-1)
		}
		startsByBand[index] = append(startsByBand[index], start)
	}
	for index, band := range startsByBand {
		if len(band) > 0 {
			report.Bands = append(report.Bands, FillBand{fillBands[index], band.summarizePeriod(band[0].scheduled, never)})
		}
	}
	return report
}

func sumCounters(counters map[string]int64, nameSuffix string) (sum int) {
	for name, count := range counters {
		if strings.HasSuffix(name, nameSuffix) {
			sum += int(count)
		}
	}
	return sum
}

// countCIDRs counts the routes that each owner of the final ring needs.
func (r *run) countCIDRs() Distribution {
	builders := map[string]*netipx.IPSetBuilder{}
	for index := 0; index < len(r.hosts) && len(builders) == 0; index++ {
		for _, owned := range r.findFinalRanges(r.hosts[index]) {
			if builders[owned.Owner] == nil {
				builders[owned.Owner] = &netipx.IPSetBuilder{}
			}
			builders[owned.Owner].AddRange(netipx.IPRangeFrom(owned.First, owned.Last))
		}
	}
	var counts []float64
	for builder := range maps.Values(builders) {
		owned, _ := builder.IPSet() // checkCoverage reports an invalid range.
		counts = append(counts, float64(len(owned.Prefixes())))
	}
	return summarizeValues(counts)
}
