package allocator

import "ringlet/internal/core/block"

// PinAddress records that the holder of allocation, which a request has just returned,
// named its address. Once released, that address is the last that the host reuses or
// gives away, so the container can restart while peers are unreachable. The pin ends
// when the address gets another holder or owner. It returns the updated allocation.
func (a *Allocator) PinAddress(allocation Allocation) Allocation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	existing := a.byID[allocation.ID]
	if existing == nil || existing.Offset != allocation.Offset || !a.owned.Contains(existing.Offset) {
		return allocation
	}
	if a.pinned.CheckedAdd(existing.Offset) && a.savesAttributes {
		a.appendEntry(entryPin, encodeOffset(a.buffer[:0], existing.Offset))
		existing.Sequence = a.lastSequence
	}
	allocation.Sequence = existing.Sequence
	return allocation
}

// IsPinned reports whether the latest holder of offset requested it.
func (a *Allocator) IsPinned(offset block.Offset) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.pinned.Contains(offset)
}

// applyPin replays a pin. In a snapshot, its address may be free.
func (a *Allocator) applyPin(offset block.Offset) {
	a.pinned.Add(offset)
	if !a.held.Contains(offset) && !a.gated.offsets.Contains(offset) {
		a.free.removeOffset(offset)
		a.freeOffset(offset)
	}
}
