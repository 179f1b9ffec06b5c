package allocator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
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

// LookupNamespace returns the namespace that was recorded during this boot for an allocated or quarantined offset.
func (a *Allocator) LookupNamespace(offset block.Offset) Namespace {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if allocation := a.byOffset[offset]; allocation != nil && allocation.Boot == a.boot {
		return allocation.Namespace
	}
	return a.quarantined.GetNamespace(offset)
}

// LookupHolder returns the ID that holds offset, or else a description of an
// interface that has the address.
func (a *Allocator) LookupHolder(offset block.Offset) (holder string, isHeld bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if allocation := a.byOffset[offset]; allocation != nil {
		return allocation.ID, true
	}
	return unallocatedHolder, a.quarantined.IsConfigured(offset) && a.holds.IsOwned(offset)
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
	if a.holds.IsOwned(allocation.Offset) {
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
	allocated, owned := a.holds.GetHeld(hold.Allocated), a.holds.GetOwned()
	if allocated.AndCardinality(&owned.Bitmap) == allocated.GetCardinality() {
		return nil
	}
	var allocations []Allocation
	for _, offset := range allocated.CopyDifference(owned).ToArray() {
		allocations = append(allocations, *a.byOffset[offset])
	}
	return allocations
}

// CollectUnowned returns the addresses that the host may use without owning them: those of
// ListUnowned, and quarantined ones. reported holds those that it has reported before.
func (a *Allocator) CollectUnowned(reported *block.Set) *block.Set {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	unowned := a.quarantined.CollectUnowned(reported)
	unowned.Or(&a.holds.GetHeld(hold.Allocated).CopyDifference(a.holds.GetOwned()).Bitmap)
	return unowned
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

// AwaitsFirstScan is Counts.IsUnscanned without the counts.
func (a *Allocator) AwaitsFirstScan() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.quarantined.AwaitsFirstScan()
}
