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

// PinOnAdoption pins offset, which a request has named, when the host adopts it. Its
// grant can arrive after that request has ended, and must then wait for the repetition.
func (a *Allocator) PinOnAdoption(offset block.Offset) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.owned.Contains(offset) {
		a.requested.Add(offset)
	}
}

// CancelPinOnAdoption follows the owner's refusal of offset, after which no grant is expected.
func (a *Allocator) CancelPinOnAdoption(offset block.Offset) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.requested.Remove(offset)
}

func (a *Allocator) pinRequested(adopted block.Span) {
	if a.requested.CountInSpan(adopted) == 0 {
		return
	}
	for _, offset := range a.requested.CopyIntersection(block.NewSet(adopted)).ToArray() {
		if a.savesAttributes {
			a.appendEntry(entryPin, encodeOffset(a.buffer[:0], offset))
		}
		a.applyPin(offset)
	}
	a.requested.RemoveSpan(adopted)
}

// AllocatePinned is Allocate for a request that has found no other address on any
// reachable host. It assigns a free pinned address of allowed, which may be nil.
func (a *Allocator) AllocatePinned(id string, allowed *block.Set) (Allocation, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if existing := a.byID[id]; existing != nil {
		return a.markRequested(existing), nil
	}
	if err := a.checkOpen(); err != nil {
		return Allocation{}, err
	}
	candidates := &a.free.pinned
	if allowed != nil {
		candidates = candidates.CopyIntersection(allowed)
	}
	if candidates.IsEmpty() {
		return Allocation{}, ErrNoSpace
	}
	return a.createAllocation(id, candidates.Minimum()), nil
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
