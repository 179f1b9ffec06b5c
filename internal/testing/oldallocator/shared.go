package oldallocator

import "ringlet/internal/core/block"

// PassShared lets offsets pass the gate while the mode is Closed, although they are configured, and then posts done.
// It is for a host that leaves, and owns addresses that a reservation protects for every host that has them.
func (a *Allocator) PassShared(offsets *block.Set, done func()) {
	a.mutex.Lock()
	a.gated.exempt = *offsets.Copy()
	a.mutex.Unlock()
	a.AwaitGate(offsets, done)
}

// omitExempt returns configured without the offsets of PassShared.
func (a *Allocator) omitExempt(configured *block.Set) *block.Set {
	if a.mode != Closed || a.gated.exempt.IsEmpty() {
		a.gated.exempt = block.Set{}
		return configured
	}
	remaining := configured.Copy()
	remaining.AndNot(&a.gated.exempt.Bitmap)
	return remaining
}
