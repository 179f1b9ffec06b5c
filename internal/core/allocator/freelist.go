package allocator

import (
	"slices"
	"sort"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"ringlet/internal/core/block"
)

// freeList holds the owned, unreserved addresses that no container holds.
type freeList struct {
	// ready holds the addresses whose reuse delay has ended, and delayed those for which it has not.
	// Neither has the pinned addresses, which only Claim and AllocatePinned use.
	ready, delayed, pinned block.Set
	// deferred holds the free, unpinned addresses of Allocator.SetDeferred, which are in none of those sets.
	deferred block.Set
	// queue lists the members of delayed, oldest first. An element is obsolete unless numbers
	// has its number. Neither holds a pointer, so the garbage collector need not scan them.
	queue      []delayedAddress
	numbers    map[block.Offset]uint32
	lastNumber uint32
}

type delayedAddress struct {
	offset  block.Offset
	number  uint32
	readyAt time.Duration
}

func (f *freeList) countAddresses() int {
	return f.countUnpinned() + f.pinned.Count() + f.deferred.Count()
}

// countUnpinned omits the deferred addresses too.
func (f *freeList) countUnpinned() int { return f.ready.Count() + len(f.numbers) }

// markDelayed makes offset a member of delayed, and returns its element for queue.
func (f *freeList) markDelayed(offset block.Offset, readyAt time.Duration) delayedAddress {
	f.removeOffset(offset)
	if f.numbers == nil {
		f.numbers = make(map[block.Offset]uint32)
	}
	f.lastNumber++
	f.delayed.Add(offset)
	f.numbers[offset] = f.lastNumber
	return delayedAddress{offset, f.lastNumber, readyAt}
}

func (f *freeList) addDelayed(offset block.Offset, readyAt time.Duration) {
	f.queue = append(f.queue, f.markDelayed(offset, readyAt))
}

// insertDelayed moves the ready addresses in offsets to their position in queue.
func (f *freeList) insertDelayed(offsets *block.Set, readyAt time.Duration) {
	var inserted []delayedAddress
	for _, offset := range offsets.ToArray() {
		inserted = append(inserted, f.markDelayed(offset, readyAt))
	}
	index := sort.Search(len(f.queue), func(index int) bool { return f.queue[index].readyAt > readyAt })
	f.queue = slices.Insert(f.queue, index, inserted...)
}

func (f *freeList) removeOffset(offset block.Offset) {
	f.ready.Remove(offset)
	f.pinned.Remove(offset)
	f.deferred.Remove(offset)
	if f.delayed.CheckedRemove(offset) {
		delete(f.numbers, offset)
	}
}

func (f *freeList) removeSpan(span block.Span) {
	f.ready.RemoveSpan(span)
	f.pinned.RemoveSpan(span)
	f.deferred.RemoveSpan(span)
	var affected block.Set
	affected.AddSpan(span)
	affected.And(&f.delayed.Bitmap)
	for _, offset := range affected.ToArray() {
		f.removeOffset(offset)
	}
}

// expireDelays moves the addresses whose reuse delay has ended at now to ready.
func (f *freeList) expireDelays(now time.Duration) {
	for oldest, found := f.getOldest(); found && oldest.readyAt <= now; oldest, found = f.getOldest() {
		f.removeOffset(oldest.offset)
		f.ready.Add(oldest.offset)
	}
}

// selectNextIn returns the address of allowed to allocate, in the order of Allocate.
func (f *freeList) selectNextIn(allowed *block.Set, now time.Duration) (block.Offset, bool) {
	f.expireDelays(now)
	if ready := roaring.And(&f.ready.Bitmap, &allowed.Bitmap); !ready.IsEmpty() {
		return ready.Minimum(), true
	}
	for _, address := range f.queue {
		if allowed.Contains(address.offset) && f.isCurrent(address) {
			return address.offset, true
		}
	}
	if deferred := f.deferred.CopyIntersection(allowed); !deferred.IsEmpty() {
		return deferred.Minimum(), true
	}
	return 0, false
}

// getOldest drops the obsolete elements at the front of queue.
func (f *freeList) getOldest() (delayedAddress, bool) {
	for ; len(f.queue) > 0; f.queue = f.queue[1:] {
		if f.isCurrent(f.queue[0]) {
			return f.queue[0], true
		}
	}
	f.queue, f.numbers = nil, nil // A map never shrinks.
	return delayedAddress{}, false
}

func (f *freeList) isCurrent(address delayedAddress) bool {
	number, found := f.numbers[address.offset]
	return found && number == address.number
}
