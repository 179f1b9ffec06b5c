package refill

import (
	"slices"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// selectOldest returns the ready addresses of space, and the oldest delayed ones
// that make up minCount. It adds whole age classes, each twice as wide as the
// last, because the strictly oldest addresses are scattered.
func selectOldest(space allocator.Space, delays []allocator.Delay, minCount int) *block.Set {
	candidates, classEnd := space.Ready, uint32(0)
	for _, delay := range delays {
		if delay.RemainingSeconds > classEnd {
			if candidates.Count() >= minCount {
				break
			}
			classEnd = delay.RemainingSeconds + max(4, delay.RemainingSeconds-delays[0].RemainingSeconds)
		}
		candidates.Or(&block.NewSet(delay.Spans...).Bitmap)
	}
	return candidates
}

// filterDelays returns the parts of delays that are in records.
func filterDelays(delays []allocator.Delay, records ring.Records) (filtered []allocator.Delay) {
	var granted block.Set
	for _, record := range records {
		granted.AddSpan(record.Span)
	}
	for _, delay := range delays {
		offsets := block.NewSet(delay.Spans...)
		if offsets.And(&granted.Bitmap); !offsets.IsEmpty() {
			filtered = append(filtered, allocator.Delay{RemainingSeconds: delay.RemainingSeconds, Spans: slices.Collect(offsets.Spans())})
		}
	}
	return filtered
}

func (s *Supply) receiveGrant(from hostid.Node, records ring.Records, delays []allocator.Delay) error {
	if err := s.owner.ReceiveRecords(from, records); err != nil {
		return err
	}
	s.local.ResumeDelays(delays)
	return nil
}
