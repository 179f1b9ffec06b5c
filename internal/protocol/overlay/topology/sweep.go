package topology

import (
	"cmp"
	"errors"
	"slices"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/overlay/link"
)

const (
	// sweepSilentCount is the number of silent members on its local walks at which a
	// host without gossip links starts a sweep.
	sweepSilentCount = 18
	// MaxSweepDialCount is the number of dials after which the search continues at the scan rate.
	MaxSweepDialCount = 2048
)

var errSweepTimeout = errors.New("the machine did not accept the connection in time")

// sweepContacts dials the due contacts that have never been dialed, whatever the
// scan rate, and removes them from current.due. It frees sockets by ending the dials
// that have been silent for link.HedgeDelay. Redials keep the scan rate and the full
// timeout, so a sweep adds at most one dial per member and isolation.
func (t *Topology) sweepContacts(current *maintenanceRun) {
	if t.sweepDialCount >= MaxSweepDialCount {
		return
	}
	untried := slices.DeleteFunc(slices.Clone(current.due), func(due *contact) bool { return due.retryAt != env.DistantPast })
	if len(untried) == 0 {
		return
	}
	slices.SortStableFunc(untried, func(a, b *contact) int { return cmp.Compare(a.rank, b.rank) })
	for _, l := range t.links.ListAll() {
		dialed := current.findVisited(l.Peer.Node)
		isSilent := dialed != nil && dialed.dial == l && !l.IsAccepted && current.now >= l.OpenedAt+link.HedgeDelay
		if isSilent && dialed.rank >= PriorityRankCount && len(t.links.ByID)+len(untried) > MaxScanConcurrency {
			t.links.CloseLink(l, errSweepTimeout)
		}
	}
	for _, due := range untried[:max(0, min(len(untried), MaxScanConcurrency-len(t.links.ByID)))] {
		t.CountEvent("overlay.sweep_dials")
		t.sweepDialCount++
		t.dialContact(current, due)
	}
	current.due = slices.DeleteFunc(current.due, func(due *contact) bool { return due.dial != nil })
	t.maintenance.scheduleRunAt(current.now + link.HedgeDelay)
}
