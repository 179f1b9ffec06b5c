package refill

import (
	"math"
	"time"
)

const (
	// minOrderTimeout exceeds the delays of a busy machine. minHedgeTimeout replaces it in a fast
	// burst until a request waits, so that the host can pass paused donors before it runs out.
	minOrderTimeout = 100 * time.Millisecond
	minHedgeTimeout = 15 * time.Millisecond
	// relaxedOrderTimeout applies while the host's space outlasts it.
	relaxedOrderTimeout = time.Second
	// exportTimeout covers a round trip to another site and a quorum write. It also
	// limits the timeout of an order, unless grants take even longer.
	exportTimeout   = 350 * time.Millisecond
	maxTimeoutScore = 8
	// maxLocalOrderCount limits the orders that wait for a grant. Repeated timeouts halve it.
	maxLocalOrderCount = 4
	// After a matchmaker has accepted an order, the host waits retryRoundTripCount of its round trips before a retry.
	retryRoundTripCount = 8
)

// retryBudget sets how long a host relies on an order. Only a timeout causes a
// retry or a dial, so their rate falls with the share of orders that are answered
// in time, and overload lowers the work.
type retryBudget struct {
	// latency is a moving average of the time from an order to its grant inside the site.
	latency time.Duration
	// excessLatency averages the part of the time to any grant that is above
	// exportTimeout. It is 0 unless disks are slow or donors are overloaded.
	excessLatency time.Duration
	// timeoutScore grows with each timeout, and halves with each timely answer.
	timeoutScore float64
	// hasWaiters means that a request's deadline leaves no time for excessLatency.
	hasWaiters bool
	// mayHedge allows timeouts below minOrderTimeout.
	mayHedge bool
	// isRelaxed allows relaxedOrderTimeout.
	isRelaxed bool
}

func (b *retryBudget) computeTimeout(isExport bool) time.Duration {
	timeout := exportTimeout
	if !isExport {
		base := minOrderTimeout
		if b.mayHedge {
			base = minHedgeTimeout
		}
		timeout = min(timeout, time.Duration(float64(max(base, 3*b.latency))*math.Pow(1.5, b.timeoutScore)))
	}
	if b.isRelaxed {
		timeout = relaxedOrderTimeout
	}
	if b.hasWaiters {
		return timeout
	}
	return timeout + b.excessLatency
}

// computeOrderLimit returns how many orders may wait for a grant.
func (b *retryBudget) computeOrderLimit() int {
	if b.timeoutScore > 1 {
		return maxLocalOrderCount / 2
	}
	return maxLocalOrderCount
}

// recordTimeout counts an order less if its matchmaker has answered. A paused donor
// is then more likely than overload.
func (b *retryBudget) recordTimeout(isAnswered bool) {
	weight := 1.0
	if isAnswered {
		weight = 0.25
	}
	b.timeoutScore = min(b.timeoutScore+weight, maxTimeoutScore)
}

func (b *retryBudget) recordTimelyAnswer() { b.timeoutScore /= 2 }

func (b *retryBudget) recordGrant(latency time.Duration, isExport bool) {
	b.excessLatency += (max(0, latency-exportTimeout) - b.excessLatency) / 2
	if !isExport {
		b.latency = averageLatency(b.latency, min(latency, exportTimeout))
	}
}

// averageLatency limits sample, so that one host that was paused changes average little.
func averageLatency(average, sample time.Duration) time.Duration {
	return average + (min(sample, 4*average+minHedgeTimeout)-average)/4
}
