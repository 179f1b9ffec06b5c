// Package report renders a checker's report as text and as an SVG plot.
package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"ringlet/internal/testing/testbed/checker"
)

// stallMilliseconds is a quarter of the time within which a daemon must answer.
const stallMilliseconds = 500

type textBuilder struct{ text []byte }

func (b *textBuilder) addLine(format string, arguments ...any) {
	b.text = append(fmt.Appendf(b.text, format, arguments...), '\n')
}

func (b *textBuilder) addRow(label, format string, arguments ...any) {
	b.addLine("  %-28s %s", label, fmt.Sprintf(format, arguments...))
}

// addDistribution omits an empty distribution.
func (b *textBuilder) addDistribution(label string, values checker.Distribution) {
	if values.Count > 0 {
		b.addRow(label, "p50 %.2f  p99 %.2f  p99.9 %.2f  max %.2f  mean %.2f  n=%d",
			values.P50, values.P99, values.P999, values.Max, values.Mean, values.Count)
	}
}

// FormatText returns the measurements of result, followed by its verdicts.
func FormatText(result *checker.Report) string {
	var b textBuilder
	b.addLine("Run: %d founding hosts on %d machine(s), block %s, network mode %s", result.FounderCount, result.MachineCount, result.CIDR, result.NetworkMode)
	b.addRow("operations", "%s", formatMap("%s %d", result.OpCounts))
	if result.MachineCount > 1 {
		b.addRow("clock skew allowance", "%v", result.ClockSkew)
	}
	if result.TimedOffsetStride > 1 {
		b.addRow("timed ring records", "1 in %d", result.TimedOffsetStride)
	}
	b.addLatency(result.Latency)
	b.addRefusals(result.Refusals)
	b.addSupply(result.Supply)
	b.addPools(result.Pools)
	for _, burst := range result.Bursts {
		b.addBurst(burst)
	}
	b.addLifecycle(result)
	b.addResources(result.Resources)
	b.addDistribution("load of a depot's link, %", result.Depots.LinkLoadPercent)
	b.addDistribution("links of a depot's host", result.Depots.LinksPerHost)
	b.addMachines(result.Machines)
	b.addTime(result)
	b.addVerdicts(result)
	return string(b.text)
}

func formatMap[Value any](entryFormat string, values map[string]Value) string {
	var entries []string
	for _, key := range slices.Sorted(maps.Keys(values)) {
		entries = append(entries, fmt.Sprintf(entryFormat, key, values[key]))
	}
	return strings.Join(entries, ", ")
}

func (b *textBuilder) addStarts(label string, starts checker.StartStatistics) {
	b.addRow(label, "%d starts, %.4f%% late (%d, of which %d failed and %d by driver lag), %.4f%% waited for a peer, %.4f%% starved",
		starts.StartCount, 100*starts.LateShare, starts.LateCount, starts.FailedCount, starts.LateByLagCount, 100*starts.WaitedShare, 100*starts.StarvedShare)
	b.addDistribution("  latency, ms", starts.Milliseconds)
	b.addDistribution("  driver lag, ms", starts.LagMilliseconds)
}

func (b *textBuilder) addStartKind(label string, kind checker.StartKindReport) {
	window := kind.MostStarvedWindow
	b.addRow(label, "%d starts, %.4f%% starved (%d); %.4f%% in their most starved window, from %.1f s",
		kind.Overall.StartCount, 100*kind.Overall.StarvedShare, kind.Overall.StarvedCount,
		100*window.StarvedShare, window.From.Seconds())
	b.addDistribution("  latency, ms", kind.Overall.Milliseconds)
}

func (b *textBuilder) addLatency(latency checker.LatencyReport) {
	b.addLine("\nContainer starts, timed from scheduled arrival")
	b.addStarts("measured phase", latency.Overall)
	if latency.WorstWindow.LateCount > 0 {
		b.addStarts(fmt.Sprintf("worst window, from %.1f s", latency.WorstWindow.From.Seconds()), latency.WorstWindow)
	}
	if window := latency.MostStarvedWindow; window.StarvedCount > 0 {
		b.addStarts(fmt.Sprintf("most starved, from %.1f s", window.From.Seconds()), window)
	}
	if latency.WithoutFault.StartCount < latency.Overall.StartCount {
		b.addStarts("on hosts without a fault", latency.WithoutFault)
	}
	if latency.Claims.Overall.StartCount > 0 {
		b.addStartKind("for any address", latency.Ordinary)
		b.addStartKind("for a specific address", latency.Claims)
	}
	b.addDistribution("fdatasync probe, ms", latency.SyncMilliseconds)
	b.addRow("own daemon killed or paused", "%d starts, not counted above", latency.HostDownCount)
}

func (b *textBuilder) addRefusals(counts checker.RefusalCounts) {
	if counts.ServedLate > 0 {
		b.addRow("served after over 2 s", "%d", counts.ServedLate)
	}
	if counts.Milliseconds.Count > 0 {
		b.addRow("refusals", "%d needless, %d without a proven donor, %d without a donor's quorum, %d by unadmitted hosts, %d claims, %d storage failures",
			counts.Needless, counts.WithoutDonor, counts.WithoutQuorum, counts.Unadmitted, counts.Claims, counts.StorageFailed)
		b.addRow("  on hosts without a fault", "%d", counts.WithoutFault)
		b.addDistribution("  free addresses in reach", counts.FreeAddresses)
		b.addDistribution("  time to refuse, ms", counts.Milliseconds)
	}
}

func (b *textBuilder) addPools(pools *checker.PoolReport) {
	if pools == nil {
		return
	}
	b.addLine("\nPools")
	for index, starts := range []checker.StartStatistics{pools.First, pools.Later} {
		b.addRow([]string{"first starts of a host", "later starts"}[index], "%d, %.4f%% waited, %.4f%% starved, %d refused",
			starts.StartCount, 100*starts.WaitedShare, 100*starts.StarvedShare, starts.FailedCount)
		b.addDistribution("  latency, ms", starts.Milliseconds)
	}
}

func (b *textBuilder) addSupply(supply checker.SupplyReport) {
	b.addLine("\nSpace, at most %.1f%% full", 100*supply.PeakFill)
	for _, band := range supply.Bands {
		b.addRow(fmt.Sprintf("from %.0f%% full", 100*band.MinFill), "%d starts, %.4f%% starved, %d refused",
			band.StartCount, 100*band.StarvedShare, band.FailedCount)
	}
	b.addRow("grants", "%d, each for %.2f requests and %.2f dials", supply.GrantCount, supply.RequestsPerGrant, supply.DialsPerGrant)
	b.addRow("reused within the delay", "%d addresses, %.2f%% of the starts; %.2f%% within 10 s",
		supply.EarlyReuseCount, 100*supply.EarlyReuseShare, 100*supply.SoonReuseShare)
	b.addDistribution("CIDRs per host, at the end", supply.CIDRsPerHost)
}

func (b *textBuilder) addBurst(burst checker.BurstReport) {
	b.addLine("\nBurst from %.1f s to %.1f s", burst.From.Seconds(), burst.Until.Seconds())
	b.addRow("hosts", "%d, of which %d had fewer than %d free addresses", burst.HostCount, burst.QualifiedHostCount, burst.FreeLimit)
	b.addDistribution("free addresses before", burst.FreeBefore)
	b.addDistribution("free addresses after", burst.FreeAfter)
	b.addStarts("on these hosts", burst.Starts)
	if burst.SyncFloor.StartCount > 0 {
		b.addStarts("plain fdatasync floor", burst.SyncFloor)
		b.addStarts("floor without a sync", burst.MemoryFloor)
	}
	b.addDistribution("fdatasync probe, ms", burst.SyncMilliseconds)
	b.addRow("donors", "%d, with a mean of %.1f grants; the busiest, %q, made %.0f",
		burst.GrantsPerDonor.Count, burst.GrantsPerDonor.Mean, burst.BusiestDonor, burst.GrantsPerDonor.Max)
	b.addRow("ranges", "%d before, %d after", burst.RangeCountBefore, burst.RangeCountAfter)
}

func (b *textBuilder) addLifecycle(result *checker.Report) {
	lifecycle := result.Lifecycle
	b.addLine("\nCluster")
	b.addRow("cold start", "%.2f s, of which %.2f s after init", lifecycle.ColdStart.Seconds(), lifecycle.InitToServing.Seconds())
	b.addDistribution("restart to serving, ms", lifecycle.RestartMilliseconds)
	b.addDistribution("reboot to serving, ms", lifecycle.RebootMilliseconds)
	b.addDistribution("join to serving, ms", lifecycle.JoinMilliseconds)
	b.addDistribution("join to first address, ms", lifecycle.FirstAddressMilliseconds)
	if lifecycle.UnservedJoinerCount > 0 {
		b.addRow("  joiners without any", "%d", lifecycle.UnservedJoinerCount)
	}
	b.addDistribution("leave, ms", lifecycle.LeaveMilliseconds)
	b.addDistribution("destroy to reclaim, ms", lifecycle.ReclaimMilliseconds)
	b.addDistribution("record to last host, ms", result.PropagationMilliseconds)
	for _, heal := range result.Heals {
		label := fmt.Sprintf("heal at %.1f s", heal.At.Seconds())
		if heal.RecordCount > 0 {
			b.addRow(label, "the %d earlier records reached every host within %.2f s", heal.RecordCount, heal.RecordDuration.Seconds())
		} else if heal.IsObserved {
			b.addRow(label, "every host had the same ring within %.2f s", heal.Duration.Seconds())
		} else {
			b.addRow(label, "no digest was seen on every host before the deadline or the next partition")
		}
		b.addRow("  late starts", "%.2f%% in the second before, %.2f%% in the second after", 100*heal.LateShareBefore, 100*heal.LateShareAfter)
	}
}

func (b *textBuilder) addResources(resources checker.ResourceReport) {
	b.addLine("\nResources in the measured phase")
	b.addRow("ranges", "%d before, %d after", resources.RangeCountBefore, resources.RangeCountAfter)
	b.addDistribution("sent per host, B/s", resources.BytesPerSecond)
	b.addDistribution("frames per host and second", resources.FramesPerSecond)
	if len(resources.BytesPerSecondBySitePair) > 0 {
		b.addRow("sent per site pair, B/s", "%s", formatMap("%s %.0f", resources.BytesPerSecondBySitePair))
	}
	b.addDistribution("resident per daemon, MB", resources.ResidentMegabytes)
	b.addDistribution("  at its peak, MB", resources.PeakMegabytes)
	b.addDistribution("CPU per daemon, % of a core", resources.CPUPercent)
}

func (b *textBuilder) addMachines(machines checker.MachineReport) {
	b.addLine("\nMachines in the measured phase")
	b.addDistribution("hosts", machines.HostCounts)
	b.addDistribution("idle, %", machines.IdlePercent)
	b.addDistribution("steal, %", machines.StealPercent)
	b.addDistribution("driver, %", machines.DriverPercent)
	b.addDistribution("not idle in the worst 1 s, %", machines.PeakBusyPercent)
	b.addRow("outages", "%d", machines.OutageCount)
}

func (b *textBuilder) addVerdicts(result *checker.Report) {
	b.addLine("\nVerdicts")
	for _, verdict := range result.Verdicts {
		b.addLine("  %s  %-14s %s", strings.ToUpper(string(verdict.Result)), verdict.Name, verdict.Summary)
		for _, example := range verdict.Examples {
			b.addLine("          %s", example)
		}
		if verdict.Result == checker.Miss {
			b.explainMiss(result.Latency)
		}
	}
	latency := result.Latency
	if max(latency.SyncMilliseconds.Max, latency.Overall.LagMilliseconds.Max) > stallMilliseconds {
		b.addLine("The machine stalled: fdatasync took up to %.0f ms and the driver lagged by up to %.0f ms. That alone can cause missed deadlines.",
			latency.SyncMilliseconds.Max, latency.Overall.LagMilliseconds.Max)
	}
}

func (b *textBuilder) explainMiss(latency checker.LatencyReport) {
	window := latency.WorstWindow
	b.addLine("          MISS is a missed latency target, which a busy machine can cause. It does not fail the run.")
	b.addLine("          In that window %d starts waited for a peer and %d were late only by driver lag (up to %.1f ms). In the run, a bare fdatasync took up to %.1f ms.",
		window.WaitedCount, window.LateByLagCount, window.LagMilliseconds.Max, latency.SyncMilliseconds.Max)
}
