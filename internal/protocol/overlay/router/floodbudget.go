package router

import (
	"time"

	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/link"
)

// Many hosts may flood at once, as after a power loss. A leaky bucket spreads
// those floods over time. Each host sees every flood that loads it, so
// all hosts compute about the same backlog without coordination.
const (
	// floodCostPerHost allows 20 fleet-wide floods a second among 1,800 hosts.
	floodCostPerHost = 28 * time.Microsecond
	// minFloodShare is the least share of that rate. The share is that of the host's quick handshakes.
	minFloodShare = 0.25
	// floodAllowance is the backlog that postpones no flood.
	floodAllowance = 500 * time.Millisecond
	// MaxFloodBacklog bounds how long one peak postpones later floods.
	MaxFloodBacklog = 3 * time.Second
)

// The claims of unreachable owners' addresses repeat for as long as a fault lasts. They have a
// bucket of their own, so that they postpone no other flood.
const (
	// claimCostFactor gives them a quarter of the rate of the other floods.
	claimCostFactor = 4
	// claimAllowance is the backlog from which a host floods no claim.
	claimAllowance = 2 * time.Second
	// MaxClaimBacklog is the backlog from which it relays none, because many hosts have flooded at once.
	MaxClaimBacklog = 2 * claimAllowance
)

type floodBudget struct {
	*link.Host
	dials *dialBudget
	// backlogEnd is when the floods seen so far stop counting against the budget.
	backlogEnd, claimBacklogEnd time.Duration
}

// chargeFlood adds a flood that this host sends or relays to the backlog of its kind.
// isExcess is true for a claim that exceeds MaxClaimBacklog.
func (b *floodBudget) chargeFlood(scope messaging.Scope, kind messaging.Kind) (isExcess bool) {
	now, cost := b.Environment.Now(), time.Duration(0)
	costPerHost := time.Duration(float64(floodCostPerHost) / max(minFloodShare, 1-b.dials.getFailureShare()))
	for _, newest := range b.State.Epochs() {
		if scope == messaging.Fleet || newest.Site == b.Self.Site {
			cost += time.Duration(len(newest.Members)) * costPerHost
		}
	}
	if kind != messaging.KindClaimRequest {
		b.backlogEnd = min(max(now, b.backlogEnd)+cost, now+MaxFloodBacklog)
	} else if isExcess = b.claimBacklogEnd-now >= MaxClaimBacklog; !isExcess {
		b.claimBacklogEnd = max(now, b.claimBacklogEnd) + claimCostFactor*cost
	}
	return isExcess
}

func (b *floodBudget) canFloodClaim() bool {
	now := b.Environment.Now()
	return b.claimBacklogEnd-now < claimAllowance && b.backlogEnd-now <= floodAllowance
}

// drawDelay is messaging.Network.DrawFloodDelay. The random part keeps the hosts
// that have postponed a flood from resuming together.
func (b *floodBudget) drawDelay() time.Duration {
	excess := b.backlogEnd - b.Environment.Now() - floodAllowance
	if excess <= 0 {
		return 0
	}
	b.CountEvent("overlay.floods_postponed")
	return excess + b.Environment.DrawDelay(excess+floodAllowance)
}
