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
	a.packing = packing{}
	// A replay pins only the addresses of logged requests by itself.
	for _, offset := range a.pinRequested(span) {
		a.logPin(offset)
	}
	a.checkWatch()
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
	a.checkWatch()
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
	a.holds.ExpireReuseDelays(a.loop.Now())
	space := Space{
		Owned:    a.holds.GetOwned().Copy(),
		Held:     a.holds.GetHeld(hold.Allocated).Copy(),
		Gated:    a.holds.GetHeld(hold.Quarantined).CopyIntersection(a.holds.GetOwned()),
		Ready:    a.holds.GetFree(hold.TierReady).Copy(),
		Delayed:  a.holds.GetFree(hold.TierDelayed).Copy(),
		Deferred: a.holds.GetFree(hold.TierDeferred).Copy(),
		Pinned:   a.holds.GetFree(hold.TierPinned).Copy(),
		Retained: a.holds.GetHeld(hold.Cleanup).Copy(),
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
	// Created is the number of allocations made since the process started.
	Created uint64
}

// Counts returns the current counts.
func (a *Allocator) Counts() Counts {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.holds.ExpireReuseDelays(a.loop.Now())
	owned := a.holds.GetOwned()
	return Counts{
		Owned: owned.Count(), Free: a.holds.CountFree(hold.TierPinned), Held: len(a.byID),
		Ready:       a.holds.GetFree(hold.TierReady).Count(),
		Deferred:    a.holds.GetFree(hold.TierDeferred).Count(),
		Pinned:      a.holds.GetFree(hold.TierPinned).Count(),
		HasDeferral: a.hasDeferral, AwaitsGrants: a.awaitsGrants,
		Gated:      int(a.holds.GetHeld(hold.Quarantined).AndCardinality(&owned.Bitmap)),
		Unsearched: a.quarantined.CountUnsearched(), IsUnscanned: a.quarantined.AwaitsFirstScan(),
		Created: a.createdCount,
	}
}
