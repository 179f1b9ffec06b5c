// Package backoff computes the delays between repeated attempts. It reads no clock and draws no
// random number: a caller that needs jitter passes the result to env.Environment.AddJitter.
package backoff

import "time"

// Policy is an exponential back-off. Its first delay is Initial, and each later one is twice the
// previous one, up to Limit.
type Policy struct {
	Initial, Limit time.Duration
}

// ComputeDelay returns Initial, doubled doublingCount times, up to Limit. A negative doublingCount
// counts as zero.
func (p Policy) ComputeDelay(doublingCount int) time.Duration {
	doublingCount = max(doublingCount, 0)
	if p.Initial > p.Limit>>doublingCount {
		return p.Limit
	}
	return p.Initial << doublingCount
}

// ComputeNextDelay returns the delay that follows previous, which is zero before the first attempt.
func (p Policy) ComputeNextDelay(previous time.Duration) time.Duration {
	return max(Policy{Initial: previous, Limit: p.Limit}.ComputeDelay(1), p.ComputeDelay(0))
}
