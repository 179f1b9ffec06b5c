package report

import (
	"fmt"

	"ringlet/internal/testing/testbed/checker"
)

// addTime shows the phases only for several machines, because one machine has no tail.
func (b *textBuilder) addTime(result *checker.Report) {
	b.addLine("\nWhere the time goes")
	if result.MachineCount > 1 {
		b.addPhases(result.Time)
	}
	for _, kind := range result.Time.Requests {
		b.addRow(kind.Kind, "p50 %.2f ms  p99 %.2f ms  n=%d", kind.Milliseconds.P50, kind.Milliseconds.P99, kind.Milliseconds.Count)
		b.addRequestTime("  fastest 90%, mean ms", kind.Fastest)
		b.addRequestTime("  slowest 1%, mean ms", kind.Slowest)
	}
}

func (b *textBuilder) addPhases(time checker.TimeReport) {
	b.addDistribution("round trip, ms", time.RoundTripMilliseconds)
	for _, phase := range time.Phases {
		b.addRow(phase.Name, "from %.1f s, scheduled for %.1f s: %s", phase.From.Seconds(), phase.Scheduled.Seconds(), formatCompletion(phase.Completion))
		if phase.Starts.StartCount > 0 {
			b.addStarts("  starts", phase.Starts)
		}
		b.addMachineUse("first", phase.First)
		b.addMachineUse("last", phase.Tail)
	}
	if time.RecordSpread.Last > 0 {
		b.addRow("record spread, median", "%s", formatCompletion(time.RecordSpread))
		b.addRow("record spread, p99", "%s", formatCompletion(time.SlowRecordSpread))
	}
}

func formatCompletion(completion checker.Completion) string {
	return fmt.Sprintf("half of the machines finished after %.3f s, 90%% after %.3f s, the last after %.3f s", completion.Half, completion.Ninety, completion.Last)
}

func (b *textBuilder) addMachineUse(group string, use checker.MachineUse) {
	if use.MachineCount == 0 {
		return
	}
	b.addRow(fmt.Sprintf("  %s %d machines", group, use.MachineCount),
		"processors: daemons %.1f%%, driver %.1f%%, other %.1f%%, steal %.1f%%, idle %.1f%% (soft IRQs %.1f%%); a task waited for a processor %.0f%%, for a disk %.0f%%",
		use.DaemonsPercent, use.DriverPercent, use.OtherPercent, use.StealPercent, use.IdlePercent, use.SoftIRQPercent, use.CPUPressurePercent, use.IOPressurePercent)
	b.addRow("", "each: %.0f starts, %.2f MB/s sent, %.2f MB/s written; p50 and p99 of fdatasync %.2f, %.1f ms, of a round trip %.2f, %.1f ms",
		use.StartCount, use.SentMegabytesPerSecond, use.WrittenMegabytesPerSecond,
		use.SyncMilliseconds.P50, use.SyncMilliseconds.P99, use.RoundTripMilliseconds.P50, use.RoundTripMilliseconds.P99)
}

func (b *textBuilder) addRequestTime(label string, mean checker.RequestTime) {
	launch := ""
	if mean.Launch > 0 {
		launch = fmt.Sprintf("launch %.2f, ", mean.Launch)
	}
	b.addRow(label, "%.2f: %sunsent %.2f, socket %.2f, disk %.2f, gate %.2f, peers %.2f, processor %.2f; its machine had %.0f%% steal, %.0f%% idle",
		mean.Total, launch, mean.Unsent, mean.Socket, mean.Disk, mean.Gate, mean.Peers, mean.Processor, mean.StealPercent, mean.IdlePercent)
}
