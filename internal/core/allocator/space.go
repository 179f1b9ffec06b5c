package allocator

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
)

// Adopt logs that the host owns span. Any allocation from span follows this
// entry in the log, so syncing the allocation syncs the adoption.
func (a *Allocator) Adopt(span block.Span) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.withdrawUnanswered(span)
	a.appendEntry(entryAdopt, encodeSpan(a.buffer[:0], span))
	a.holds.OwnSpan(span)
	for _, pool := range a.pools {
		pool.packing = packing{}
	}
	// A replay pins only the addresses of logged requests by itself.
	for _, offset := range a.pinRequested(span) {
		a.logPin(offset)
	}
	a.checkWatches()
}

// FilterTransferable returns the owned members of offsets whose holds all permit a transfer, up to limit.
func (a *Allocator) FilterTransferable(offsets *block.Set, limit hold.TransferAccess) *block.Set {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.holds.ExpireReuseDelays(a.loop.Now())
	return a.holds.FilterTransferable(offsets, limit)
}

// Relinquish gives up span, before a grant. It returns false and changes nothing unless all of
// span is transferable; a concurrent allocation may have taken an address since the caller chose span.
func (a *Allocator) Relinquish(span block.Span) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	transferable := a.holds.FilterTransferable(block.NewSet(span), hold.TransferOnDemand)
	if transferable.Count() != span.Count() || a.quarantined.AwaitsFirstScan() {
		return false
	}
	// See EndFlowHolds.
	if a.holds.GetHeld(hold.Flows).CountInSpan(span) > 0 {
		return false
	}
	a.disownSpan(span)
	return true
}

// Revoke gives up span unconditionally, after a conflict or a fence. Its
// allocations remain and appear in ListUnowned; releasing one frees nothing.
func (a *Allocator) Revoke(span block.Span) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.holds.GetOwned().CountInSpan(span) > 0 {
		a.disownSpan(span)
	}
}

func (a *Allocator) disownSpan(span block.Span) {
	a.appendEntry(entryDisown, encodeSpan(a.buffer[:0], span))
	a.holds.DisownSpan(span)
	a.quarantined.RequestScanIfNeeded()
	a.checkWatches()
}

// Space is a copy of the allocator's address sets at one instant.
type Space struct {
	// Owned holds the adopted addresses, reserved ones included.
	Owned *block.Set
	// Held holds the addresses that cannot be given up: the allocated ones, and Gated.
	Held *block.Set
	// Gated holds the owned addresses that are quarantined.
	Gated *block.Set
	// Ready, Delayed, Deferred and Pinned hold the free addresses of each hold.Tier.
	Ready, Delayed, Deferred, Pinned *block.Set
	// Retained holds the addresses of hold.Cleanup.
	Retained *block.Set
}

// ListFreeSets returns the sets of free addresses, indexed by hold.Tier.
func (s Space) ListFreeSets() [hold.TierNever]*block.Set {
	return [...]*block.Set{s.Ready, s.Delayed, s.Deferred, s.Pinned}
}

// CopySpace returns the current address sets.
func (a *Allocator) CopySpace() Space {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.copySpace((*block.Set).Copy, a.holds.CopyFree)
}

// copySpace returns the addresses that copyMembers and copyFree select.
func (a *Allocator) copySpace(copyMembers func(*block.Set) *block.Set, copyFree func(hold.Tier) *block.Set) Space {
	a.holds.ExpireReuseDelays(a.loop.Now())
	owned := copyMembers(a.holds.GetOwned())
	space := Space{
		Owned:    owned,
		Held:     copyMembers(a.holds.GetHeld(hold.Allocated)),
		Gated:    a.holds.GetHeld(hold.Quarantined).CopyIntersection(owned),
		Ready:    copyFree(hold.TierReady),
		Delayed:  copyFree(hold.TierDelayed),
		Deferred: copyFree(hold.TierDeferred),
		Pinned:   copyFree(hold.TierPinned),
		Retained: copyMembers(a.holds.GetHeld(hold.Cleanup)),
	}
	space.Held.Or(&space.Gated.Bitmap)
	return space
}

// CountOwned returns how many addresses of span the host has adopted.
func (a *Allocator) CountOwned(span block.Span) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.holds.GetOwned().CountInSpan(span)
}

// Counts summarizes the allocator.
type Counts struct {
	// Owned includes reserved addresses, and Held counts the allocations.
	Owned, Free, Held int
	// Ready, Deferred and Pinned count the free addresses of those tiers.
	Ready, Deferred, Pinned int
	// HasDeferral means that the last argument of SetDeferred was not empty.
	HasDeferral bool
	// AwaitsGrants means that ordinary requests skip the deferred addresses.
	AwaitsGrants bool
	// Gated counts the owned addresses that are quarantined. They are neither Free nor Held.
	Gated int
	// Unsearched is the part of Gated that was replayed from the log, and waits longer than the first scan.
	Unsearched int
	// IsUnscanned means that the first complete scan has not ended.
	IsUnscanned bool
	// Created is the number of allocations made since the process started, or since their named pool was added.
	Created uint64
}

// Counts returns the current counts.
func (a *Allocator) Counts() Counts {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.countSpace((*block.Set).Count, a.holds.CountFree, a.createdCount)
}

// countSpace counts the addresses that countMembers and countFree select.
func (a *Allocator) countSpace(countMembers func(*block.Set) int, countFree func(hold.Tier) int, createdCount uint64) Counts {
	a.holds.ExpireReuseDelays(a.loop.Now())
	owned, quarantined := a.holds.GetOwned(), a.holds.GetHeld(hold.Quarantined)
	counts := Counts{
		Owned: countMembers(owned), Free: countFree(hold.TierPinned), Held: countMembers(a.holds.GetHeld(hold.Allocated)),
		Ready:       countFree(hold.TierReady),
		Deferred:    countFree(hold.TierDeferred) - countFree(hold.TierDelayed),
		Pinned:      countFree(hold.TierPinned) - countFree(hold.TierDeferred),
		HasDeferral: a.hasDeferral, AwaitsGrants: a.awaitsGrants,
		Unsearched: a.quarantined.CountUnsearched(countMembers), IsUnscanned: a.quarantined.AwaitsFirstScan(),
		Created: createdCount,
	}
	if !quarantined.IsEmpty() {
		counts.Gated = countMembers(quarantined.CopyIntersection(owned))
	}
	return counts
}
