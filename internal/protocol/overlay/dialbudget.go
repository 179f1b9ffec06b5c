package overlay

import (
	"time"

	"ringlet/internal/core/env"
)

const (
	maxDialCredit = 64
	// dialCreditRate is the credit that returns each second whatever the results.
	dialCreditRate = 4
	// slowHandshakeTime is the duration from which a handshake counts as a failure.
	slowHandshakeTime = 2 * hedgeDelay
)

// dialBudget makes overload lower the rate of on-demand dials. A dial takes one
// credit, and returns it unless its handshake is slow. With a share s of quick
// handshakes, a host can therefore sustain dialCreditRate / (1 - s) dials a second.
type dialBudget struct {
	clock     env.Loop
	debt      float64
	updatedAt time.Duration
	// failureShare is a moving average over the recent dials, as of failedAt.
	failureShare float64
	failedAt     time.Duration
}

func (b *dialBudget) takeCredit() bool {
	now := b.clock.Now()
	b.debt, b.updatedAt = max(0, b.debt-dialCreditRate*(now-b.updatedAt).Seconds()), now
	if b.debt+1 > maxDialCredit {
		return false
	}
	b.debt++
	return true
}

// settleDial runs when a dial that took a credit has ended. One that no machine
// accepted has cost no handshake.
func (b *dialBudget) settleDial(l *link) {
	b.failureShare = b.getFailureShare() * 7 / 8
	if now := b.clock.Now(); l.isAccepted && now-l.openedAt >= slowHandshakeTime {
		b.failureShare, b.failedAt = b.failureShare+1.0/8, now
	} else {
		b.debt = max(0, b.debt-1)
	}
}

// getFailureShare returns the share of slow handshakes, or 0 if none is recent.
func (b *dialBudget) getFailureShare() float64 {
	if b.clock.Now()-b.failedAt > maxFloodBacklog {
		return 0
	}
	return b.failureShare
}
