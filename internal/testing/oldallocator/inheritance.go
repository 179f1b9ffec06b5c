package oldallocator

import "ringlet/internal/core/block"

// CollectUnowned returns the allocated and the gated addresses that the host does not own. A replayed release may have
// passed the gate and gone to a peer long ago, so it counts only if it is in reported or a scan has found it. Until the first
// complete scan, the result has all of reported.
func (a *Allocator) CollectUnowned(reported *block.Set) *block.Set {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	unowned := a.held.Copy()
	gated := a.gated.offsets.Copy()
	gated.AndNot(&a.owned.Bitmap)
	gated.AndNot(&a.gated.unreserved.Bitmap)
	for _, offset := range gated.ToArray() {
		if entry := a.gated.entries[offset]; entry.IsConfigured || entry.number > a.gated.replayedCount || reported.Contains(offset) {
			unowned.Add(offset)
		}
	}
	// The log lacks the addresses that only a scan has found.
	if a.gated.isUnscanned {
		unowned.Or(&reported.Bitmap)
	}
	unowned.AndNot(&a.owned.Bitmap)
	return unowned
}

// InheritAllocation records an allocation that an earlier state of this host has made, unless its ID or
// address has a holder. It adopts nothing, so the allocation is in ListUnowned until its owner grants the address.
func (a *Allocator) InheritAllocation(inherited Allocation) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.byID[inherited.ID] != nil || a.byOffset[inherited.Offset] != nil {
		return
	}
	a.appendEntry(entryAssign, encodeAssignment(a.buffer[:0], inherited.ID, inherited.Offset))
	a.applyAssign(inherited.ID, inherited.Offset)
	allocation := a.byID[inherited.ID]
	allocation.Attributes, allocation.Boot = inherited.Attributes, inherited.Boot
	if a.savesAttributes {
		a.appendEntry(entryAttributes, encodeAttributes(a.buffer[:0], allocation))
		allocation.Sequence = a.lastSequence
	}
}
