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

// permitReload follows the release of allocation, but not its replay, which may be of any age. It waives only what
// the allocation has outlasted. hold.PoolChange stands for every rule of pools. It is not waived for a pool's own
// container, because the removal of that pool would have to wait for ReloadTimeout.
func (a *Allocator) permitReload(allocation *Allocation) {
	former := a.formers.byOffset[allocation.Offset]
	if former == nil || allocation.Kind != container.KindCNI || allocation.Boot != a.boot || !allocation.Namespace.IsKnown() {
		return
	}
	former.reloadDeadline = a.loop.Now() + ReloadTimeout
	if a.holds.HasHold(hold.Reserved, allocation.Offset) {
		former.waived = append(former.waived, hold.Reserved)
	}
	if pool, _ := a.Plan().LookupPool(allocation.Offset); pool != nil && allocation.Pool == block.DefaultPool {
		former.waived = append(former.waived, hold.PoolChange)
	}
}

// findReloadable returns the released allocation of offset, if only its reload may get the address despite the plan.
// It counts as the holder in each reply from which an operator could conclude that no such container has the address.
func (a *Allocator) findReloadable(offset block.Offset) *formerHolder {
	if former := a.formers.byOffset[offset]; former != nil && former.waived != nil && a.loop.Now() < former.reloadDeadline && a.holds.IsOwned(offset) {
		return former
	}
	return nil
}

// listReloadWaivers returns the holds that do not refuse request, if it completes a reload.
func (a *Allocator) listReloadWaivers(request Request) []hold.Reason {
	former := a.findReloadable(request.Offset)
	if former == nil || former.ID != request.ID || former.Pool != request.Pool || !former.Namespace.Matches(request.Namespace) {
		return nil
	}
	return former.waived
}

// LookupOffsetOrReload is LookupOffset, but also returns the allocation of findReloadable.
func (a *Allocator) LookupOffsetOrReload(offset block.Offset) (Allocation, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if former := a.findReloadable(offset); former != nil {
		return *former.Allocation, true
	}
	return copyAllocation(a.byOffset[offset])
}

// CollectHeldOrReloadable returns the offsets for which LookupOffsetOrReload finds an allocation.
func (a *Allocator) CollectHeldOrReloadable() *block.Set {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	offsets := a.holds.GetHeld(hold.Allocated).Copy()
	a.addReloadable(offsets, func(*formerHolder) bool { return true })
	return offsets
}

func (a *Allocator) addReloadable(offsets *block.Set, isSelected func(*formerHolder) bool) {
	for offset, former := range a.formers.byOffset {
		if a.findReloadable(offset) != nil && isSelected(former) {
			offsets.Add(offset)
		}
	}
}
