package oldallocator

import (
	"cmp"
	"time"

	"ringlet/internal/core/block"
)

// packingInterval is how long the allocator keeps to one range that still has ready addresses.
const packingInterval = time.Second

// maxComparedRangeCount bounds the time of one allocation on a fragmented host.
const maxComparedRangeCount = 512

// packing names the range that new allocations go to.
type packing struct {
	span      block.Span
	expiresAt time.Duration
}

// selectReady returns the lowest ready address of the range with the most
// allocations. Long-lived containers thereby collect in few ranges, and the others
// become empty and can be returned. There must be a ready address.
func (a *Allocator) selectReady(now time.Duration) block.Offset {
	next := a.free.ready.NextValue(a.packing.span.First)
	if now < a.packing.expiresAt && next >= 0 && next < int64(a.packing.span.End) {
		return block.Offset(next)
	}
	a.packing = packing{expiresAt: now + packingInterval}
	maxHeldCount, comparedCount := 0, 0
	for span := range a.owned.Spans() {
		if comparedCount++; comparedCount > maxComparedRangeCount {
			break
		}
		if !a.free.ready.IntersectsWithInterval(uint64(span.First), uint64(span.End)) {
			continue
		}
		if heldCount := a.held.CountInSpan(span); cmp.Or(heldCount-maxHeldCount, span.Count()-a.packing.span.Count()) > 0 {
			a.packing.span, maxHeldCount = span, heldCount
		}
	}
	return block.Offset(a.free.ready.NextValue(a.packing.span.First))
}

// selectNext returns the address to allocate: a ready one, or else the least recently released, or else a deferred one.
func (a *Allocator) selectNext() (block.Offset, bool) {
	now := a.loop.Now()
	if a.free.expireDelays(now); !a.free.ready.IsEmpty() {
		return a.selectReady(now), true
	}
	oldest, found := a.free.getOldest()
	if !found && !a.free.awaitsGrants && !a.free.deferred.IsEmpty() {
		return a.free.selectWithheld(&a.free.deferred, now)
	}
	return oldest.offset, found
}
