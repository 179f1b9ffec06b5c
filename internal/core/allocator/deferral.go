package allocator

import "ringlet/internal/core/block"

// SetDeferred replaces the set of deferred addresses by the owned ones of spans. A request gets one of
// those, without waiting, only if no other unpinned address is free. That ends its deferral. It is not durable.
func (a *Allocator) SetDeferred(spans []block.Span) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.free.ready.Or(&a.free.deferred.Bitmap)
	a.deferred = *block.NewSet(spans...).CopyIntersection(&a.owned)
	free := a.deferred.CopyIntersection(&a.free.ready)
	a.free.ready.AndNot(&free.Bitmap)
	for _, offset := range a.deferred.CopyIntersection(&a.free.delayed).ToArray() {
		a.free.removeOffset(offset)
		free.Add(offset)
	}
	a.free.deferred = *free
	a.checkWatch()
}
