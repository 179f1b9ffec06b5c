package oldallocator

import (
	"maps"
	"slices"

	"ringlet/internal/core/block"
)

// Plan returns the address plan, which covers every offset that the allocator has returned.
func (a *Allocator) Plan() *block.Plan { return a.plan.Load() }

// SetPlan applies a plan that the log already holds. No later request gets an
// address that it reserves. Existing allocations remain.
func (a *Allocator) SetPlan(plan *block.Plan) {
	if plan == a.Plan() {
		return
	}
	a.updateUnavailable(plan)
}

// updateUnavailable applies plan and listedHolders to the free list.
func (a *Allocator) updateUnavailable(plan *block.Plan) {
	unavailable, static := plan.ListUnavailable()
	unavailable.Or(&static.Bitmap)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	unavailable.AddMany(slices.Sorted(maps.Keys(a.listedHolders)))
	returned := a.unavailable.Copy()
	a.plan.Store(plan)
	a.unavailable, a.static = *unavailable, *static
	a.free.moveDelays(unavailable, &a.free.withheld)
	for span := range unavailable.Spans() {
		a.free.removeSpan(span)
	}
	// An address may be on an interface although it had no allocation, as a router's is.
	returned.AndNot(&unavailable.Bitmap)
	returned.And(&a.owned.Bitmap)
	returned.AndNot(&a.held.Bitmap)
	returned.AndNot(&a.gated.offsets.Bitmap)
	if gated := &a.gated; gated.requestScan == nil {
		a.freeOffsets(returned)
	} else if !returned.IsEmpty() {
		gated.offsets.Or(&returned.Bitmap)
		gated.unreserved.Or(&returned.Bitmap)
		gated.unreservedScanCount, gated.unscannedCount = gated.scanCount, gated.unscannedCount+returned.Count()
		a.requestScanIfNeeded()
	}
	a.checkWatch()
}

// passUnreserved frees the addresses of ended reservations that have no entry.
func (a *Allocator) passUnreserved() {
	a.gated.offsets.AndNot(&a.gated.unreserved.Bitmap)
	a.freeOffsets(&a.gated.unreserved)
	a.gated.unreserved = block.Set{}
}

// freeOffsets is freeOffset for any number of addresses, which continue their earlier reuse delay, if any.
func (a *Allocator) freeOffsets(offsets *block.Set) {
	freed := offsets.CopyIntersection(&a.owned)
	freed.AndNot(&a.unavailable.Bitmap)
	a.free.pinned.Or(&freed.CopyIntersection(&a.pinned).Bitmap)
	freed.AndNot(&a.pinned.Bitmap)
	a.free.deferred.Or(&freed.CopyIntersection(&a.deferred).Bitmap)
	freed.AndNot(&a.deferred.Bitmap)
	a.free.withheld.moveDelays(freed, &a.free.delayQueue)
	freed.AndNot(&a.free.delayed.Bitmap)
	a.free.ready.Or(&freed.Bitmap)
}
