package allocator

import "ringlet/internal/core/block"

// SetDeferred replaces the set of deferred addresses by the owned ones of spans. A request gets one of
// those, without waiting, only if no other unpinned address is free. That ends its deferral. It is not durable.
func (a *Allocator) SetDeferred(spans []block.Span) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.deferred = *block.NewSet(spans...).CopyIntersection(&a.owned)
	free := a.deferred.CopyIntersection(&a.free.ready)
	free.Or(&a.free.deferred.Bitmap)
	free.Or(&a.deferred.CopyIntersection(&a.free.delayed).Bitmap)
	a.free.ready.AndNot(&free.Bitmap)
	a.free.moveDelays(free, &a.free.withheld)
	a.free.deferred = block.Set{}
	a.freeOffsets(free)
	a.checkWatch()
}
