package oldallocator

import (
	"slices"
	"time"

	"ringlet/internal/core/block"
)

// Delay holds free addresses whose reuse delay ends within RemainingSeconds. It is
// part of the wire format.
type Delay struct {
	_                struct{} `cbor:",toarray"`
	RemainingSeconds uint32
	Spans            []block.Span
}

// ListDelays returns those of selected that are free and in their reuse delay, oldest first.
func (a *Allocator) ListDelays(selected *block.Set) []Delay {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.loop.Now()
	a.free.expireDelays(now)
	current := append(a.free.listCurrent(selected), a.free.withheld.listCurrent(selected)...)
	slices.SortStableFunc(current, compareReadyTimes)
	countSeconds := func(address delayedAddress) uint32 {
		return uint32((address.readyAt - now + time.Second - 1) / time.Second)
	}
	var delays []Delay
	for queue := current; len(queue) > 0; {
		seconds := countSeconds(queue[0])
		var offsets block.Set
		for ; len(queue) > 0 && countSeconds(queue[0]) == seconds; queue = queue[1:] {
			offsets.Add(queue[0].offset)
		}
		delays = append(delays, Delay{RemainingSeconds: seconds, Spans: slices.Collect(offsets.Spans())})
	}
	return delays
}

// ResumeDelays continues the reuse delays that adopted addresses had on their
// previous owner. It ignores the addresses that are not ready, and is not durable.
func (a *Allocator) ResumeDelays(delays []Delay) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, delay := range delays {
		offsets := block.NewSet(delay.Spans...)
		offsets.And(&a.free.ready.Bitmap)
		a.free.insertDelayed(offsets, a.loop.Now()+min(time.Duration(delay.RemainingSeconds)*time.Second, a.reuseDelay))
	}
}
