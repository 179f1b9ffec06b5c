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

// propagation runs from the first appearance of a record until the last host had it.
type propagation struct {
	Interval
	// authoredAt is the earliest time of a machine on which a host logged the record as its own, or never.
	authoredAt history.Microseconds
}

// addArrivals merges the arrivals of one machine.
func (r *run) addArrivals(arrivals []history.Arrival) {
	for _, arrival := range arrivals {
		key, merged := recordKey{arrival.Offset, arrival.Version}, propagation{Interval{arrival.First, arrival.Last}, arrival.First}
		if arrival.IsReceived {
			merged.authoredAt = never
		}
		if known, isKnown := r.propagations[key]; isKnown {
			merged = propagation{Interval{min(known.From, merged.From), max(known.Until, merged.Until)}, min(known.authoredAt, merged.authoredAt)}
		}
		r.propagations[key] = merged
	}
}

// isAuthored is false for a key that receivers logged before any author, such as the remainder
// of a split range in a joiner's pull. Such a key seems to spread as slowly as joiners appear.
func (r *run) isAuthored(record propagation) bool { return record.authoredAt <= record.From+r.skew }

// wereRecordsTimed reports whether every machine timed the records that were created
// in period, and found one. A machine that was destroyed before the end times none.
func (r *run) wereRecordsTimed(period Interval) bool {
	isUntimed := func(s *shard) bool { return !s.isTimed && s.destroyedAt == never }
	if period.From < history.FromTraceTime(r.header.MeasureFrom) || slices.ContainsFunc(r.shards, isUntimed) {
		return false
	}
	for _, propagation := range r.propagations {
		if period.overlapsInterval(propagation.Interval) {
			return true
		}
	}
	return false
}

// measureRecordsInTransit returns the number of records that existed at time at but
// had not reached every host, and how much later the last of them had.
func (r *run) measureRecordsInTransit(at history.Microseconds, isOnlyAuthored bool) (count int, duration history.Microseconds) {
	for _, propagation := range r.propagations {
		if propagation.overlapsInterval(Interval{at, at}) && (r.isAuthored(propagation) || !isOnlyAuthored) {
			count, duration = count+1, max(duration, propagation.Until-at)
		}
	}
	return count, duration
}

// isUndisturbed reports whether an author logged the record, and no partition delayed it.
func (r *run) isUndisturbed(record propagation) bool {
	return r.isAuthored(record) && !slices.ContainsFunc(r.partitions, func(partition partitionPeriod) bool { return partition.overlapsInterval(record.Interval) })
}

// measurePropagation times each undisturbed record, from its creation.
func (r *run) measurePropagation() Distribution {
	var milliseconds []float64
	for _, period := range r.propagations {
		if r.isUndisturbed(period) {
			milliseconds = append(milliseconds, (period.Until - period.From).Milliseconds())
		}
	}
	return summarizeValues(milliseconds)
}
