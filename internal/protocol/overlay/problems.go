package overlay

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
	maxProblemCount = 16
	// maxExplainedCount limits the problems that ExplainProblems describes.
	maxExplainedCount = 3
	// problemLifetime is how long a problem is listed after it last occurred. In
	// that time each is logged once, and at most maxProblemCount are logged.
	problemLifetime = time.Minute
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

func isRefusal(err error) bool {
	return errors.As(err, new(refusalError)) || errors.Is(err, env.ErrUnknownKey)
}

type problemEntry struct {
	Problem
	occurredAt, loggedAt time.Duration
}

// problemLog holds the latest problem of each endpoint, oldest first.
type problemLog struct {
	environment *env.Environment
	entries     []problemEntry
	// loggedCount counts the log lines since windowStart.
	loggedCount int
	windowStart time.Duration
}

// removeEntry deletes and returns the entry of endpoint, or returns the zero entry.
func (p *problemLog) removeEntry(endpoint string) problemEntry {
	for index, entry := range p.entries {
		if entry.Endpoint == endpoint {
			p.entries = slices.Delete(p.entries, index, index+1)
			return entry
		}
	}
	return problemEntry{}
}

func (p *problemLog) recordProblem(endpoint string, cause error) {
	now := p.environment.Now()
	problem := Problem{Endpoint: cmp.Or(endpoint, "an unknown endpoint"), Message: cause.Error(), IsRefusal: isRefusal(cause)}
	problem.MayBeUnrelated = errors.As(cause, new(memberKeyError))
	entry := problemEntry{Problem: problem, occurredAt: now, loggedAt: env.DistantPast}
	if previous := p.removeEntry(problem.Endpoint); previous.Endpoint != "" && previous.IsRefusal == problem.IsRefusal {
		entry.loggedAt = previous.loggedAt
	}
	if now-p.windowStart >= problemLifetime {
		p.windowStart, p.loggedCount = now, 0
	}
	if now-entry.loggedAt >= problemLifetime && p.loggedCount < maxProblemCount {
		entry.loggedAt = now
		p.loggedCount++
		if problem.IsRefusal {
			p.environment.Logger.Error("link refused", "endpoint", problem.Endpoint, "reason", problem.Message)
		} else {
			p.environment.Logger.Warn("seed unreachable", "endpoint", problem.Endpoint, "reason", problem.Message)
		}
	}
	if len(p.entries) == maxProblemCount {
		p.entries = slices.Delete(p.entries, 0, 1)
	}
	p.entries = append(p.entries, entry)
}

// ListProblems returns the problems of the last minute, one per endpoint:
// refusals first, and within each group the most recent first.
func (p *problemLog) ListProblems() []Problem {
	var refusals, failures []Problem
	for _, entry := range slices.Backward(p.entries) {
		if entry.Age = p.environment.Now() - entry.occurredAt; entry.Age >= problemLifetime {
			break
		}
		if entry.IsRefusal {
			refusals = append(refusals, entry.Problem)
		} else {
			failures = append(failures, entry.Problem)
		}
	}
	return append(refusals, failures...)
}

// ExplainProblems describes the first few of ListProblems in one line. It is
// empty if there are none.
func (p *problemLog) ExplainProblems() string {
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
