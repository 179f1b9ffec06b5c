package link

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"ringlet/internal/core/env"
)

const (
	MaxProblemCount = 16
	// maxExplainedCount limits the problems that ExplainProblems describes.
	maxExplainedCount = 3
	// ProblemLifetime is how long a problem is listed after it last occurred.
	// In that time at most MaxProblemCount are logged.
	ProblemLifetime = time.Minute
	// maxLogInterval limits the time between the log lines of a lasting problem, which doubles from ProblemLifetime.
	maxLogInterval = time.Hour
)

// Problem is a recent refusal, by either side, or a failure to reach a seed.
type Problem struct {
	Endpoint  string
	Message   string
	IsRefusal bool
	// MayBeUnrelated means that a daemon of another cluster may merely have a dead member's endpoint.
	MayBeUnrelated bool
	// Age is the time since the problem last occurred.
	Age time.Duration
}

// refusalError means that a peer was reached but is incompatible or sent an invalid frame.
type refusalError struct{ error }

// memberKeyError means that the daemon at a member's endpoint has another key.
type memberKeyError struct{ error }

func (e memberKeyError) Unwrap() error { return e.error }

// IsRefusal reports whether err means that a peer was reached, but is incompatible or has another key.
func IsRefusal(err error) bool {
	return errors.As(err, new(refusalError)) || errors.Is(err, env.ErrUnknownKey)
}

type problemEntry struct {
	Problem
	occurredAt time.Duration
	// logInterval is 0 until the problem is logged.
	loggedAt, logInterval time.Duration
	// isResolved keeps only the schedule of the log, because an overloaded seed alternates between success and failure.
	isResolved bool
}

// ProblemLog holds the latest problem of each endpoint, oldest first.
type ProblemLog struct {
	environment *env.Environment
	entries     []problemEntry
	// loggedCount counts the log lines since windowStart.
	loggedCount int
	windowStart time.Duration
}

func (p *ProblemLog) findEntry(endpoint string) int {
	return slices.IndexFunc(p.entries, func(entry problemEntry) bool { return entry.Endpoint == endpoint })
}

// RemoveEntry ends the listing of the problem of endpoint, if it has one.
func (p *ProblemLog) RemoveEntry(endpoint string) {
	if index := p.findEntry(endpoint); index >= 0 {
		p.entries[index].isResolved = true
	}
}

// RecordProblem replaces the entry of endpoint, and logs cause at a limited rate.
func (p *ProblemLog) RecordProblem(endpoint string, cause error) {
	now := p.environment.Now()
	problem := Problem{Endpoint: cmp.Or(endpoint, "an unknown endpoint"), Message: cause.Error(), IsRefusal: IsRefusal(cause)}
	problem.MayBeUnrelated = errors.As(cause, new(memberKeyError))
	entry := problemEntry{Problem: problem, occurredAt: now}
	if index := p.findEntry(problem.Endpoint); index >= 0 {
		previous := p.entries[index]
		if hasEnded := previous.isResolved && now-previous.occurredAt >= ProblemLifetime; !hasEnded && previous.IsRefusal == problem.IsRefusal {
			entry.loggedAt, entry.logInterval = previous.loggedAt, previous.logInterval
		}
		p.entries = slices.Delete(p.entries, index, index+1)
	}
	if now-p.windowStart >= ProblemLifetime {
		p.windowStart, p.loggedCount = now, 0
	}
	if now-entry.loggedAt >= entry.logInterval && p.loggedCount < MaxProblemCount {
		entry.loggedAt, entry.logInterval = now, min(max(2*entry.logInterval, ProblemLifetime), maxLogInterval)
		p.loggedCount++
		if problem.IsRefusal {
			p.environment.Logger.Error("link refused", "endpoint", problem.Endpoint, "reason", problem.Message)
		} else {
			p.environment.Logger.Warn("seed unreachable", "endpoint", problem.Endpoint, "reason", problem.Message)
		}
	}
	if len(p.entries) == MaxProblemCount {
		evicted := max(0, slices.IndexFunc(p.entries, func(entry problemEntry) bool { return entry.isResolved }))
		p.entries = slices.Delete(p.entries, evicted, evicted+1)
	}
	p.entries = append(p.entries, entry)
}

// ListProblems returns the problems of the last minute, one per endpoint:
// refusals first, and within each group the most recent first.
func (p *ProblemLog) ListProblems() []Problem {
	var refusals, failures []Problem
	for _, entry := range slices.Backward(p.entries) {
		if entry.Age = p.environment.Now() - entry.occurredAt; entry.Age >= ProblemLifetime {
			break
		}
		switch {
		case entry.isResolved:
		case entry.IsRefusal:
			refusals = append(refusals, entry.Problem)
		default:
			failures = append(failures, entry.Problem)
		}
	}
	return append(refusals, failures...)
}

// ExplainProblems describes the first few of ListProblems in one line. It is
// empty if there are none.
func (p *ProblemLog) ExplainProblems() string {
	problems := p.ListProblems()
	var descriptions []string
	for _, problem := range problems[:min(len(problems), maxExplainedCount)] {
		descriptions = append(descriptions, problem.String())
	}
	return strings.Join(descriptions, "; ")
}

// String describes the problem for an operator.
func (p Problem) String() string {
	if p.IsRefusal {
		return fmt.Sprintf("the link with %s was refused: %s", p.Endpoint, p.Message)
	}
	return fmt.Sprintf("seed %s is unreachable: %s", p.Endpoint, p.Message)
}
