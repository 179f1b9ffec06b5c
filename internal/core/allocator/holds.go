package allocator

import (
	"maps"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
)

// HasHold reports whether offset is held for reason.
func (a *Allocator) HasHold(reason hold.Reason, offset block.Offset) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.holds.ExpireReuseDelays(a.loop.Now())
	return a.holds.HasHold(reason, offset)
}

// Plan returns the address plan, which covers every offset that the allocator has returned.
func (a *Allocator) Plan() *block.Plan { return a.plan.Load() }

// SetPlan applies a plan that the log already holds. No later request gets an
// address that it reserves, or that it gives to another pool. Existing allocations remain.
func (a *Allocator) SetPlan(plan *block.Plan) {
	if plan == a.Plan() {
		return
	}
	reserved, static := plan.ListUnavailable()
	changing := plan.CollectChangingOffsets()
	var shared block.Set
	for _, reservation := range plan.ListReservations() {
		if span, _ := plan.ToSpan(reservation.Prefix); reservation.IsShared {
			shared.AddSpan(span)
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.applyPools(a.plan.Swap(plan), plan)
	ended := a.holds.ReplaceHolds(hold.Reserved, reserved)
	ended.Or(&a.holds.ReplaceHolds(hold.Static, static).Bitmap)
	ended.Or(&a.holds.ReplaceHolds(hold.Shared, &shared).Bitmap)
	ended.Or(&a.holds.ReplaceHolds(hold.PoolChange, changing).Bitmap)
	a.quarantineFreed(ended)
}

// SetCleanupHolds replaces the holds of hold.Cleanup by offsets.
func (a *Allocator) SetCleanupHolds(offsets *block.Set) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.quarantineFreed(a.holds.ReplaceHolds(hold.Cleanup, offsets))
}

// SetListedHolders replaces the holds of hold.ListedHolder by the keys of hostNames, and
// takes ownership of that map. It runs on the event loop.
func (a *Allocator) SetListedHolders(hostNames map[block.Offset]string) {
	if maps.Equal(a.listedHolders, hostNames) {
		return
	}
	var listed block.Set
	listed.AddMany(slices.Sorted(maps.Keys(hostNames)))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.listedHolders = hostNames
	a.quarantineFreed(a.holds.ReplaceHolds(hold.ListedHolder, &listed))
}

// quarantineFreed follows the end of a hold of hold.TierNever on each of ended.
func (a *Allocator) quarantineFreed(ended *block.Set) {
	var freed block.Set
	for tier := range hold.TierNever {
		freed.Or(&ended.CopyIntersection(a.holds.CopyFree(tier)).Bitmap)
	}
	a.quarantined.AddUnreserved(&freed)
	a.checkWatches()
}
