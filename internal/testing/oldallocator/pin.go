package oldallocator

import (
	"fmt"
	"time"

	"ringlet/internal/core/block"
)

// lateGrantTimeout is how long after PinOnAdoption an adoption counts as the answer to that request.
const lateGrantTimeout = 5 * time.Minute

// ClaimAndPin is Claim for a holder that has chosen its address. Once released, that address
// is the last that the host reuses or gives away, so the container can restart while peers
// are unreachable. The pin ends when the address gets another holder or owner.
func (a *Allocator) ClaimAndPin(id string, offset block.Offset) (Allocation, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if reservation, _ := a.Plan().LookupReservation(offset); reservation.IsShared && a.byOffset[offset] == nil {
		return Allocation{}, fmt.Errorf("%w: %s was found on an interface of a host, so no container gets it until the reservation of %s has ended",
			ErrAddressInUse, reservation.Prefix.Addr(), reservation.Prefix)
	}
	allocation, err := a.claimOffset(id, offset)
	if err == nil && a.owned.Contains(offset) && a.pinned.CheckedAdd(offset) && a.savesAttributes {
		a.appendEntry(entryPin, encodeOffset(a.buffer[:0], offset))
		allocation.Sequence, a.byID[id].Sequence = a.lastSequence, a.lastSequence
	}
	return allocation, err
}

// PinOnAdoption pins offset, which a request has named, if the host adopts it within lateGrantTimeout.
// Its grant can arrive after that request has ended, and must then wait for the repetition.
// cancel follows the owner's refusal of that request. It does nothing after a later call for offset.
func (a *Allocator) PinOnAdoption(offset block.Offset) (cancel func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.loop.Now()
	if a.requested.removeExpired(now, nil); a.owned.Contains(offset) {
		return func() {}
	}
	a.requested.addDelayed(offset, now+lateGrantTimeout)
	registration := delayedAddress{offset: offset, number: a.requested.lastNumber}
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.requested.isCurrent(registration) {
			a.requested.removeDelayed(offset)
		}
	}
}

func (a *Allocator) pinRequested(adopted block.Span) {
	if a.requested.removeExpired(a.loop.Now(), nil); a.requested.delayed.CountInSpan(adopted) == 0 {
		return
	}
	for _, offset := range a.requested.delayed.CopyIntersection(block.NewSet(adopted)).ToArray() {
		if a.savesAttributes {
			a.appendEntry(entryPin, encodeOffset(a.buffer[:0], offset))
		}
		a.applyPin(offset)
		a.requested.removeDelayed(offset)
	}
}

// AllocatePinned is Allocate for a request that has found no other address on any
// reachable host. It assigns a free deferred address, or else a pinned one, of allowed, which may be nil.
func (a *Allocator) AllocatePinned(id string, allowed *block.Set) (Allocation, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if existing := a.byID[id]; existing != nil {
		return a.markRequested(existing), nil
	}
	if err := a.checkOpen(); err != nil {
		return Allocation{}, err
	}
	for _, candidates := range []*block.Set{&a.free.deferred, &a.free.pinned} {
		if allowed != nil {
			candidates = candidates.CopyIntersection(allowed)
		}
		if offset, found := a.free.selectWithheld(candidates, a.loop.Now()); found {
			return a.createAllocation(id, offset), nil
		}
	}
	return Allocation{}, ErrNoSpace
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
