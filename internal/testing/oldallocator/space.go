package oldallocator

import "ringlet/internal/core/block"

// Adopt logs that the host owns span and makes its addresses available, except
// those that are reserved, held or already owned. Any allocation from span
// follows this entry in the log, so syncing the allocation syncs the adoption.
func (a *Allocator) Adopt(span block.Span) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.appendEntry(entryAdopt, encodeSpan(a.buffer[:0], span))
	a.applyAdopt(span)
	a.pinRequested(span)
	a.checkWatch()
}

// Relinquish gives up span, before a grant. It returns false and changes nothing
// unless the host owns all of span and none of it is allocated or gated; a
// concurrent allocation may have taken an address since the caller chose span.
func (a *Allocator) Relinquish(span block.Span) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.owned.CountInSpan(span) != span.Count() || a.held.CountInSpan(span) > 0 || a.gated.offsets.CountInSpan(span) > 0 || a.gated.isUnscanned {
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
	if a.owned.CountInSpan(span) > 0 {
		a.disownSpan(span)
	}
}

func (a *Allocator) disownSpan(span block.Span) {
	a.appendEntry(entryDisown, encodeSpan(a.buffer[:0], span))
	a.applyDisown(span)
	a.requestScanIfNeeded()
	a.checkWatch()
}

func (a *Allocator) applyAdopt(span block.Span) {
	var added block.Set
	added.AddSpan(span)
	for _, excluded := range []*block.Set{&a.owned, &a.held, &a.gated.offsets, &a.unavailable} {
		// AndNot copies containers even if it removes nothing.
		if excluded.CountInSpan(span) > 0 {
			added.AndNot(&excluded.Bitmap)
		}
	}
	if a.deferred.CountInSpan(span) > 0 {
		a.free.deferred.Or(&added.CopyIntersection(&a.deferred).Bitmap)
		added.AndNot(&a.deferred.Bitmap)
	}
	a.free.ready.Or(&added.Bitmap)
	a.owned.AddSpan(span)
	a.packing = packing{}
}

func (a *Allocator) applyDisown(span block.Span) {
	a.owned.RemoveSpan(span)
	a.pinned.RemoveSpan(span)
	a.deferred.RemoveSpan(span)
	a.free.removeSpan(span)
	// This loop is the only change. The original kept these delays, and listed them after a later adoption.
	for offset := span.First; offset < span.End; offset++ {
		a.free.withheld.removeDelayed(offset)
	}
}

// Space is a copy of the allocator's address sets at one instant.
type Space struct {
	// Owned holds the adopted addresses, reserved ones included.
	Owned *block.Set
	// Held holds the addresses that cannot be given up: the allocated ones, and Gated.
	Held *block.Set
	// Gated holds the owned addresses that wait for a scan.
	Gated *block.Set
	// Ready holds the free addresses whose reuse delay has ended.
	Ready *block.Set
	// Delayed holds the free addresses in their reuse delay.
	Delayed *block.Set
	// Deferred holds the free addresses of SetDeferred, which are neither Ready nor Delayed.
	Deferred *block.Set
	// Pinned holds the other free addresses, whose latest holder requested them.
	Pinned *block.Set
	// Static holds the owned addresses of static reservations, which are never free.
	Static *block.Set
	// Retained is the argument of SetRetained.
	Retained *block.Set
}

// CopySpace returns the current address sets.
func (a *Allocator) CopySpace() Space {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.free.expireDelays(a.loop.Now())
	held, gated := a.held.Copy(), a.gated.offsets.CopyIntersection(&a.owned)
	held.Or(&gated.Bitmap)
	return Space{a.owned.Copy(), held, gated, a.free.ready.Copy(), a.free.delayed.Copy(), a.free.deferred.Copy(), a.free.pinned.Copy(), a.static.CopyIntersection(&a.owned), a.retained.Copy()}
}

// SetRetained replaces the addresses that the host may allocate, but gives to no other host. It takes ownership of offsets.
func (a *Allocator) SetRetained(offsets *block.Set) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.retained = *offsets
}

// FilterUnused returns those of offsets that are adopted, and neither allocated, gated nor retained.
func (a *Allocator) FilterUnused(offsets *block.Set) *block.Set {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	unused := offsets.CopyIntersection(&a.owned)
	for _, used := range []*block.Set{&a.held, &a.gated.offsets, &a.retained} {
		// AndNot copies containers even if it removes nothing.
		if unused.Intersects(&used.Bitmap) {
			unused.AndNot(&used.Bitmap)
		}
	}
	return unused
}

// CountOwned returns how many addresses of span the host has adopted.
func (a *Allocator) CountOwned(span block.Span) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.owned.CountInSpan(span)
}

// Counts summarizes the allocator.
type Counts struct {
	// Owned includes reserved addresses.
	Owned, Free, Held int
	// Ready counts the free addresses whose reuse delay has ended.
	Ready int
	// Pinned counts the free addresses that are used last.
	Pinned int
	// Deferred counts the free addresses of SetDeferred.
	Deferred int
	// HasDeferral means that the last argument of SetDeferred was not empty.
	HasDeferral bool
	// AwaitsGrants is the argument of SetAwaitingGrants.
	AwaitsGrants bool
	// Gated counts the owned addresses that wait for a scan. They are neither Free nor Held.
	Gated int
	// Created is the number of allocations made since the process started.
	Created uint64
	// IsUnscanned means that the first complete scan has not ended.
	IsUnscanned bool
	// Unsearched is the part of Gated that was replayed from the log and waits for the first descriptor search.
	Unsearched int
}

// Counts returns the current counts.
func (a *Allocator) Counts() Counts {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.free.expireDelays(a.loop.Now())
	return Counts{
		Owned: a.owned.Count(), Free: a.free.countAddresses(), Held: len(a.byID), Ready: a.free.ready.Count(),
		Pinned: a.free.pinned.Count(), Deferred: a.free.deferred.Count(), Gated: int(a.gated.offsets.AndCardinality(&a.owned.Bitmap)), Created: a.createdCount,
		HasDeferral: a.hasDeferral, AwaitsGrants: a.free.awaitsGrants, IsUnscanned: a.gated.isUnscanned, Unsearched: int(a.gated.unsearched.AndCardinality(&a.owned.Bitmap)),
	}
}

type watch struct {
	minFree, maxFree int
	callback         func()
}

// WatchFreeCount posts callback to the event loop, once, as soon as the count of unpinned
// free addresses is below minFree or above maxFree. It replaces the previous watch.
func (a *Allocator) WatchFreeCount(minFree, maxFree int, callback func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.watch = watch{minFree, maxFree, callback}
	a.checkWatch()
}

func (a *Allocator) checkWatch() {
	if a.watch.callback == nil {
		return
	}
	if freeCount := a.free.countUnpinned(); freeCount < a.watch.minFree || freeCount > a.watch.maxFree {
		a.fireWatch()
	}
}

func (a *Allocator) fireWatch() {
	a.loop.Post(a.watch.callback)
	a.watch.callback = nil
}
