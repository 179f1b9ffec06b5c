package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

// tailQuantile separates the machines that finish first from the tail.
const tailQuantile = 0.9

// TimeReport shows where the time of a run went.
type TimeReport struct {
	Phases []PhaseReport `json:"phases"`
	// RecordSpread has the median of each figure over the timed records, and SlowRecordSpread its p99.
	// A machine has finished when all of its hosts have the record.
	RecordSpread     Completion      `json:"record_spread"`
	SlowRecordSpread Completion      `json:"slow_record_spread"`
	Requests         []RequestReport `json:"requests"`
	// RoundTripMilliseconds covers the measured phase.
	RoundTripMilliseconds Distribution `json:"round_trip_ms"`
}

// Completion holds the seconds after which half of the machines, 90% and all had finished.
type Completion struct {
	Half   float64 `json:"half_s"`
	Ninety float64 `json:"ninety_s"`
	Last   float64 `json:"last_s"`
}

// PhaseReport describes one phase. In a phase of the load, a machine has finished with the
// last reply to a start that was scheduled in that phase.
type PhaseReport struct {
	Name string               `json:"name"`
	From history.Microseconds `json:"from_us"`
	// Scheduled is the length of the phase in the trace, or 0 if it has no schedule.
	Scheduled  history.Microseconds `json:"scheduled_us"`
	Completion Completion           `json:"completion"`
	// Starts were scheduled in the phase. The warm-up is not timed.
	Starts StartStatistics `json:"starts"`
	// First covers the first 90% of the machines, and Tail the others, until 90% had finished.
	First MachineUse `json:"first"`
	Tail  MachineUse `json:"tail"`
}

// MachineUse describes a group of machines in one period.
type MachineUse struct {
	MachineCount int `json:"machine_count"`
	// These five are shares of the processors' time. Other is the kernel and every other process, such as a tunnel.
	DaemonsPercent float64 `json:"daemons_percent"`
	DriverPercent  float64 `json:"driver_percent"`
	OtherPercent   float64 `json:"other_percent"`
	StealPercent   float64 `json:"steal_percent"`
	IdlePercent    float64 `json:"idle_percent"`
	// SoftIRQPercent, mostly for packets, overlaps the first three.
	SoftIRQPercent float64 `json:"soft_irq_percent"`
	// These two are shares of the elapsed time in which some task waited.
	CPUPressurePercent float64 `json:"cpu_pressure_percent"`
	IOPressurePercent  float64 `json:"io_pressure_percent"`
	// The rates and StartCount are means per machine.
	SentMegabytesPerSecond    float64      `json:"sent_mb_per_second"`
	WrittenMegabytesPerSecond float64      `json:"written_mb_per_second"`
	StartCount                float64      `json:"start_count"`
	SyncMilliseconds          Distribution `json:"disk_probe_ms"`
	RoundTripMilliseconds     Distribution `json:"round_trip_ms"`
}

func (r *run) measureTime() (report TimeReport) {
	foundedAt, initAt := map[*shard]history.Microseconds{}, never
	for _, s := range r.shards {
		if s.coldStart.Op != "" {
			foundedAt[s], initAt = s.coldStart.CompletedAt(), min(initAt, s.coldStart.SentAt())
		}
	}
	starts, _ := r.listStarts(r.hosts)
	addPhase := func(name string, scheduled Interval, finishedAt map[*shard]history.Microseconds) {
		if len(finishedAt) > 0 {
			phase := r.measurePhase(name, scheduled, finishedAt)
			phase.Starts = starts.summarizePeriod(phase.From, phase.Scheduled)
			report.Phases = append(report.Phases, phase)
		}
	}
	addPhase("founding", Interval{initAt, initAt}, foundedAt)
	for _, phase := range r.listPhases() {
		scheduled := Interval{history.FromTraceTime(phase.From), history.FromTraceTime(phase.Until)}
		finishedAt := map[*shard]history.Microseconds{}
		r.forEachStart(scheduled, func(h *host, start *request) { finishedAt[h.shard] = max(finishedAt[h.shard], start.Until) })
		addPhase(phase.Name, scheduled, finishedAt)
	}
	agreedAt, settledAt := map[*shard]history.Microseconds{}, never
	_, agreedAtByHost := r.findAgreementByHost(func(h *host) history.Microseconds { return h.shard.settledAt })
	for h, at := range agreedAtByHost {
		agreedAt[h.shard], settledAt = max(agreedAt[h.shard], at), min(settledAt, h.shard.settledAt)
	}
	if r.header.End > 0 {
		settledAt = min(settledAt, history.FromTraceTime(r.header.End))
	}
	addPhase("final agreement", Interval{settledAt, settledAt}, agreedAt)
	report.RecordSpread, report.SlowRecordSpread = r.measureRecordSpread()
	report.Requests = r.measureRequests()
	report.RoundTripMilliseconds = r.measureUse(r.shards, Interval{history.FromTraceTime(r.header.MeasureFrom), settledAt}).RoundTripMilliseconds
	return report
}

func (r *run) listPhases() []trace.Phase {
	if len(r.header.Phases) > 0 {
		return r.header.Phases
	}
	return []trace.Phase{{Name: "warm-up", Until: r.header.MeasureFrom}, {Name: "measured phase", From: r.header.MeasureFrom, Until: r.header.End}}
}

// isFirstStart reports whether start is the one that the join of h names.
func (h *host) isFirstStart(start *request) bool {
	return h.join.Container != "" && start.container == h.join.Container
}

// forEachStart visits the allocations that were scheduled in [period.From, period.Until).
// That of a joiner counts as scheduled with its join.
func (r *run) forEachStart(period Interval, visit func(*host, *request)) {
	for _, h := range r.hosts {
		for index := range h.requests {
			start := &h.requests[index]
			scheduled := start.scheduled
			if h.isFirstStart(start) {
				scheduled = h.join.At
			}
			if !start.isRelease && period.From <= scheduled && scheduled < period.Until && start.Outcome != localapi.NotSent {
				visit(h, start)
			}
		}
	}
}

func (r *run) measurePhase(name string, scheduled Interval, finishedAt map[*shard]history.Microseconds) PhaseReport {
	shards := slices.SortedFunc(maps.Keys(finishedAt), func(a, b *shard) int {
		return cmp.Or(cmp.Compare(finishedAt[a], finishedAt[b]), cmp.Compare(a.MachineIndex, b.MachineIndex))
	})
	firstCount := findRank(tailQuantile, len(shards)) + 1
	period := Interval{scheduled.From, finishedAt[shards[firstCount-1]]}
	return PhaseReport{
		Name: name, From: scheduled.From, Scheduled: scheduled.Until - scheduled.From,
		Completion: summarizeCompletion(scheduled.From, slices.Collect(maps.Values(finishedAt))),
		First:      r.measureUse(shards[:firstCount], period), Tail: r.measureUse(shards[firstCount:], period),
	}
}

// findRank returns the index of quantile among count sorted values.
func findRank(quantile float64, count int) int { return int(math.Ceil(quantile*float64(count))) - 1 }

// summarizeCompletion sorts finishTimes, which must not be empty.
func summarizeCompletion(from history.Microseconds, finishTimes []history.Microseconds) Completion {
	slices.Sort(finishTimes)
	findSeconds := func(quantile float64) float64 {
		return (finishTimes[findRank(quantile, len(finishTimes))] - from).Seconds()
	}
	return Completion{findSeconds(0.5), findSeconds(tailQuantile), findSeconds(1)}
}

// measureOverlap returns the share of record's duration that lies in period.
func measureOverlap(record *history.Record, period Interval) float64 {
	overlap := min(record.CompletedAt(), period.Until) - max(record.At, period.From)
	return float64(max(0, overlap)) / float64(max(1, record.Duration))
}

func (r *run) measureUse(shards []*shard, period Interval) MachineUse {
	use := MachineUse{MachineCount: len(shards)}
	if len(shards) == 0 {
		return use
	}
	var totalTicks, seconds float64
	var syncTimes, roundTripTimes []float64
	isIncluded := map[*shard]bool{}
	for _, s := range shards {
		isIncluded[s] = true
		for index := range s.loads {
			load := &s.loads[index]
			weight, ticks, activity := measureOverlap(load, period), load.CPUTicks, load.Activity
			totalTicks, seconds = totalTicks+weight*float64(ticks.Total), seconds+weight*load.Duration.Seconds()
			use.DaemonsPercent += weight * float64(ticks.Daemons)
			use.DriverPercent += weight * float64(ticks.Driver)
			use.OtherPercent += weight * float64(ticks.Total-ticks.Daemons-ticks.Driver-ticks.Steal-ticks.Idle)
			use.StealPercent += weight * float64(ticks.Steal)
			use.IdlePercent += weight * float64(ticks.Idle)
			use.SoftIRQPercent += weight * float64(ticks.SoftIRQ)
			use.CPUPressurePercent += weight * float64(activity.CPUPressure) / 10
			use.IOPressurePercent += weight * float64(activity.IOPressure) / 10
			use.SentMegabytesPerSecond += weight * float64(activity.SentKibibytes<<10) / 1e6
			use.WrittenMegabytesPerSecond += weight * float64(activity.WrittenKibibytes<<10) / 1e6
		}
		for index := range s.probes {
			if probe := &s.probes[index]; measureOverlap(probe, period) > 0 {
				syncTimes, roundTripTimes = appendMilliseconds(syncTimes, probe.SyncTimes), appendMilliseconds(roundTripTimes, probe.RoundTripTimes)
			}
		}
	}
	divideValues(totalTicks/100, &use.DaemonsPercent, &use.DriverPercent, &use.OtherPercent, &use.StealPercent, &use.IdlePercent, &use.SoftIRQPercent)
	divideValues(seconds, &use.CPUPressurePercent, &use.IOPressurePercent, &use.SentMegabytesPerSecond, &use.WrittenMegabytesPerSecond)
	r.forEachStart(period, func(h *host, _ *request) {
		if isIncluded[h.shard] {
			use.StartCount++
		}
	})
	use.StartCount /= float64(len(shards))
	use.SyncMilliseconds, use.RoundTripMilliseconds = summarizeValues(syncTimes), summarizeValues(roundTripTimes)
	return use
}

func appendMilliseconds(values []float64, durations []history.Microseconds) []float64 {
	for _, duration := range durations {
		values = append(values, duration.Milliseconds())
	}
	return values
}

// divideValues does nothing if divisor is 0.
func divideValues(divisor float64, values ...*float64) {
	for _, value := range values {
		*value /= cmp.Or(divisor, 1)
	}
}

// measureRecordSpread omits, for each record, the machines that saw only a later one.
func (r *run) measureRecordSpread() (median, slow Completion) {
	finishTimes := map[recordKey][]history.Microseconds{}
	for _, s := range r.shards {
		for _, arrival := range s.arrivals {
			key := recordKey{arrival.Offset, arrival.Version}
			finishTimes[key] = append(finishTimes[key], arrival.Last)
		}
	}
	var halves, nineties, lasts []float64
	for key, times := range finishTimes {
		if record := r.propagations[key]; r.isUndisturbed(record) {
			completion := summarizeCompletion(record.From, times)
			halves, nineties, lasts = append(halves, completion.Half), append(nineties, completion.Ninety), append(lasts, completion.Last)
		}
	}
	half, ninety, last := summarizeValues(halves), summarizeValues(nineties), summarizeValues(lasts)
	return Completion{half.P50, ninety.P50, last.P50}, Completion{half.P99, ninety.P99, last.P99}
}
