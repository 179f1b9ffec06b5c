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

// measurePropagation times each record from its creation. A record that a
// partition delayed counts toward the next of heals instead.
func (r *run) measurePropagation(heals []HealReport) Distribution {
	var milliseconds []float64
	for _, period := range r.propagations {
		if !slices.ContainsFunc(r.partitions, func(partition partitionPeriod) bool { return partition.overlaps(period) }) {
			milliseconds = append(milliseconds, (period.Until - period.From).Milliseconds())
		} else if index := slices.IndexFunc(heals, func(heal HealReport) bool { return period.overlaps(Interval{heal.At, heal.At}) }); index >= 0 {
			heals[index].RecordCount++
			heals[index].RecordDuration = max(heals[index].RecordDuration, period.Until-heals[index].At)
		}
	}
	return summarizeValues(milliseconds)
}
