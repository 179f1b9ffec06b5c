package timeline

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/ring"
)

// foundingVersion is that of the founders' shares.
var foundingVersion = PackVersion(ring.Version{Generation: 1})

// PackVersion returns the Event.RecordVersion of version.
func PackVersion(version ring.Version) uint64 {
	return uint64(version.Generation)<<32 | uint64(version.Counter)
}

// interval includes both of its times.
type interval struct{ start, end Time }

func (i interval) contains(at Time) bool { return i.start <= at && at <= i.end }

// listKnownIntervals returns the times at which an address's holder, or the absence of one, is
// recorded. That needs the history of its owner, so a lost or unreachable segment leaves a gap.
func listKnownIntervals(allocations, ownerships []segmentPeriod) (known []interval) {
	gainedAt := map[uint64]Time{}
	for _, ownership := range ownerships {
		first := ownership.First
		if earliest, isFound := gainedAt[first.RecordVersion]; first.RecordVersion != 0 && (!isFound || first.Time < earliest) {
			gainedAt[first.RecordVersion] = first.Time
		}
	}
	for _, ownership := range ownerships {
		// No container has an address between its transfer and the adoption of that record. Two clocks
		// measure that time, so a long one may instead show that one of them is wrong.
		end := ownership.End
		if adoptedAt := gainedAt[ownership.NextRecordVersion]; adoptedAt > end && adoptedAt-end <= maxClockSkew {
			end = adoptedAt
		}
		known = append(known, interval{ownership.First.Time, end})
	}
	for _, allocation := range allocations {
		if allocation.isProven {
			known = append(known, allocation.getInterval())
		}
	}
	slices.SortFunc(known, func(first, second interval) int { return cmp.Compare(first.start, second.start) })
	return known
}

// mayLackBeginning reports whether an address had an owner before the first of ownerships, or an unreached host may know one.
func mayLackBeginning(ownerships []segmentPeriod, isInFirstBlock, hasUnreached bool) bool {
	if len(ownerships) == 0 {
		return hasUnreached
	}
	version := slices.MinFunc(ownerships, func(first, second segmentPeriod) int {
		return cmp.Or(cmp.Compare(first.First.Time, second.First.Time), cmp.Compare(second.First.RecordVersion, first.First.RecordVersion))
	}).First.RecordVersion
	// An added block begins with a takeover, whose counter is 0.
	hasPreviousOwner := version != 0 && (isInFirstBlock || uint32(version) != 0)
	return version != foundingVersion && (hasPreviousOwner || hasUnreached)
}

// computeHorizon returns the time before which records may have expired. A host without a retention does not know that of its peers.
func computeHorizon(now Time, retention time.Duration) Time {
	if retention == 0 {
		return 1
	}
	return max(1, now-Time(retention.Milliseconds()))
}

// coverage compares the recorded times of one address with those of a search.
type coverage struct {
	// known is sorted by start.
	known []interval
	// expectedSince, if not zero, is a time from which on missing records are a gap. Otherwise they begin with known.
	expectedSince Time
	at, now       Time
}

// addGaps sets the start of the recorded history and the gaps, up to now.
func (c coverage) addGaps(result *api.History) {
	if len(c.known) == 0 {
		return
	}
	coveredUntil := min(c.known[0].start, cmp.Or(c.expectedSince, stillOpen), c.now)
	for _, next := range append(c.known, interval{c.now, c.now}) {
		isSelected := c.at == 0 || (coveredUntil < c.at && c.at < next.start)
		if next.start > coveredUntil && coveredUntil < c.now && isSelected {
			result.Gaps = append(result.Gaps, api.Interval{Start: coveredUntil.ToUTC(), End: next.start.ToUTC()})
		}
		coveredUntil = max(coveredUntil, next.end)
	}
	if c.at == 0 {
		result.RecordedSince, result.IsComplete = c.known[0].start.ToUTC(), len(result.Gaps) == 0
	} else {
		result.IsComplete = slices.ContainsFunc(c.known, func(known interval) bool { return known.contains(c.at) })
	}
}
