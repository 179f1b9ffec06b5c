package checker

import (
	"cmp"
	"slices"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/topology"
	"ringlet/internal/testing/testbed/trace"
)

// maxApplyLag separates a machine that applied a network fault on schedule from
// one that was in an outage, during which its hosts count as down anyway.
const maxApplyLag = 2 * history.Second

// partitionPeriod covers all times at which the partition may have been in force.
type partitionPeriod struct {
	Interval
	topology.Partition
	// heal ended the period. Its Op is empty if another partition did.
	heal history.Record
}

// buildPartitionPeriods merges the machines' records of each network fault.
func (r *run) buildPartitionPeriods() {
	slices.SortStableFunc(r.networkFaults, func(first, second history.Record) int { return cmp.Compare(first.At, second.At) })
	var merged []history.Record
	for _, fault := range r.networkFaults {
		index := slices.IndexFunc(merged, func(other history.Record) bool {
			return other.At == fault.At && other.Op == fault.Op && slices.EqualFunc(other.Groups, fault.Groups, slices.Equal)
		})
		switch {
		case index < 0:
			merged = append(merged, fault)
		case merged[index].Lag > maxApplyLag || (fault.Lag <= maxApplyLag && fault.CompletedAt() > merged[index].CompletedAt()):
			merged[index] = fault
		}
	}
	for _, fault := range merged {
		if last := len(r.partitions) - 1; last >= 0 && r.partitions[last].Until == never {
			r.partitions[last].Until = fault.CompletedAt()
			if fault.Op == trace.Heal {
				r.partitions[last].heal = fault
				r.opCounts[string(trace.Heal)]++
			}
		}
		if fault.Op == trace.Partition {
			r.opCounts[string(trace.Partition)]++
			r.partitions = append(r.partitions, partitionPeriod{Interval: Interval{fault.At, never}, Partition: topology.NewPartition(fault.Groups, fault.OneWay)})
		}
	}
}

// wereConnected reports whether packets passed both ways throughout period.
func (r *run) wereConnected(first, second *host, period Interval) bool {
	for index := range r.partitions {
		if partition := &r.partitions[index]; partition.overlapsInterval(period) && !partition.IsMutuallyReachable(first.Host, second.Host) {
			return false
		}
	}
	return true
}
