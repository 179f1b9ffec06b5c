package allocator

import (
	"cmp"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
)

const (
	// packingInterval is how long the allocator keeps to one range that still has ready addresses.
	packingInterval = time.Second
	// maxComparedRangeCount bounds the time of one allocation on a fragmented host.
	maxComparedRangeCount = 512
)

// packing names the range that new allocations go to.
type packing struct {
	span      block.Span
	expiresAt time.Duration
}

// selectFree returns the address for an ordinary request, from the lowest tier that has one. Within
// a tier, an address whose reuse delay has ended precedes the least recently released.
func (a *Allocator) selectFree(request Request) (_ block.Offset, isFound bool) {
	now, lastTier := a.loop.Now(), hold.TierDeferred
	if request.AcceptsPinned {
		lastTier = hold.TierPinned
	} else if a.awaitsGrants {
		lastTier = hold.TierDelayed
	}
	a.holds.ExpireReuseDelays(now)
	for tier := range lastTier + 1 {
		candidates := a.holds.GetFree(tier)
		if request.Allowed != nil {
			candidates = candidates.CopyIntersection(request.Allowed)
		}
		if candidates.IsEmpty() {
			continue
		}
		switch {
		case tier == hold.TierReady && request.Allowed == nil:
			return a.selectPacked(now), true
		case tier == hold.TierReady:
			return candidates.Minimum(), true
		case tier != hold.TierDelayed:
			if undelayed := candidates.CopyDifference(a.holds.GetHeld(hold.ReuseDelay)); !undelayed.IsEmpty() {
				return undelayed.Minimum(), true
			}
		}
		return a.holds.FindLeastRecentlyReleased(candidates)
	}
	return 0, false
}

// selectPacked returns the lowest ready address of the range with the most
// allocations. Long-lived containers thereby collect in few ranges, and the others
// become empty and can be returned. There must be a ready address.
func (a *Allocator) selectPacked(now time.Duration) block.Offset {
	ready, allocated := a.holds.GetFree(hold.TierReady), a.holds.GetHeld(hold.Allocated)
	next := ready.NextValue(a.packing.span.First)
	if now < a.packing.expiresAt && next >= 0 && next < int64(a.packing.span.End) {
		return block.Offset(next)
	}
	a.packing = packing{expiresAt: now + packingInterval}
	maxAllocatedCount, comparedCount := 0, 0
	for span := range a.holds.GetOwned().Spans() {
		comparedCount++
		if comparedCount > maxComparedRangeCount {
			break
		}
		if !ready.IntersectsWithInterval(uint64(span.First), uint64(span.End)) {
			continue
		}
		allocatedCount := allocated.CountInSpan(span)
		if cmp.Or(allocatedCount-maxAllocatedCount, span.Count()-a.packing.span.Count()) > 0 {
			a.packing.span, maxAllocatedCount = span, allocatedCount
		}
	}
	return block.Offset(ready.NextValue(a.packing.span.First))
}

type watch struct {
	minFree, maxFree int
	callback         func()
}

// WatchFreeCount posts callback to the event loop, once, as soon as the count of ready and
// delayed addresses is below minFree or above maxFree. It replaces the previous watch.
func (a *Allocator) WatchFreeCount(minFree, maxFree int, callback func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.watch = watch{minFree, maxFree, callback}
	a.checkWatch()
}

func (a *Allocator) checkWatch() {
	if a.watch.callback == nil {
		return
	}
	if freeCount := a.holds.CountFree(hold.TierDelayed); freeCount < a.watch.minFree || freeCount > a.watch.maxFree {
		a.fireWatch()
	}
}

func (a *Allocator) fireWatch() {
	a.loop.Post(a.watch.callback)
	a.watch.callback = nil
}
