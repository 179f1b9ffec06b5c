package allocator

import (
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/hold"
)

// A network reload is a release, and then a named request of the same ID and namespace, for a container that keeps
// running. That container keeps an address that has been reserved or has become a pool's since its start.

// ReloadTimeout is how long after the release the request of a reload can follow.
const ReloadTimeout = 10 * time.Second

// permitReload follows the release of allocation, but not its replay, which may be of any age.
func (a *Allocator) permitReload(allocation *Allocation) {
	former := a.formers.byOffset[allocation.Offset]
	if former != nil && allocation.Kind == container.KindCNI && allocation.Boot == a.boot && allocation.Namespace.IsKnown() {
		former.reloadDeadline, former.wasReserved = a.loop.Now()+ReloadTimeout, a.holds.HasHold(hold.Reserved, allocation.Offset)
	}
}

func (a *Allocator) findReloadable(offset block.Offset) *formerHolder {
	if former := a.formers.byOffset[offset]; former != nil && a.loop.Now() < former.reloadDeadline && a.holds.IsOwned(offset) {
		return former
	}
	return nil
}

// listReloadWaivers returns the holds that do not refuse request, if it completes a reload. hold.PoolChange stands
// for every rule of pools. It is waived only outside them: the removal of a pool may have counted its containers meanwhile.
func (a *Allocator) listReloadWaivers(request Request) (waived []hold.Reason) {
	former := a.findReloadable(request.Offset)
	if former == nil || former.ID != request.ID || former.Pool != request.Pool || !former.Namespace.Matches(request.Namespace) {
		return nil
	}
	if former.wasReserved {
		waived = append(waived, hold.Reserved)
	}
	if former.Pool == block.DefaultPool {
		waived = append(waived, hold.PoolChange)
	}
	return waived
}

// LookupOffsetOrReload is LookupOffset for a reply from which an operator could conclude that another machine
// may have a reserved address. It also returns the released allocation whose reload may still take that address back.
func (a *Allocator) LookupOffsetOrReload(offset block.Offset) (Allocation, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if former := a.findReloadable(offset); former != nil && former.wasReserved {
		return *former.Allocation, true
	}
	return copyAllocation(a.byOffset[offset])
}

// CollectHeldOrReloadable returns the offsets for which LookupOffsetOrReload finds an allocation.
func (a *Allocator) CollectHeldOrReloadable() *block.Set {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	offsets := a.holds.GetHeld(hold.Allocated).Copy()
	for offset, former := range a.formers.byOffset {
		if former.wasReserved && a.findReloadable(offset) != nil {
			offsets.Add(offset)
		}
	}
	return offsets
}
