package refill

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
)

// A handshake costs a matchmaker as much as ten orders. So a host's first start in a pool dials at most one, and the
// hosts of a burst spread their second dials.
const (
	// The second dial follows the opening of a market by minDialDelay plus a random part of dialSpread.
	minDialDelay = 2 * time.Second
	dialSpread   = 8 * time.Second
	// hedgeDelay is how long a request waits before its host dials all of its matchmakers.
	hedgeDelay = 250 * time.Millisecond
)

// listKeptLinks returns the peers to which the market needs links now.
func (m *market) listKeptLinks() []hostid.Node {
	links := m.topology.matchmakerLinks
	if m.pool == nil || m.pool.dialAt == env.DistantPast || m.topology.role != roleNone || len(links.states) > 0 {
		return m.topology.listKeptLinks()
	}
	if linked := links.listLinked(); len(linked) > 0 {
		return linked
	}
	return links.selected[:min(len(links.selected), 1)]
}

// updateDials ends the delay of a named pool's second dial if that is due, and else schedules an update for that time.
func (m *market) updateDials() {
	if m.pool.dialAt == env.DistantPast {
		return
	}
	delay := m.pool.dialAt - m.host.Now()
	if m.waiters.countWaiters() > 0 {
		delay = min(delay, hedgeDelay-m.waiters.measureLongestWait())
	}
	if delay > 0 {
		m.updateTask.ScheduleWithin(delay)
		return
	}
	m.pool.dialAt = env.DistantPast
	m.pool.refill.keepLinks()
}
