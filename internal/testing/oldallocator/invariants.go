package oldallocator

import (
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"
)

// CheckInvariants returns an error that names a violated invariant, or nil. Its cost grows
// with the host's addresses, so only tests and the simulator call it.
func (a *Allocator) CheckInvariants() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	free := roaring.FastOr(&a.free.ready.Bitmap, &a.free.delayed.Bitmap, &a.free.pinned.Bitmap, &a.free.deferred.Bitmap)
	expectedFree := roaring.AndNot(&a.owned.Bitmap, roaring.FastOr(&a.held.Bitmap, &a.gated.offsets.Bitmap, &a.unavailable.Bitmap))
	switch {
	case len(a.byID) != len(a.byOffset) || len(a.byID) != a.held.Count():
		return fmt.Errorf("allocator: %d IDs hold %d offsets, and %d offsets are marked as held", len(a.byID), len(a.byOffset), a.held.Count())
	case len(a.gated.entries)+a.gated.unreserved.Count() != a.gated.offsets.Count():
		return fmt.Errorf("allocator: %d gated offsets have %d entries", a.gated.offsets.Count(), len(a.gated.entries))
	case a.held.Intersects(&a.gated.offsets.Bitmap):
		return fmt.Errorf("allocator: the offsets %s are both held and gated", roaring.And(&a.held.Bitmap, &a.gated.offsets.Bitmap))
	case int(free.GetCardinality()) != a.free.countAddresses():
		return fmt.Errorf("allocator: the free list counts %d addresses, but has %d distinct ones", a.free.countAddresses(), free.GetCardinality())
	case free.GetCardinality() != expectedFree.GetCardinality() || free.AndCardinality(expectedFree) != free.GetCardinality():
		return fmt.Errorf("allocator: the free list differs from the owned, available and unused offsets at %.200s", roaring.Xor(free, expectedFree))
	}
	return nil
}
