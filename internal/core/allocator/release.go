package allocator

import (
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
	"ringlet/internal/core/quarantine"
)

// Release quarantines the address that id holds, if any. It returns the sequence
// number to sync before replying; for an unknown id that covers a concurrent
// release of the same id.
func (a *Allocator) Release(id string) (sequence uint64, released bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	existing := a.byID[id]
	if existing != nil {
		a.releaseAllocation(existing)
	}
	return a.lastSequence, existing != nil
}

// ReleaseIfUnchanged is Release, unless id has been requested again since the
// caller read revision. Garbage collection uses it, as does the rollback of an
// allocation whose sync failed.
func (a *Allocator) ReleaseIfUnchanged(id string, revision uint64) (sequence uint64, released bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	existing := a.byID[id]
	if existing == nil || existing.Revision != revision {
		return a.lastSequence, false
	}
	a.releaseAllocation(existing)
	return a.lastSequence, true
}

// ReleaseForClaim releases holder, whose address claimantID asks for. It does nothing if holder
// has been requested again, or if anything but holder and the quarantine would refuse that claim.
func (a *Allocator) ReleaseForClaim(holder Allocation, claimantID string) (isReleased bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current := a.byID[holder.ID]
	if current == nil || current.Revision != holder.Revision {
		return false
	}
	isUsable := a.holds.IsOwned(holder.Offset) && !a.holds.HasHold(hold.Reserved, holder.Offset)
	if a.byID[claimantID] != nil || a.mode == Closed || !isUsable {
		return false
	}
	a.releaseAllocation(current)
	return true
}

// MarkStarting records that the runtime of id may configure its address within timeout, even after
// a release. The sync of that release also saves this record.
func (a *Allocator) MarkStarting(id string, timeout time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if existing := a.byID[id]; existing != nil && timeout > 0 {
		existing.ConfigurationTimeout = timeout
		a.logAttributes(existing)
	}
}

func (a *Allocator) releaseAllocation(allocation *Allocation) {
	a.appendEntry(entryRelease, encodeOffset(a.buffer[:0], allocation.Offset))
	a.applyRelease(allocation.Offset)
	a.permitReload(allocation)
	a.recordEvent(allocation, Released)
	a.checkWatches()
}

// applyRelease removes the holder of offset, and quarantines the address. In a snapshot, it may have no holder.
func (a *Allocator) applyRelease(offset block.Offset) {
	release := quarantine.Release{Offset: offset}
	if allocation := a.byOffset[offset]; allocation != nil {
		release.ID, release.Boot, release.Attributes = allocation.ID, allocation.Boot, allocation.Attributes
		delete(a.byID, allocation.ID)
		delete(a.byOffset, offset)
		a.formers.addRelease(allocation, a.loop.Now())
	}
	if a.holds.HasHold(hold.Pinned, offset) {
		a.pins.beginLifetime(offset, a.loop.Now())
	}
	a.quarantined.AddRelease(release)
	a.holds.RemoveHold(hold.Allocated, offset)
}
