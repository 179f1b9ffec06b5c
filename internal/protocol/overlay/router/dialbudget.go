package router

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/overlay/link"
)

const (
	MaxDialCredit = 64
	// DialCreditRate is the credit that returns each second whatever the results.
	DialCreditRate = 4
)

// dialBudget makes overload lower the rate of on-demand dials. A dial takes one
// credit, and returns it unless its handshake is slow. With a share s of quick
// handshakes, a host can therefore sustain DialCreditRate / (1 - s) dials a second.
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
	b.debt, b.updatedAt = max(0, b.debt-DialCreditRate*(now-b.updatedAt).Seconds()), now
	if b.debt+1 > MaxDialCredit {
		return false
	}
	b.debt++
	return true
}

// settleDial runs when a dial that took a credit has ended. One that no machine
// accepted has cost no handshake.
func (b *dialBudget) settleDial(l *link.Link) {
	b.failureShare = b.getFailureShare() * 7 / 8
	if now := b.clock.Now(); l.IsAccepted && now-l.OpenedAt >= link.SlowHandshakeTime {
		b.failureShare, b.failedAt = b.failureShare+1.0/8, now
	} else {
		b.debt = max(0, b.debt-1)
	}
}

// getFailureShare returns the share of slow handshakes, or 0 if none is recent.
func (b *dialBudget) getFailureShare() float64 {
	if b.clock.Now()-b.failedAt > MaxFloodBacklog {
		return 0
	}
	return b.failureShare
}
