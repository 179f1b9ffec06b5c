package oldallocator

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/block"
)

// delayQueue is a set of addresses, each of which stays until a loop time.
type delayQueue struct {
	delayed block.Set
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

func compareReadyTimes(left, right delayedAddress) int {
	return cmp.Compare(left.readyAt, right.readyAt)
}

// addDelayed replaces any delay of offset. Unless readyAt is the latest in queue, the caller sorts queue.
func (q *delayQueue) addDelayed(offset block.Offset, readyAt time.Duration) {
	if q.numbers == nil {
		q.numbers = make(map[block.Offset]uint32)
	}
	q.lastNumber++
	q.delayed.Add(offset)
	q.numbers[offset] = q.lastNumber
	q.queue = append(q.queue, delayedAddress{offset, q.lastNumber, readyAt})
}

func (q *delayQueue) removeDelayed(offset block.Offset) {
	if q.delayed.CheckedRemove(offset) {
		delete(q.numbers, offset)
	}
}

// moveDelays moves the members that are in offsets to destination.
func (q *delayQueue) moveDelays(offsets *block.Set, destination *delayQueue) {
	moved := q.listCurrent(offsets)
	for _, address := range moved {
		q.removeDelayed(address.offset)
		destination.addDelayed(address.offset, address.readyAt)
	}
	if len(moved) > 0 {
		slices.SortStableFunc(destination.queue, compareReadyTimes)
	}
}

// removeExpired removes the members whose delay has ended at now, and adds them to expired unless it is nil.
func (q *delayQueue) removeExpired(now time.Duration, expired *block.Set) {
	for oldest, found := q.getOldest(); found && oldest.readyAt <= now; oldest, found = q.getOldest() {
		if q.removeDelayed(oldest.offset); expired != nil {
			expired.Add(oldest.offset)
		}
	}
}

// listCurrent returns the members that are in offsets, oldest first.
func (q *delayQueue) listCurrent(offsets *block.Set) (current []delayedAddress) {
	if !offsets.Intersects(&q.delayed.Bitmap) {
		return nil
	}
	for _, address := range q.queue {
		if offsets.Contains(address.offset) && q.isCurrent(address) {
			current = append(current, address)
		}
	}
	return current
}

// findOldestIn returns the oldest member that is in offsets.
func (q *delayQueue) findOldestIn(offsets *block.Set) (block.Offset, bool) {
	for _, address := range q.queue {
		if offsets.Contains(address.offset) && q.isCurrent(address) {
			return address.offset, true
		}
	}
	return 0, false
}

// getOldest drops the obsolete elements at the front of queue.
func (q *delayQueue) getOldest() (delayedAddress, bool) {
	for ; len(q.queue) > 0; q.queue = q.queue[1:] {
		if q.isCurrent(q.queue[0]) {
			return q.queue[0], true
		}
	}
	q.queue, q.numbers = nil, nil // A map never shrinks.
	return delayedAddress{}, false
}

func (q *delayQueue) isCurrent(address delayedAddress) bool {
	number, found := q.numbers[address.offset]
	return found && number == address.number
}
