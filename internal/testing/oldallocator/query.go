package oldallocator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"ringlet/internal/core/block"
)

// LookupID returns the allocation of id.
func (a *Allocator) LookupID(id string) (Allocation, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return copyAllocation(a.byID[id])
}

// LookupOffset returns the allocation that holds the address at offset.
func (a *Allocator) LookupOffset(offset block.Offset) (Allocation, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return copyAllocation(a.byOffset[offset])
}

// IsRetained reports whether offset is in the argument of SetRetained.
func (a *Allocator) IsRetained(offset block.Offset) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.retained.Contains(offset)
}

// ListAllocations returns all allocations, sorted by offset, and the sequence
// number to sync before reporting them.
func (a *Allocator) ListAllocations() (allocations []Allocation, sequence uint64) {
	a.mutex.Lock()
	allocations, sequence = a.copyAllocations(), a.lastSequence
	a.mutex.Unlock()
	sortByOffset(allocations)
	return allocations, sequence
}

// ListRequestedSince is ListAllocations for those requested after the loop time since.
func (a *Allocator) ListRequestedSince(since time.Duration) (allocations []Allocation, sequence uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, allocation := range a.byOffset {
		if allocation.RequestedAt > since {
			allocations, sequence = append(allocations, *allocation), max(sequence, allocation.Sequence)
		}
	}
	sortByOffset(allocations)
	return allocations, sequence
}

// CheckOwned returns an error if the address of allocation has been revoked and not adopted again.
func (a *Allocator) CheckOwned(allocation Allocation) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.owned.Contains(allocation.Offset) {
		return nil
	}
	return fmt.Errorf("%w: %q had %s, which this host no longer owns; release the ID, and start the container again",
		ErrAddressInUse, allocation.ID, a.Plan().ToAddress(allocation.Offset))
}

// ListUnowned returns, sorted by offset, the allocations whose address has been
// revoked and not adopted again.
func (a *Allocator) ListUnowned() []Allocation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// This runs after every adoption, and AndNot copies containers even if its result is empty.
	if a.held.AndCardinality(&a.owned.Bitmap) == a.held.GetCardinality() {
		return nil
	}
	var allocations []Allocation
	for offset := range roaring.Values(roaring.AndNot(&a.held.Bitmap, &a.owned.Bitmap)) {
		allocations = append(allocations, *a.byOffset[offset])
	}
	return allocations
}

func (a *Allocator) copyAllocations() []Allocation {
	allocations := make([]Allocation, 0, len(a.byOffset))
	for _, allocation := range a.byOffset {
		allocations = append(allocations, *allocation)
	}
	return allocations
}

func copyAllocation(allocation *Allocation) (Allocation, bool) {
	if allocation == nil {
		return Allocation{}, false
	}
	return *allocation, true
}

func sortByOffset(allocations []Allocation) {
	slices.SortFunc(allocations, func(left, right Allocation) int { return cmp.Compare(left.Offset, right.Offset) })
}

// GetLastRevision returns a revision below the FirstRevision of every later allocation.
func (a *Allocator) GetLastRevision() uint64 { return a.lastRevision.Load() }

// GetLastSequence returns the sequence number to sync before reporting that an allocation does not exist.
func (a *Allocator) GetLastSequence() uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.lastSequence
}
