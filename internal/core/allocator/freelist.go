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
// a tier, an address whose reuse delay has ended precedes the least recently released, and an expired pin the others.
func (a *Allocator) selectFree(request Request, pool *poolState) (_ block.Offset, isFound bool) {
	now, lastTier := a.loop.Now(), hold.TierPinned
	if a.awaitsGrants && !request.AcceptsDeferred && !request.AcceptsPinned {
		lastTier = hold.TierDelayed
	}
	a.holds.ExpireReuseDelays(now)
	for tier := range lastTier + 1 {
		candidates := pool.index.GetFree(tier)
		if request.Allowed != nil {
			candidates = candidates.CopyIntersection(request.Allowed)
		}
		if tier == hold.TierPinned && !candidates.IsEmpty() {
			if expired := a.pins.filterExpired(candidates, now); !expired.IsEmpty() || !request.AcceptsPinned {
				candidates = expired
			}
		}
		if candidates.IsEmpty() {
			continue
		}
		switch {
		case tier == hold.TierReady && request.Allowed == nil:
			return a.selectPacked(pool, now), true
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
func (a *Allocator) selectPacked(pool *poolState, now time.Duration) block.Offset {
	ready, allocated := pool.index.GetFree(hold.TierReady), a.holds.GetHeld(hold.Allocated)
	next := ready.NextValue(pool.packing.span.First)
	if now < pool.packing.expiresAt && next >= 0 && next < int64(pool.packing.span.End) {
		return block.Offset(next)
	}
	pool.packing = packing{expiresAt: now + packingInterval}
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
		if cmp.Or(allocatedCount-maxAllocatedCount, span.Count()-pool.packing.span.Count()) > 0 {
			pool.packing.span, maxAllocatedCount = span, allocatedCount
		}
	}
	return block.Offset(ready.NextValue(pool.packing.span.First))
}
