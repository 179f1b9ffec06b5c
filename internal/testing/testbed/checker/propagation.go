package checker

import (
	"slices"

	"ringlet/internal/testing/testbed/history"
)

// recordKey identifies a ring record.
type recordKey struct {
	offset  uint32
	version uint64
}

// addArrivals merges the arrivals of one machine.
func (r *run) addArrivals(arrivals []history.Arrival) {
	for _, arrival := range arrivals {
		key, period := recordKey{arrival.Offset, arrival.Version}, Interval{arrival.First, arrival.Last}
		if known, isKnown := r.propagations[key]; isKnown {
			period = Interval{min(known.From, period.From), max(known.Until, period.Until)}
		}
		r.propagations[key] = period
	}
}

// wereRecordsTimed reports whether every machine timed the records that were created
// in period, and found one. A machine that was destroyed before the end times none.
func (r *run) wereRecordsTimed(period Interval) bool {
	isUntimed := func(s *shard) bool { return !s.isTimed && s.destroyedAt == never }
	if period.From < history.FromTraceTime(r.header.MeasureFrom) || slices.ContainsFunc(r.shards, isUntimed) {
		return false
	}
	for _, propagation := range r.propagations {
		if period.overlapsInterval(propagation) {
			return true
		}
	}
	return false
}

// measureRecordsInTransit returns the number of records that existed at time at but
// had not reached every host, and how much later the last of them had.
func (r *run) measureRecordsInTransit(at history.Microseconds) (count int, duration history.Microseconds) {
	for _, propagation := range r.propagations {
		if propagation.overlapsInterval(Interval{at, at}) {
			count, duration = count+1, max(duration, propagation.Until-at)
		}
	}
	return count, duration
}

// measurePropagation times each record that no partition delayed, from its creation.
func (r *run) measurePropagation() Distribution {
	var milliseconds []float64
	for _, period := range r.propagations {
		if !slices.ContainsFunc(r.partitions, func(partition partitionPeriod) bool { return partition.overlapsInterval(period) }) {
			milliseconds = append(milliseconds, (period.Until - period.From).Milliseconds())
		}
	}
	return summarizeValues(milliseconds)
}
