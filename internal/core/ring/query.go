package ring

import (
	"iter"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// Span returns the span of all addresses.
func (r *Ring) Span() block.Span { return block.NewSpan(0, r.size) }

// MaxGeneration returns the highest generation of any register.
func (r *Ring) MaxGeneration() uint32 { return r.maxGeneration }

// Lookup returns the register of one address. It is zero outside the ring, as in a block that the plan has dropped.
func (r *Ring) Lookup(offset block.Offset) Register {
	if offset >= r.size {
		return Register{}
	}
	current, index := r.findEntry(offset)
	return r.hosts.unpackRegister(current.entries[index].packedRegister)
}

// Ranges iterates in ascending order over the maximal ranges of equal registers,
// clipped to span and to the ring. It skips addresses that no record has
// covered. The ring must not change during the iteration.
func (r *Ring) Ranges(span block.Span) iter.Seq[Record] {
	return r.filterRanges(span.Intersect(r.Span()), func(packed *packedRegister) bool { return packed.owner != 0 })
}

// ListOwnedRanges returns the maximal ranges that owner owns, in ascending order.
// It scans the whole ring.
func (r *Ring) ListOwnedRanges(owner hostid.ID) Records {
	return slices.Collect(r.IterateOwnedRanges(owner))
}

// IterateOwnedRanges yields the maximal ranges that any of owners owns, in ascending order.
// It scans the whole ring once, unless they own nothing.
func (r *Ring) IterateOwnedRanges(owners ...hostid.ID) iter.Seq[Record] {
	var span block.Span
	isSelected := make([]bool, len(r.hosts.slots))
	for _, owner := range owners {
		if r.CountOwned(owner) > 0 {
			span, isSelected[r.hosts.indexes[owner]] = r.Span(), true
		}
	}
	return r.filterRanges(span, func(packed *packedRegister) bool { return isSelected[packed.owner] })
}

// ListNodeRanges returns the maximal ranges whose owner or author is an identity of
// node, in ascending order. It scans the whole ring.
func (r *Ring) ListNodeRanges(node hostid.Node) Records {
	slots := r.hosts.slots
	return slices.Collect(r.filterRanges(r.Span(), func(packed *packedRegister) bool {
		return slots[packed.owner].id.Node == node || slots[packed.author].id.Node == node
	}))
}

func (r *Ring) filterRanges(span block.Span, isIncluded func(*packedRegister) bool) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		if span.IsEmpty() {
			return
		}
		// pending is the first entry of an included range whose end is still unknown, or nil.
		var pending *entry
		yieldPending := func(end block.Offset) bool {
			return yield(Record{block.NewSpan(max(pending.first, span.First), end), r.hosts.unpackRegister(pending.packedRegister)})
		}
		_, index := r.findEntry(span.First)
		for _, current := range r.buckets[span.First/BucketSize : (span.End-1)/BucketSize+1] {
			for ; index < len(current.entries) && current.entries[index].first < span.End; index++ {
				next := &current.entries[index]
				if pending != nil && next.packedRegister == pending.packedRegister {
					continue
				}
				if pending != nil && !yieldPending(next.first) {
					return
				}
				if pending = nil; isIncluded(&next.packedRegister) {
					pending = next
				}
			}
			index = 0
		}
		if pending != nil {
			yieldPending(span.End)
		}
	}
}

// CountRanges returns the number of maximal ranges of equal registers.
func (r *Ring) CountRanges() int {
	count := 0
	for index, current := range r.buckets {
		count += len(current.entries)
		if index > 0 {
			previous := r.buckets[index-1].entries
			if previous[len(previous)-1].packedRegister == current.entries[0].packedRegister {
				count--
			}
		}
	}
	return count
}

// CountOwned returns the number of addresses that owner owns, in constant time.
// For the zero identity it counts the addresses that no record has covered.
func (r *Ring) CountOwned(owner hostid.ID) int {
	index, found := r.hosts.indexes[owner]
	if !found {
		return 0
	}
	return int(r.hosts.slots[index].ownedCount)
}

// IterateOwners yields each identity that owns at least one address, with the number of those addresses.
// The order depends on the history of this replica.
func (r *Ring) IterateOwners() iter.Seq2[hostid.ID, int] {
	return func(yield func(hostid.ID, int) bool) {
		for _, slot := range r.hosts.slots[1:] {
			if slot.ownedCount > 0 && !yield(slot.id, int(slot.ownedCount)) {
				return
			}
		}
	}
}

// HasOwner reports whether an identity that matches owns an address.
func (r *Ring) HasOwner(matches func(hostid.ID) bool) bool {
	for owner := range r.IterateOwners() {
		if matches(owner) {
			return true
		}
	}
	return false
}

// ListOwners returns, sorted, the identities that own at least one address.
func (r *Ring) ListOwners() (owners []hostid.ID) {
	for owner := range r.IterateOwners() {
		owners = append(owners, owner)
	}
	slices.SortFunc(owners, hostid.ID.Compare)
	return owners
}
