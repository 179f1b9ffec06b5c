package ownership

import (
	"fmt"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/ring"
)

// CollectLocked returns the adopted addresses that the host may allocate but not
// transfer, until the takeover that follows a closure.
func (o *Ownership) CollectLocked() *block.Set {
	return o.collectAdopted(o.isLocked)
}

// collectInherited returns the addresses that the host has adopted under a closed identity, and may still use.
func (o *Ownership) collectInherited() *block.Set {
	closedIDs := o.member.ListClosedIdentities()
	return o.collectAdopted(func(register ring.Register) bool { return slices.Contains(closedIDs, register.Owner) })
}

// collectAdopted returns the usable adopted addresses whose register matches, in a cluster that has a closure.
func (o *Ownership) collectAdopted(matches func(ring.Register) bool) *block.Set {
	var selected block.Set
	if o.state.Closures() == nil || !o.isStarted {
		return &selected
	}
	for span := range o.adopted.Spans() {
		for record := range o.state.Ring().Ranges(span) {
			if matches(record.Register) {
				selected.Or(&o.selectUsable(record).Bitmap)
			}
		}
	}
	return &selected
}

// vacateSpan revokes the addresses of the blocks that a plan drops, and fails while one is in use.
// Only a host that a release took for destroyed can have adopted any. Its locked ranges
// have then been reissued, which it cannot learn from the ring while it refuses that plan.
func (o *Ownership) vacateSpan(dropped block.Span) error {
	usedCount := o.local.CopySpace().Held.CountInSpan(dropped)
	if o.adopted.CountInSpan(dropped) > 0 {
		o.revokeSpan(dropped)
		for span := range o.CollectLocked().Spans() {
			o.revokeSpan(span)
		}
		o.notifyObservers()
		// An allocation may have preceded the revocation.
		usedCount = max(usedCount, o.local.CopySpace().Held.CountInSpan(dropped))
	}
	if usedCount > 0 {
		return fmt.Errorf("this host's containers hold %d addresses of %s", usedCount, o.state.Plan().FormatSpan(dropped))
	}
	return nil
}
