package allocator

import (
	"container/list"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"ringlet/internal/core/block"
)

// freeList holds the owned, unreserved addresses that no container holds.
type freeList struct {
	// ready holds the addresses whose reuse delay has ended, and delayed those for which it has not.
	// Neither has the pinned addresses, which are used last.
	ready, delayed, pinned block.Set
	// queue holds a delayedAddress for each member of delayed, oldest first.
	queue    list.List
	elements map[block.Offset]*list.Element
}

type delayedAddress struct {
	offset  block.Offset
	readyAt time.Duration
}

func (f *freeList) count() int { return f.ready.Count() + f.queue.Len() + f.pinned.Count() }

func (f *freeList) addDelayed(offset block.Offset, readyAt time.Duration) {
	f.removeOffset(offset)
	if f.elements == nil {
		f.elements = make(map[block.Offset]*list.Element)
	}
	f.delayed.Add(offset)
	f.elements[offset] = f.queue.PushBack(delayedAddress{offset, readyAt})
}

// insertDelayed moves the ready addresses in offsets to their position in queue.
func (f *freeList) insertDelayed(offsets *block.Set, readyAt time.Duration) {
	var successor *list.Element
	for element := f.queue.Back(); element != nil && getDelayedAddress(element).readyAt > readyAt; element = element.Prev() {
		successor = element
	}
	for _, offset := range offsets.ToArray() {
		if f.addDelayed(offset, readyAt); successor != nil {
			f.queue.MoveBefore(f.elements[offset], successor)
		}
	}
}

func (f *freeList) removeOffset(offset block.Offset) {
	f.ready.Remove(offset)
	f.pinned.Remove(offset)
	if f.delayed.CheckedRemove(offset) {
		f.queue.Remove(f.elements[offset])
		delete(f.elements, offset)
	}
}

func (f *freeList) removeSpan(span block.Span) {
	f.ready.RemoveSpan(span)
	f.pinned.RemoveSpan(span)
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
	for element := f.queue.Front(); element != nil; element = element.Next() {
		if offset := getDelayedAddress(element).offset; allowed.Contains(offset) {
			return offset, true
		}
	}
	if pinned := roaring.And(&f.pinned.Bitmap, &allowed.Bitmap); !pinned.IsEmpty() {
		return pinned.Minimum(), true
	}
	return 0, false
}

func (f *freeList) getOldest() (delayedAddress, bool) {
	if f.queue.Len() == 0 {
		return delayedAddress{}, false
	}
	return getDelayedAddress(f.queue.Front()), true
}

func getDelayedAddress(element *list.Element) delayedAddress {
	address, _ := element.Value.(delayedAddress)
	return address
}
