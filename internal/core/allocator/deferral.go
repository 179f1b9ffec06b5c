package allocator

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
)

// SetDeferred replaces the holds of hold.Deferred by spans, which the host may adopt later.
func (a *Allocator) SetDeferred(spans []block.Span) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.hasDeferral = len(spans) > 0
	a.holds.ReplaceHolds(hold.Deferred, block.NewSet(spans...))
	a.postModeChange()
	a.checkWatches()
}

// SetAwaitingGrants selects whether Allocate returns ErrNoSpace instead of a deferred address.
// A change fires the watches of WatchFreeCount, so that the queued requests are tried again.
func (a *Allocator) SetAwaitingGrants(awaitsGrants bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.awaitsGrants != awaitsGrants {
		a.fireWatches()
	}
	a.awaitsGrants = awaitsGrants
}
