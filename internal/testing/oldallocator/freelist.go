package oldallocator

import (
	"slices"
	"sort"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"ringlet/internal/core/block"
)

// freeList holds the owned, unreserved addresses that no container holds.
type freeList struct {
	// ready holds the addresses whose reuse delay has ended, and delayQueue those for which it has not.
	// Neither has the pinned addresses, which only Claim and AllocatePinned use.
	ready, pinned block.Set
	delayQueue
	// deferred holds the free, unpinned addresses of Allocator.SetDeferred, which are in none of those sets.
	deferred block.Set
	// awaitsGrants is the argument of Allocator.SetAwaitingGrants.
	awaitsGrants bool
	// withheld holds the reuse delays of the pinned, deferred and unavailable addresses.
	withheld delayQueue
}

func (f *freeList) countAddresses() int {
	return f.countUnpinned() + f.pinned.Count() + f.deferred.Count()
}

// countUnpinned omits the deferred addresses too.
func (f *freeList) countUnpinned() int { return f.ready.Count() + len(f.numbers) }

// insertDelayed moves the ready addresses in offsets to their position in queue.
func (f *freeList) insertDelayed(offsets *block.Set, readyAt time.Duration) {
	index := sort.Search(len(f.queue), func(index int) bool { return f.queue[index].readyAt > readyAt })
	later := slices.Clone(f.queue[index:])
	f.queue = f.queue[:index]
	for _, offset := range offsets.ToArray() {
		f.removeOffset(offset)
		f.addDelayed(offset, readyAt)
	}
	f.queue = append(f.queue, later...)
}

func (f *freeList) removeOffset(offset block.Offset) {
	f.ready.Remove(offset)
	f.pinned.Remove(offset)
	f.deferred.Remove(offset)
	f.removeDelayed(offset)
	f.withheld.removeDelayed(offset)
}

func (f *freeList) removeSpan(span block.Span) {
	f.ready.RemoveSpan(span)
	f.pinned.RemoveSpan(span)
	f.deferred.RemoveSpan(span)
	for _, offset := range block.NewSet(span).CopyIntersection(&f.delayed).ToArray() {
		f.removeDelayed(offset)
	}
}

// expireDelays moves the addresses whose reuse delay has ended at now to ready.
func (f *freeList) expireDelays(now time.Duration) {
	f.removeExpired(now, &f.ready)
	f.withheld.removeExpired(now, nil)
}

// selectNextIn returns the address of allowed to allocate, in the order of Allocate.
func (f *freeList) selectNextIn(allowed *block.Set, now time.Duration) (block.Offset, bool) {
	f.expireDelays(now)
	if ready := roaring.And(&f.ready.Bitmap, &allowed.Bitmap); !ready.IsEmpty() {
		return ready.Minimum(), true
	}
	if offset, found := f.findOldestIn(allowed); found || f.awaitsGrants {
		return offset, found
	}
	return f.selectWithheld(f.deferred.CopyIntersection(allowed), now)
}

// selectWithheld returns one of candidates, which are pinned or deferred: one whose
// reuse delay has ended, or else the least recently released.
func (f *freeList) selectWithheld(candidates *block.Set, now time.Duration) (block.Offset, bool) {
	f.expireDelays(now)
	if ready := roaring.AndNot(&candidates.Bitmap, &f.withheld.delayed.Bitmap); !ready.IsEmpty() {
		return ready.Minimum(), true
	}
	return f.withheld.findOldestIn(candidates)
}
