package overlay

import (
	"cmp"
	"errors"
	"slices"

	"ringlet/internal/core/env"
)

const (
	// sweepSilentCount is the number of silent members on its local walks at which a
	// host without gossip links starts a sweep.
	sweepSilentCount = 18
	// maxSweepDialCount is the number of dials after which the search continues at the scan rate.
	maxSweepDialCount = 2048
)

var errSweepTimeout = errors.New("the machine did not accept the connection in time")

// sweepContacts dials the due contacts that have never been dialed, whatever the
// scan rate, and removes them from current.due. It frees sockets by ending the dials
// that have been silent for hedgeDelay. Redials keep the scan rate and the full
// timeout, so a sweep adds at most one dial per member and isolation.
func (t *topology) sweepContacts(current *maintenanceRun) {
	if t.sweepDialCount >= maxSweepDialCount {
		return
	}
	untried := slices.DeleteFunc(slices.Clone(current.due), func(due *contact) bool { return due.retryAt != env.DistantPast })
	if len(untried) == 0 {
		return
	}
	slices.SortStableFunc(untried, func(a, b *contact) int { return cmp.Compare(a.rank, b.rank) })
	for _, l := range t.links.listAll() {
		dialed := current.findVisited(l.peer.Node)
		isSilent := dialed != nil && dialed.dial == l && !l.isAccepted && current.now >= l.openedAt+hedgeDelay
		if isSilent && dialed.rank >= priorityRankCount && len(t.links.byID)+len(untried) > maxScanConcurrency {
			t.links.closeLink(l, errSweepTimeout)
		}
	}
	for _, due := range untried[:max(0, min(len(untried), maxScanConcurrency-len(t.links.byID)))] {
		t.countEvent("overlay.sweep_dials")
		t.sweepDialCount++
		t.dialContact(current, due)
	}
	current.due = slices.DeleteFunc(current.due, func(due *contact) bool { return due.dial != nil })
	t.maintenance.scheduleRunAt(current.now + hedgeDelay)
}
