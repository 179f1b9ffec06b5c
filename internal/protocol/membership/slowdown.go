package membership

import (
	"time"

	"ringlet/internal/core/paxos"
)

const (
	// maxSlowdownExponent limits the timers of a round to 8 times their normal length.
	maxSlowdownExponent = 3
	slowdownRetention   = 30 * time.Second
)

// slowdown doubles a domain's timers for each ballot during which they proved too
// short, and each decided epoch halves them. Silence, as in a split, does not count.
type slowdown struct {
	exponent int
	expiry   time.Duration
	// ballot was the highest when exponent last grew.
	ballot paxos.Ballot
}

// recordSlowMessage notes a message from a round that has timed out or been preempted.
func (d *domain) recordSlowMessage() {
	state, now := &d.scheduler.slowdown, d.environment.Now()
	if now >= state.expiry {
		*state = slowdown{}
	}
	if highest := d.scheduler.highestBallot; state.ballot != highest {
		*state = slowdown{min(state.exponent+1, maxSlowdownExponent), now + slowdownRetention, highest}
		d.recordBallot(highest)
	}
}

func (d *domain) scaleTimeout(timeout time.Duration) time.Duration {
	if d.environment.Now() >= d.scheduler.slowdown.expiry {
		return timeout
	}
	return timeout << d.scheduler.slowdown.exponent
}
