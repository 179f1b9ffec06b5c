package overlay

import (
	"time"

	"ringlet/internal/core/messaging"
)

// Floods are retries of slow requests, and they make every request slower. A
// leaky bucket breaks that feedback. Each host sees every flood that loads it, so
// all hosts compute about the same backlog without coordination.
const (
	// floodCostPerHost allows 20 fleet-wide floods a second among 1,800 hosts.
	floodCostPerHost = 28 * time.Microsecond
	// floodAllowance is the backlog that postpones no flood.
	floodAllowance = 500 * time.Millisecond
	// maxFloodBacklog bounds how long one peak postpones later floods.
	maxFloodBacklog = 3 * time.Second
)

// chargeFlood adds a flood that this host sends or relays to the backlog.
func (o *Overlay) chargeFlood(scope messaging.Scope) {
	now := o.environment.Now()
	backlog := max(0, o.router.floodBacklogEnd-now)
	for _, newest := range o.state.Epochs() {
		if scope == messaging.Fleet || newest.Site == o.self.Site {
			backlog += time.Duration(len(newest.Members)) * floodCostPerHost
		}
	}
	o.router.floodBacklogEnd = now + min(backlog, maxFloodBacklog)
}

// DrawFloodDelay implements messaging.Network. The random part keeps the hosts
// that have postponed a flood from resuming together.
func (o *Overlay) DrawFloodDelay() time.Duration {
	excess := o.router.floodBacklogEnd - o.environment.Now() - floodAllowance
	if excess <= 0 {
		return 0
	}
	o.countEvent("overlay.floods_postponed")
	return excess + time.Duration(o.environment.Random.Int64N(int64(excess+floodAllowance)))
}
