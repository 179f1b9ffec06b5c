package allocator

import (
	"errors"
	"fmt"

	"ringlet/internal/core/hold"
)

// CheckInvariants returns an error that names a violated invariant, or nil. Its cost grows
// with the host's addresses, so only tests and the simulator call it.
func (a *Allocator) CheckInvariants() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	heldCount := a.holds.GetHeld(hold.Allocated).Count()
	if len(a.byID) != len(a.byOffset) || len(a.byID) != heldCount {
		return fmt.Errorf("allocator: %d IDs have %d offsets, and %d offsets are held as allocated",
			len(a.byID), len(a.byOffset), heldCount)
	}
	if unowned := a.holds.GetHeld(hold.Pinned).CopyDifference(a.holds.GetOwned()); !unowned.IsEmpty() {
		return fmt.Errorf("allocator: the pinned offsets %.200s are not owned", unowned)
	}
	requested := a.holds.GetHeld(hold.Requested)
	if requested.Count() != len(a.requests) || requested.Intersects(&a.holds.GetOwned().Bitmap) {
		return fmt.Errorf("allocator: %d requests have the offsets %.200s, expected as many unowned ones",
			len(a.requests), requested)
	}
	return errors.Join(a.holds.CheckInvariants(), a.quarantined.CheckInvariants())
}
