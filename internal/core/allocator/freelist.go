package allocator

import (
	"container/list"
	"time"

	"ringlet/internal/core/block"
)

// freeList holds the owned, unreserved addresses that no container holds.
type freeList struct {
	// ready holds the addresses whose reuse delay has ended, delayed the others.
	ready, delayed block.Set
	// queue holds a delayedAddress for each member of delayed, oldest first.
	queue    list.List
	elements map[block.Offset]*list.Element
}

type delayedAddress struct {
	offset  block.Offset
	readyAt time.Duration
}

func (f *freeList) count() int { return f.ready.Count() + f.queue.Len() }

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
	if f.delayed.CheckedRemove(offset) {
		f.queue.Remove(f.elements[offset])
		delete(f.elements, offset)
	}
}

func (f *freeList) removeSpan(span block.Span) {
	f.ready.RemoveSpan(span)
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
