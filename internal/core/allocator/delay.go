package allocator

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

// ListDelays returns the free addresses that are in their reuse delay, oldest first.
func (a *Allocator) ListDelays() []Delay {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.loop.Now()
	a.free.expireDelays(now)
	countSeconds := func(address delayedAddress) uint32 {
		return uint32((address.readyAt - now + time.Second - 1) / time.Second)
	}
	var delays []Delay
	for element := a.free.queue.Front(); element != nil; {
		seconds := countSeconds(getDelayedAddress(element))
		var offsets block.Set
		for ; element != nil && countSeconds(getDelayedAddress(element)) == seconds; element = element.Next() {
			offsets.Add(getDelayedAddress(element).offset)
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
