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
func (s *scheduler) recordSlowMessage() {
	state, now := &s.slowdown, s.environment.Now()
	if now >= state.expiry {
		*state = slowdown{}
	}
	if highest := s.highestBallot; state.ballot != highest {
		*state = slowdown{min(state.exponent+1, maxSlowdownExponent), now + slowdownRetention, highest}
		s.recordBallot(highest)
	}
}

func (s *scheduler) scaleTimeout(timeout time.Duration) time.Duration {
	if s.environment.Now() >= s.slowdown.expiry {
		return timeout
	}
	return timeout << s.slowdown.exponent
}
