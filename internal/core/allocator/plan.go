package allocator

import "ringlet/internal/core/block"

// Plan returns the address plan, which covers every offset that the allocator has returned.
func (a *Allocator) Plan() *block.Plan { return a.plan.Load() }

// SetPlan applies a plan that the log already holds. No later request gets an
// address that it reserves. Existing allocations remain.
func (a *Allocator) SetPlan(plan *block.Plan) {
	if plan == a.Plan() {
		return
	}
	unavailable, static := plan.ListUnavailable()
	unavailable.Or(&static.Bitmap)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	returned := a.unavailable.Copy()
	a.plan.Store(plan)
	a.unavailable, a.static = *unavailable, *static
	for span := range unavailable.Spans() {
		a.free.removeSpan(span)
	}
	// An address may be on an interface although it had no allocation, as a router's is.
	returned.AndNot(&unavailable.Bitmap)
	returned.And(&a.owned.Bitmap)
	returned.AndNot(&a.held.Bitmap)
	for _, offset := range returned.ToArray() {
		a.gateReleased(&Allocation{Offset: offset})
	}
	a.checkWatch()
}
