package checker

import (
	"slices"

	"ringlet/internal/testing/testbed/history"
)

// never is later than any record, and safe to add offsets to.
const never history.Microseconds = 1 << 60

// Interval is a period of the run, both ends included.
type Interval struct {
	From  history.Microseconds `json:"from_us"`
	Until history.Microseconds `json:"until_us"`
}

func (i Interval) overlapsInterval(other Interval) bool {
	return i.From <= other.Until && other.From <= i.Until
}

// intervalSet is a union of intervals, of which the last may be open-ended.
type intervalSet []Interval

func (s intervalSet) overlapsInterval(other Interval) bool {
	return slices.ContainsFunc(s, other.overlapsInterval)
}

func (s intervalSet) isOpen() bool { return len(s) > 0 && s[len(s)-1].Until == never }

// openInterval does nothing if an interval is already open.
func (s *intervalSet) openInterval(from history.Microseconds) {
	if !s.isOpen() {
		*s = append(*s, Interval{from, never})
	}
}

// closeInterval does nothing if no interval is open.
func (s intervalSet) closeInterval(until history.Microseconds) {
	if s.isOpen() {
		s[len(s)-1].Until = until
	}
}
