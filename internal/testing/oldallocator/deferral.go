package oldallocator

import "ringlet/internal/core/block"

// SetDeferred replaces the set of deferred addresses by spans, which the host may adopt later. A request gets one of
// those only if no other unpinned address is free. That ends its deferral. It is not durable.
func (a *Allocator) SetDeferred(spans []block.Span) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.deferred, a.hasDeferral = *block.NewSet(spans...), len(spans) > 0
	free := a.deferred.CopyIntersection(&a.free.ready)
	free.Or(&a.free.deferred.Bitmap)
	free.Or(&a.deferred.CopyIntersection(&a.free.delayed).Bitmap)
	a.free.ready.AndNot(&free.Bitmap)
	a.free.moveDelays(free, &a.free.withheld)
	a.free.deferred = block.Set{}
	a.freeOffsets(free)
	a.checkWatch()
}

// SetAwaitingGrants selects whether Allocate and AllocateIn return ErrNoSpace instead of a deferred address.
// A change fires the watch of WatchFreeCount, so that the queued requests are tried again.
func (a *Allocator) SetAwaitingGrants(awaitsGrants bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.free.awaitsGrants != awaitsGrants && a.watch.callback != nil {
		a.fireWatch()
	}
	a.free.awaitsGrants = awaitsGrants
}
