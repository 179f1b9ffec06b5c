package replica

import "math"

// maxGapCount limits a Coverage. Each wave adds a gap until the root has acknowledged the host's own changes.
const maxGapCount = 128

// indexRange holds the indexes of a History from first up to, but without, end.
type indexRange struct{ first, end uint64 }

// Coverage is an immutable set of the entries of a History, namely those whose records some other ring
// includes. All other entries are uncovered. The zero value covers none.
type Coverage struct {
	// gaps holds the uncovered indexes, sorted. The last gap has no end. nil stands for all indexes.
	gaps []indexRange
}

// CoverBefore returns the Coverage of the entries before the index end.
func CoverBefore(end uint64) Coverage { return Coverage{[]indexRange{{end, math.MaxUint64}}} }

// coverRange returns the Coverage of the entries from the index first, which is positive, up to end.
func coverRange(first, end uint64) Coverage {
	if first == end {
		return Coverage{}
	}
	return Coverage{[]indexRange{{0, first}, {end, math.MaxUint64}}}
}

// CoveredEnd returns the first uncovered index, which is 0 if nothing is known about the oldest entries.
func (c Coverage) CoveredEnd() uint64 {
	if c.gaps == nil {
		return 0
	}
	return c.gaps[0].first
}

// Unite returns the entries that c or other covers. Beyond maxGapCount gaps it omits the oldest between two gaps.
func (c Coverage) Unite(other Coverage) Coverage {
	if c.gaps == nil {
		return other
	} else if other.gaps == nil {
		return c
	}
	var gaps []indexRange
	for left, right := c.gaps, other.gaps; len(left) > 0 && len(right) > 0; {
		if common := (indexRange{max(left[0].first, right[0].first), min(left[0].end, right[0].end)}); common.first < common.end {
			gaps = append(gaps, common)
		}
		if left[0].end < right[0].end {
			left = left[1:]
		} else {
			right = right[1:]
		}
	}
	if excess := len(gaps) - maxGapCount; excess > 0 {
		gaps[excess].first = gaps[0].first
		gaps = gaps[excess:]
	}
	return Coverage{gaps}
}
