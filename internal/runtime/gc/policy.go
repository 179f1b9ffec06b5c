package gc

import "time"

// verdict is what the runtimes say about an allocation. Zero means nothing.
type verdict int

const (
	// omittedByDocker means that Docker omits one of its driver's allocations that it has never listed.
	omittedByDocker verdict = iota + 1
	// omittedByOwner means that the runtime that the container belongs to omits it.
	omittedByOwner
	listed
)

// leakPolicy is the only rule by which an allocation counts as leaked. Periodic collection,
// `ringlet gc` and the request for a held static address differ only in its two durations.
type leakPolicy struct {
	// minAge protects a container that is still starting.
	minAge time.Duration
	// minAbsence is how long a container must be gone, unless its own runtime omits it.
	minAbsence time.Duration
}

// judgeCandidate counts candidate in report, or appends it to Released if it has leaked.
// absence is how long its container is known to have been missing.
func (p leakPolicy) judgeCandidate(report *Report, candidate Candidate, runtimes verdict, absence time.Duration) {
	isGone := candidate.isGone || runtimes == omittedByDocker
	switch {
	case runtimes == listed:
		report.LiveCount++
	case candidate.IsInUse && (!candidate.IsDetached || runtimes == 0):
		report.InUseCount++
	case candidate.Age < p.minAge:
		report.RecentCount++
	case runtimes == omittedByOwner, isGone && absence >= p.minAbsence:
		report.Released = append(report.Released, candidate)
	default:
		report.SuspectedCount++
	}
}
