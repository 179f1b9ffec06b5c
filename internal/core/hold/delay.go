package hold

import (
	"iter"
	"slices"
	"sort"
	"time"

	"ringlet/internal/core/block"
)

// delayQueue orders the holds of ReuseDelay by their end. It holds no pointers, so the garbage collector skips it.
type delayQueue struct {
	// elements is sorted by endsAt. An element is obsolete if its hold has ended, or numbers has a later one.
	elements   []delay
	numbers    map[block.Offset]uint32
	lastNumber uint32
}

type delay struct {
	offset block.Offset
	number uint32
	endsAt time.Duration
}

// BeginReuseDelay holds offset for the full delay from the loop time now, if the host owns it.
func (t *Table) BeginReuseDelay(offset block.Offset, now time.Duration) {
	if t.owned.Contains(offset) {
		t.appendDelay(offset, now+t.reuseDelay)
	}
}

// ResumeReuseDelay holds the ready members of offsets for remainingTime, but no longer than the full delay.
func (t *Table) ResumeReuseDelay(offsets *block.Set, now, remainingTime time.Duration) {
	endsAt, elements := now+min(remainingTime, t.reuseDelay), t.delays.elements
	index := sort.Search(len(elements), func(index int) bool { return elements[index].endsAt > endsAt })
	later := slices.Clone(elements[index:])
	t.delays.elements = elements[:index]
	for _, offset := range offsets.CopyIntersection(t.CopyFree(TierReady)).ToArray() {
		t.appendDelay(offset, endsAt)
	}
	t.delays.elements = append(t.delays.elements, later...)
}

// ExpireReuseDelays ends the delays that are over at the loop time now. It must precede a read of the tiers.
func (t *Table) ExpireReuseDelays(now time.Duration) {
	queue := &t.delays
	for ; len(queue.elements) > 0 && queue.elements[0].endsAt <= now; queue.elements = queue.elements[1:] {
		oldest := queue.elements[0]
		isLatest := queue.removeNumber(oldest)
		if isLatest {
			t.RemoveHold(ReuseDelay, oldest.offset)
		}
	}
	if len(queue.elements) == 0 {
		queue.elements, queue.numbers = nil, nil // A map never shrinks.
	}
}

// ListReuseDelays iterates over the delayed members of offsets and the ends of their delays, earliest first.
func (t *Table) ListReuseDelays(offsets *block.Set) iter.Seq2[block.Offset, time.Duration] {
	return func(yield func(block.Offset, time.Duration) bool) {
		if !offsets.Intersects(&t.held[ReuseDelay].Bitmap) {
			return
		}
		for _, element := range t.delays.elements {
			if offsets.Contains(element.offset) && t.isCurrent(element) && !yield(element.offset, element.endsAt) {
				return
			}
		}
	}
}

// FindLeastRecentlyReleased returns the member of offsets whose delay ends first.
func (t *Table) FindLeastRecentlyReleased(offsets *block.Set) (_ block.Offset, isFound bool) {
	elements := t.delays.elements
	index := slices.IndexFunc(elements, func(element delay) bool {
		return offsets.Contains(element.offset) && t.isCurrent(element)
	})
	if index < 0 {
		return 0, false
	}
	// Without this removal of obsolete elements, each call would visit those of all earlier calls.
	first := index
	for _, skipped := range slices.Backward(elements[:index]) {
		if t.isCurrent(skipped) {
			first--
			elements[first] = skipped
		} else {
			t.delays.removeNumber(skipped)
		}
	}
	t.delays.elements = elements[first:]
	return elements[index].offset, true
}

// appendDelay replaces any delay of offset. No element may end after endsAt.
func (t *Table) appendDelay(offset block.Offset, endsAt time.Duration) {
	queue := &t.delays
	if queue.numbers == nil {
		queue.numbers = map[block.Offset]uint32{}
	}
	queue.lastNumber++
	queue.numbers[offset] = queue.lastNumber
	queue.elements = append(queue.elements, delay{offset, queue.lastNumber, endsAt})
	t.AddHold(ReuseDelay, offset)
}

func (t *Table) isCurrent(element delay) bool {
	return t.held[ReuseDelay].Contains(element.offset) && t.delays.numbers[element.offset] == element.number
}

// removeNumber precedes the removal of element, and reports whether no later one has its offset.
func (q *delayQueue) removeNumber(element delay) (isLatest bool) {
	isLatest = q.numbers[element.offset] == element.number
	if isLatest {
		delete(q.numbers, element.offset)
	}
	return isLatest
}
